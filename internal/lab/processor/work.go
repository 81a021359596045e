// Package processor gives the simulator processor time. A Meter counts a validator's work in units, Costs converts
// units to time, and a Host shares its cores between threads. No result depends on a real clock, except those of a Regression.
// journal/processor-model.md has the calibration.
package processor

import (
	"embed"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"
)

// Unit is a kind of work whose time is taken as constant.
type Unit int

// A Regression measures the units before firstBenchmarkedUnit, because the simulator runs their real code for each validator.
const (
	unitTick Unit = iota
	unitStatus
	unitStatusByte
	// unitStatusByteSquared is the square of a status's size, in thousands.
	unitStatusByteSquared
	unitShard
	unitShardByte
	unitMessage
	unitMessageByte
	unitSubmission
	unitRound
	// unitRoundByte is a byte of the validator's own status.
	unitRoundByte
	unitEntry
	unitFinalPayment
	unitAppliedPayment
	// unitReviewedEntry is an entry of the closing epoch, for each report and each vote on its checkpoint.
	unitReviewedEntry
	// UnitAccountRead is a call of ledger.Ledger.GetAccount, or a payment of ListApplicable.
	UnitAccountRead
	unitJob
	// UnitPackedKey is a call of ledger.Ledger.FindIndex in a job. A batcher makes two for each payment that it verifies.
	UnitPackedKey

	// The simulator replaces or shares the following work, so benchmarks measure it.

	unitSigning
	unitSingleVerification
	unitVerificationGroup
	unitGroupedVerification
	unitStrictCheck
	unitBatchPayment
	// unitAdoptedPayment is a payment of a batch that is decoded and not verified.
	unitAdoptedPayment
	unitDecodedByte
	unitProposalByte
	// UnitExecutedPayment is an eligible payment of ledger.Ledger.Prepare, and UnitStoredPayment an applied one that the store indexes.
	UnitExecutedPayment
	UnitStoredPayment
	// UnitDatagram is sent or received, and so is UnitStreamByte. UnitRequest is a terminal's HTTP request with its response.
	UnitDatagram
	UnitStreamByte
	UnitRequest
	// UnitBackgroundEntry is the work of the log, the API's indexes and the garbage collector for one entry.
	UnitBackgroundEntry

	unitCount
	firstBenchmarkedUnit = unitSigning
)

var unitNames = [unitCount]string{
	"tick", "status", "status_byte", "status_byte_squared", "shard", "shard_byte", "message", "message_byte", "submission", "round", "round_byte",
	"entry", "final_payment", "applied_payment", "reviewed_entry", "account_read", "job", "packed_key",
	"signing", "single_verification", "verification_group", "grouped_verification", "strict_check", "batch_payment", "adopted_payment", "decoded_byte", "proposal_byte",
	"executed_payment", "stored_payment", "datagram", "stream_byte", "request", "background_entry",
}

// work holds a count of each Unit.
type work [unitCount]int

func (w *work) addWork(other *work) {
	for unit, count := range other {
		w[unit] += count
	}
}

// Costs holds the nanoseconds of each Unit. Its JSON form is an object with every unit's name.
type Costs [unitCount]float64

//go:embed costs
var builtInCosts embed.FS

// LoadCosts returns the built-in costs "avx2" or "ifma", or those of the file with that name.
func LoadCosts(name string) (*Costs, error) {
	const maxNanos = float64(time.Second)
	encoded, err := builtInCosts.ReadFile("costs/" + name + ".json")
	if err != nil {
		if encoded, err = os.ReadFile(name); err != nil {
			return nil, fmt.Errorf("processor %q: expected avx2, ifma or a file of costs: %w", name, err)
		}
	}
	var nanosByName map[string]float64
	if err := json.Unmarshal(encoded, &nanosByName); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	costs := new(Costs)
	for unit, unitName := range unitNames {
		nanos, isSet := nanosByName[unitName]
		if costs[unit] = nanos; !isSet || nanos < 0 || nanos > maxNanos {
			return nil, fmt.Errorf("%s: expected the key %q, with 0 to %.0f nanoseconds", name, unitName, maxNanos)
		}
	}
	for unitName := range nanosByName {
		if !slices.Contains(unitNames[:], unitName) {
			return nil, fmt.Errorf("%s: the key %q is not one of %q", name, unitName, unitNames)
		}
	}
	return costs, nil
}

// MarshalJSON implements json.Marshaler.
func (c *Costs) MarshalJSON() ([]byte, error) {
	nanosByName := map[string]float64{}
	for unit, name := range unitNames {
		nanosByName[name] = c[unit]
	}
	return json.Marshal(nanosByName)
}

// ComputeTime returns the time of count units.
func (c *Costs) ComputeTime(unit Unit, count int) time.Duration {
	return time.Duration(c[unit] * float64(count))
}

// Usage counts the units of one validator.
type Usage struct{ counts work }

// ChargeWork adds count units, and returns their time.
func (u *Usage) ChargeWork(costs *Costs, unit Unit, count int) time.Duration {
	u.counts[unit] += count
	return costs.ComputeTime(unit, count)
}

// AddSeconds adds factor times the seconds of each unit to secondsByName.
func (u *Usage) AddSeconds(secondsByName map[string]float64, costs *Costs, factor float64) {
	for unit, count := range u.counts {
		secondsByName[unitNames[unit]] += factor * costs.ComputeTime(Unit(unit), count).Seconds()
	}
}
