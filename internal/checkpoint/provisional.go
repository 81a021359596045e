package checkpoint

import (
	"fmt"
	"maps"
	"slices"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
)

// R15. A proposal can list entries that have too few locks and votes to be eligible. Such a provisional
// entry counts as eligible, and each prepare vote states that its signer locks no rival of it.

// These limit the payments of all batches with a provisional entry, which a faulty leader can make every validator fetch and verify.
const (
	// baseProvisionalPayments fill at most two thirds of a bundle.
	baseProvisionalPayments = 138_654
	// fullEpochView is the first view that permits a whole epoch. Faulty leaders alone seldom reach it.
	fullEpochView = 6
	// maxProvisionalPayments keeps the bitmaps within the part of a broadcast that the reports leave.
	maxProvisionalPayments = 1 << 22
)

func getMaxProvisionalPayments(members *membership.Configuration, view uint32) int {
	if view < fullEpochView {
		return baseProvisionalPayments
	}
	return min(max(members.LaneCount*members.MaxEpochBatches*members.MaxBatchPayments, baseProvisionalPayments), maxProvisionalPayments)
}

// EntryKey names an entry of the Coordinator's epoch.
type EntryKey struct {
	BatchHash protocol.Hash
	Index     int
}

// entryBitmap has one bit for each entry of a batch, lowest bit first. It can be nil.
type entryBitmap []byte

func getBitmapSize(entryCount int) int { return (entryCount + 7) / 8 }

func (b entryBitmap) hasIndex(index int) bool { return b != nil && b[index/8]>>(index%8)&1 == 1 }

func getMaxProvisionalBatches(members *membership.Configuration) int {
	return min(members.LaneCount*members.MaxEpochBatches, 1<<14)
}

// getMaxProvisionalSize bounds the result of appendProvisional: 3 bytes for the count and each index, and the bitmaps.
func getMaxProvisionalSize(members *membership.Configuration) int {
	return 3 + 4*getMaxProvisionalBatches(members) + getMaxProvisionalPayments(members, fullEpochView)/8
}

func (d *Draft) appendProvisional(table []byte) []byte {
	if len(d.provisional) == 0 {
		return table
	}
	table = wire.AppendUvarint(table, len(d.provisional))
	for _, headerIndex := range slices.Sorted(maps.Keys(d.provisional)) {
		table = append(wire.AppendUvarint(table, headerIndex), d.provisional[headerIndex]...)
	}
	return table
}

func readProvisional(members *membership.Configuration, reader *wire.Reader, headers []ChainHeader) map[int]entryBitmap {
	provisional, nextIndex, paymentCount := map[int]entryBitmap{}, 0, 0
	for range reader.ReadInt(min(getMaxProvisionalBatches(members), len(headers))) {
		headerIndex := reader.ReadInt(len(headers) - 1)
		if paymentCount += headers[headerIndex].PaymentCount; headerIndex < nextIndex || paymentCount > getMaxProvisionalPayments(members, fullEpochView) {
			reader.Fail()
		}
		provisional[headerIndex], nextIndex = slices.Clone(reader.ReadFixed(getBitmapSize(headers[headerIndex].PaymentCount))), headerIndex+1
	}
	return provisional
}

// addHeaders appends the headers of chain that the draft lacks.
func (d *Draft) addHeaders(chain []ChainHeader) {
	knownLength := 0
	for _, header := range d.Headers {
		if header.Height < len(chain) && chain[header.Height].Hash == header.Hash {
			knownLength = max(knownLength, header.Height+1)
		}
	}
	d.Headers = append(d.Headers, chain[knownLength:]...)
}

// markProvisional lists the entries that are neither eligible nor excludable, and then the excludable ones
// for which isRetained holds, as far as the limits of view allow. isRetained can be nil.
func (d *Draft) markProvisional(members *membership.Configuration, view uint32, isRetained func(EntryKey, voteCount) bool) {
	counts, err := countBatches(d)
	if err != nil {
		return // recountEntries returns the same error.
	}
	d.provisional = map[int]entryBitmap{}
	p, paymentCount := &members.Parameters, 0
	var entryCounts []voteCount
	markEntries := func(isSelected func(EntryKey, voteCount) bool) {
		for headerIndex := range counts {
			header := &d.Headers[headerIndex]
			entryCounts = counts[headerIndex].countEntries(entryCounts[:0], header.PaymentCount)
			for index, count := range entryCounts {
				if d.isEligibleByCount(p, count) || !isSelected(EntryKey{header.Hash, index}, count) {
					continue
				}
				if d.provisional[headerIndex] == nil {
					if paymentCount+header.PaymentCount > getMaxProvisionalPayments(members, view) || len(d.provisional) == getMaxProvisionalBatches(members) {
						break
					}
					d.provisional[headerIndex], paymentCount = make(entryBitmap, getBitmapSize(header.PaymentCount)), paymentCount+header.PaymentCount
				}
				d.provisional[headerIndex][index/8] |= 1 << (index % 8)
			}
		}
	}
	markEntries(func(_ EntryKey, count voteCount) bool { return !count.isExcludable(p, len(d.Reports)) })
	if isRetained != nil {
		markEntries(isRetained)
	}
}

// HasProvisionalEntries reports whether R15 applies to the proposal.
func (t *Tally) HasProvisionalEntries() bool {
	return slices.ContainsFunc(t.Eligible, func(batch EligibleBatch) bool { return len(batch.ProvisionalIndexes) > 0 })
}

func (t *Tally) countProvisionalPayments() (count int) {
	for _, batch := range t.Eligible {
		if len(batch.ProvisionalIndexes) > 0 {
			count += batch.PaymentCount
		}
	}
	return count
}

func (h *ChainHeader) formatPosition() string {
	return fmt.Sprintf("lane %d, height %d", h.Lane, h.Height)
}
