package params

import (
	"math"
	"slices"
	"sort"
)

// Prefix lengths in a large network: the one that a gateway asks at first, and the one that a client names.
const (
	firstAttestorCount = 96
	namedAttestorCount = 160
)

// attestationMarginBits covers the union over the four prefixes (2 bits) and leaves 2 bits of slack.
const attestationMarginBits = 4

// minSlackValidatorCount is the size from which that slack covers one further bad key.
const minSlackValidatorCount = 312

// partialPrefixLengths are the prefixes in which some attestations can be missing.
var partialPrefixLengths = [...]int{80, firstAttestorCount, namedAttestorCount}

// AttestationThreshold is met by RequiredCount matching attestations among the first PrefixLength
// validators of a client's own random order.
type AttestationThreshold struct {
	PrefixLength  int `json:"prefix_length"`
	RequiredCount int `json:"required_count"`
}

// ComputeAttestationThresholds returns thresholds in ascending order of PrefixLength. The probability
// that faulty validators alone meet any of them is below 2^-SecurityBits for each random order.
// The last is f+1 of all validators, which they never meet.
func ComputeAttestationThresholds(validatorCount int) []AttestationThreshold {
	faultyCount := validatorCount / 5
	logLimit := -(SecurityBits + attestationMarginBits) * math.Ln2
	isSafe := func(prefixLength, requiredCount int) bool {
		return LogHypergeometricTail(validatorCount, faultyCount, prefixLength, requiredCount) < logLimit
	}

	completeLength := sort.Search(faultyCount+1, func(length int) bool { return isSafe(length, length) })
	var thresholds []AttestationThreshold
	for _, prefixLength := range slices.Concat([]int{completeLength}, partialPrefixLengths[:]) {
		if prefixLength >= validatorCount {
			break
		}
		requiredCount := sort.Search(prefixLength+1, func(count int) bool { return isSafe(prefixLength, count) })
		if requiredCount <= faultyCount {
			thresholds = append(thresholds, AttestationThreshold{PrefixLength: prefixLength, RequiredCount: requiredCount})
		}
	}
	return append(thresholds, AttestationThreshold{PrefixLength: validatorCount, RequiredCount: faultyCount + 1})
}

// SelectThresholds returns the thresholds that terminals apply, given those that a configuration lists. The faulty
// validators do not meet them with one further key, which a change that the terminal does not know can have removed (R22).
func SelectThresholds(validatorCount int, listed []AttestationThreshold) (selected []AttestationThreshold) {
	_, namedCount := ChooseAttestorCount(validatorCount)
	for _, threshold := range listed {
		isLast := threshold.PrefixLength == namedCount // No honest answer needs a later one.
		if validatorCount < minSlackValidatorCount && threshold.RequiredCount <= validatorCount/5+1 {
			threshold.RequiredCount = min(threshold.RequiredCount+1, validatorCount)
			threshold.PrefixLength = max(threshold.PrefixLength, threshold.RequiredCount)
		}
		if selected = append(selected, threshold); isLast {
			break
		}
	}
	return selected
}

// ComputeAttestationFailureLog2 returns the base 2 logarithm of the union bound on the probability
// that faulty validators alone meet one of thresholds: -Inf if they cannot.
func ComputeAttestationFailureLog2(validatorCount int, thresholds []AttestationThreshold) float64 {
	logFailure := logZero
	for _, threshold := range thresholds {
		logFailure = addLogs(logFailure,
			LogHypergeometricTail(validatorCount, validatorCount/5, threshold.PrefixLength, threshold.RequiredCount))
	}
	return logFailure / math.Ln2
}

// ChooseAttestorCount returns the prefix length that a gateway asks at first, and the longer
// one that a client names, which the gateway asks if the first does not suffice.
func ChooseAttestorCount(validatorCount int) (first, named int) {
	faultyCount := validatorCount / 5
	// 2f+2 validators hold f+2 honest ones. Any more cover honest validators that are slow, and two answers can always be missing.
	first = min(max(2*faultyCount+1+max(1, faultyCount/4), faultyCount+4), firstAttestorCount, validatorCount)
	return first, min(3*first, namedAttestorCount, validatorCount)
}

// MeetsAttestationThreshold reports whether any of thresholds is met. isAttested is in the client's
// order and can have any length; a position beyond it has no attestation.
func MeetsAttestationThreshold(thresholds []AttestationThreshold, isAttested []bool) bool {
	for _, threshold := range thresholds {
		attestedCount := 0
		for _, hasAttestation := range isAttested[:max(0, min(threshold.PrefixLength, len(isAttested)))] {
			if hasAttestation {
				attestedCount++
			}
		}
		if attestedCount >= max(1, threshold.RequiredCount) {
			return true
		}
	}
	return false
}
