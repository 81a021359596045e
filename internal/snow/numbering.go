package snow

import "voltra.dev/voltra/payment"

// A payer's sequencer follows from its live entries. Suspended ones are in no index, and contested ones end with a checkpoint
// that leaves most of their payments pending. So the Voter keeps the lanes of both kinds until one checkpoint after theirs.

// numberingLanes holds a bit set of lanes for each payer.
type numberingLanes map[payment.Address]uint64

func (e coinEntry) recordNumbering() {
	if spend := e.getPayment(); spend.IsRanged() {
		e.batch.epoch.numbering[spend.Payer] |= 1 << e.batch.Lane
	}
}

// FindNumberingLanes returns the bit set of the lanes with a suspended or contested ranged entry of payer,
// in the latest of the live epochs and the applied one that has any.
func (v *Voter) FindNumberingLanes(payer *payment.Address) uint64 {
	for _, numbering := range [...]numberingLanes{v.epochs[1].numbering, v.epochs[0].numbering, v.appliedNumbering} {
		if lanes := numbering[*payer]; lanes != 0 {
			return lanes
		}
	}
	return 0
}
