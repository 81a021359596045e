// Package rounds runs the production voting rule of package snow on one coin, without lanes,
// checkpoints or a transport. The tests of the bound and the textbook comparison share it.
package rounds

import (
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/params"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/snow"
	"voltra.dev/voltra/payment"
)

const (
	// RivalCount is the number of payments of the coin. Rival i is the only entry of lane i,
	// and rival 0 has the lowest payment ID.
	RivalCount = 2
	// NoRival stands for neither rival.
	NoRival = -1

	epoch = 2
)

var rivalBatches = [RivalCount]*lane.Batch{newRivalBatch(0), newRivalBatch(1)}

func newRivalBatch(rival int) *lane.Batch {
	spend := lane.NewPayment(payment.NetworkID{}, &payment.Signed{})
	spend.ID = payment.ID{byte(rival + 1)}
	header := lane.SignedHeader{Header: lane.Header{Epoch: epoch, Lane: rival, PaymentCount: 1}}
	return &lane.Batch{Sealed: &lane.Sealed{SignedHeader: header, Hash: protocol.Hash(spend.ID)}, Payments: []lane.Payment{spend}}
}

// Validator is an honest validator.
type Validator struct {
	*snow.Voter
	Sample *snow.Sample
	// Decided is the rival that it decided first, or NoRival.
	Decided int
}

// NewValidator returns a validator that holds no rival yet.
func NewValidator(parameters *params.Parameters, sample *snow.Sample) *Validator {
	v := &Validator{Sample: sample, Decided: NoRival}
	v.Voter = snow.NewVoter(snow.Config{
		Parameters: parameters, LaneCount: RivalCount, Preference: snow.GetDefaultPreference(),
		GetSample: func(uint64) *snow.Sample { return sample },
		IsSpent:   func(*lane.Payment) bool { return false },
		OnDecided: func(_ uint64, decided *lane.Payment) {
			if v.Decided == NoRival {
				v.Decided = int(decided.ID[0]) - 1
			}
		},
	}, epoch-2)
	return v
}

// AddRival delivers the batch of a rival.
func (v *Validator) AddRival(rival int) { v.AddBatch(rivalBatches[rival]) }

// EncodeStatus returns the validator's current status. It is complete, so a receiver needs no earlier one.
func (v *Validator) EncodeStatus() []byte {
	var lanes []snow.LaneStatus
	for rival := range RivalCount {
		if claims := v.GetClaims(epoch, rival); len(claims) > 0 {
			lanes = append(lanes, createSection(rival, claims))
		}
	}
	return encodeLanes(lanes...)
}

// GetConfidence returns the validator's confidence in a rival.
func (v *Validator) GetConfidence(rival int) snow.Confidence {
	claims := v.GetClaims(epoch, rival)
	switch {
	case len(claims) == 0:
		return snow.None
	case len(claims[0].Exceptions) > 0:
		return claims[0].Exceptions[0].Confidence
	}
	return claims[0].Confidence
}

// EncodeClaim returns a status that claims confidence in one rival and nothing else.
func EncodeClaim(rival, confidence int) []byte {
	return encodeLanes(createSection(rival, []snow.Claim{{Confidence: snow.Confidence(confidence)}}))
}

func createSection(rival int, claims []snow.Claim) snow.LaneStatus {
	return snow.LaneStatus{Epoch: epoch, Lane: rival, ChainHash: snow.Salt{}.HashChain(rivalBatches[rival].Hash), Claims: claims}
}

func encodeLanes(lanes ...snow.LaneStatus) []byte {
	status := snow.Status{StatusHeader: snow.StatusHeader{Applied: epoch - 2}, Lanes: lanes}
	return status.Encode()
}
