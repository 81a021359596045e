package params

import (
	"fmt"
	"math"
	"math/big"
	"os"
	"slices"
	"strings"
	"testing"
)

func computeParameters(t *testing.T, validatorCount int) Parameters {
	t.Helper()
	p, err := Compute(validatorCount)
	if err != nil {
		t.Fatalf("Compute(%d): %v", validatorCount, err)
	}
	return p
}

func TestTargetNetwork(t *testing.T) {
	p := computeParameters(t, 2000)
	expected := Parameters{
		ValidatorCount: 2000, FaultyCount: 400, SampleSize: 196, Alpha: 137, Beta: 5, LockConfidence: 2,
		AdoptThreshold: 99, Quorum: 1201, EligibleVotes: 1059, EligibleLocks: 455, ExcludeReports: 1128,
	}
	if p != expected {
		t.Errorf("parameters are %+v, expected %+v", p, expected)
	}
	if bound := p.ComputeBound(SecurityBits); !slices.Equal(bound.MinHonest[1:], []int{942, 873, 499, 39, 1}) {
		t.Errorf("MinHonest is %v", bound.MinHonest)
	}
}

func TestSampledNetworksAreSoundAndLive(t *testing.T) {
	for _, validatorCount := range []int{129, 130, 137, 150, 200, 256, 333, 500, 999, 1000, 1999, 2000, 2001, 4096, 10000} {
		p := computeParameters(t, validatorCount)
		if failureLog2 := p.ComputeBound(SecurityBits).FailureLog2; failureLog2 > -SecurityBits {
			t.Errorf("%+v: FailureLog2 is %g", p, failureLog2)
		}
		if p.SampleSize >= validatorCount || p.SampleSize > MaxSampleSize || p.AdoptThreshold > p.Alpha {
			t.Errorf("%+v: expected AdoptThreshold <= Alpha and SampleSize < n", p)
		}
		if err := p.Validate(); err != nil || p.CountDecisiveReports() > p.CountHonest()-p.CountHonest()/100 {
			t.Errorf("%+v: Validate returned %v, and a proposal can need %d reports", p, err, p.CountDecisiveReports())
		}
		if maxSilent := p.EstimateMaxSilent(); maxSilent < validatorCount*silentPercent/100 {
			t.Errorf("%+v: rounds tolerate only %d silent validators", p, maxSilent)
		}
	}
}

// TestSmallNetworks restates the quorum intersection argument by counting, without ComputeBound.
func TestSmallNetworks(t *testing.T) {
	for validatorCount := 1; validatorCount <= MaxFullSampleCount; validatorCount++ {
		p := computeParameters(t, validatorCount)
		honestCount, faultyCount := p.CountHonest(), p.FaultyCount
		honestSupport := p.Alpha - faultyCount // honest votes, and honest locks, behind a decision
		rivalVotes := honestCount - honestSupport + faultyCount
		for name, isTrue := range map[string]bool{
			"the sample is the whole network":       p.SampleSize == validatorCount,
			"the failure probability is zero":       math.IsInf(p.ComputeBound(SecurityBits).FailureLog2, -1),
			"honest validators pass a round":        p.Alpha <= honestCount,
			"honest validators form a quorum":       p.Quorum <= honestCount,
			"quorums share an honest validator":     2*p.Quorum-validatorCount > faultyCount,
			"a rival gets no lock":                  rivalVotes < p.Alpha,
			"a rival is not eligible":               rivalVotes < p.EligibleVotes && faultyCount < p.EligibleLocks,
			"a decided entry is not excludable":     validatorCount-honestSupport < p.ExcludeReports,
			"faulty validators cause no adoption":   faultyCount < p.AdoptThreshold,
			"rounds tolerate 22% silent validators": validatorCount-validatorCount*22/100 >= p.Alpha,
		} {
			if !isTrue {
				t.Errorf("%+v: expected that %s", p, name)
			}
		}
		for lockCount := range honestCount + 1 {
			if lockCount < p.EligibleLocks && honestCount-lockCount < p.ExcludeReports {
				t.Errorf("%+v: %d locks among all honest reports are neither eligible nor excludable", p, lockCount)
			}
		}
	}
}

func TestInvalidInputNamesTheField(t *testing.T) {
	for _, validatorCount := range []int{-1, 0, MaxValidatorCount + 1} {
		if _, err := Compute(validatorCount); err == nil || !strings.Contains(err.Error(), "validator_count") {
			t.Errorf("Compute(%d) returned %v", validatorCount, err)
		}
	}
	p := computeParameters(t, 2000)
	p.Alpha = 197
	if err := p.Validate(); err == nil || !strings.Contains(err.Error(), "alpha is 197") {
		t.Errorf("Validate returned %v", err)
	}
}

func TestUnsoundRulesAreRejected(t *testing.T) {
	for _, p := range []Parameters{
		{ValidatorCount: 2000, FaultyCount: 400, SampleSize: 192, Alpha: 134, Beta: 4, LockConfidence: 2},
		{ValidatorCount: 2000, FaultyCount: 400, SampleSize: 192, Alpha: 125, Beta: 6, LockConfidence: 3},
		{ValidatorCount: 2000, FaultyCount: 400, SampleSize: 188, Alpha: 131, Beta: 5, LockConfidence: 2},
		{ValidatorCount: 2000, FaultyCount: 400, SampleSize: 20, Alpha: 15, Beta: 13, LockConfidence: 6},
		{ValidatorCount: 10, FaultyCount: 2, SampleSize: 10, Alpha: 6, Beta: 3, LockConfidence: 2},
		{ValidatorCount: 10, FaultyCount: 2, SampleSize: 10, Alpha: 8, Beta: 2, LockConfidence: 1},
	} {
		if _, err := p.DeriveThresholds(SecurityBits); err == nil {
			t.Errorf("%+v: expected an error", p)
		}
	}
}

func TestValidateRejectsEachUnsoundThreshold(t *testing.T) {
	for _, validatorCount := range []int{20, 200, 2000} {
		for expected, edit := range map[string]func(*Parameters){
			"faulty_count":        func(p *Parameters) { p.FaultyCount-- },
			"adopt_threshold":     func(p *Parameters) { p.AdoptThreshold-- },
			"quorum":              func(p *Parameters) { p.Quorum-- },
			"eligible_votes":      func(p *Parameters) { p.EligibleVotes-- },
			"eligible_locks":      func(p *Parameters) { p.EligibleLocks-- },
			"exclude_reports is":  func(p *Parameters) { p.ExcludeReports-- },
			"exclude_reports <=":  func(p *Parameters) { p.ExcludeReports = p.Quorum + 1 },
			"lock_confidence":     func(p *Parameters) { p.LockConfidence = p.Beta },
			"a proposal can need": func(p *Parameters) { p.EligibleLocks += p.CountHonest() - p.CountDecisiveReports() + 1 },
		} {
			p := computeParameters(t, validatorCount)
			edit(&p)
			if err := p.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%+v: error is %v, expected one about %s", p, err, expected)
			}
		}
	}
}

// TestReleasedParametersStayValid reads results of Compute at commit 8d51464, which genesis files hold.
func TestReleasedParametersStayValid(t *testing.T) {
	table, err := os.ReadFile("testdata/released-parameters.txt")
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range strings.Split(strings.TrimSpace(string(table)), "\n")[1:] {
		var p Parameters
		if _, err := fmt.Sscan(row, &p.ValidatorCount, &p.FaultyCount, &p.SampleSize, &p.Alpha, &p.Beta, &p.LockConfidence,
			&p.AdoptThreshold, &p.Quorum, &p.EligibleVotes, &p.EligibleLocks, &p.ExcludeReports); err != nil {
			t.Fatalf("row %q: %v", row, err)
		}
		if err := p.Validate(); err != nil {
			t.Errorf("%+v: %v", p, err)
		}
	}
}

func computeExactLog(numerator, denominator *big.Int) float64 {
	mantissa := new(big.Float).Quo(new(big.Float).SetInt(numerator), new(big.Float).SetInt(denominator))
	exponent := mantissa.MantExp(mantissa)
	value, _ := mantissa.Float64()
	return math.Log(value) + float64(exponent)*math.Ln2
}

func TestTailsMatchExactArithmetic(t *testing.T) {
	choose := func(total, chosen int) *big.Int { return new(big.Int).Binomial(int64(total), int64(chosen)) }
	checkEqual := func(name string, threshold int, actual, expected float64) {
		if actual != expected && !(math.Abs(actual-expected) < 1e-8) {
			t.Errorf("%s tail at threshold %d is %g, expected %g", name, threshold, actual, expected)
		}
	}
	for _, sizes := range [][3]int{{2000, 400, 192}, {2000, 1303, 192}, {200, 121, 164}, {10, 7, 10}, {10, 0, 4}} {
		populationCount, markedCount, drawCount := sizes[0], sizes[1], sizes[2]
		sum := new(big.Int)
		for threshold := drawCount + 1; threshold >= 0; threshold-- {
			if threshold <= drawCount {
				sum.Add(sum, new(big.Int).Mul(choose(markedCount, threshold), choose(populationCount-markedCount, drawCount-threshold)))
			}
			checkEqual("hypergeometric", threshold, LogHypergeometricTail(populationCount, markedCount, drawCount, threshold),
				computeExactLog(sum, choose(populationCount, drawCount)))
		}
	}
	const trialCount = 400 // each succeeds with probability 1/8
	power := func(base, exponent int) *big.Int {
		return new(big.Int).Exp(big.NewInt(int64(base)), big.NewInt(int64(exponent)), nil)
	}
	sum := new(big.Int)
	for threshold := trialCount; threshold >= 0; threshold-- {
		sum.Add(sum, new(big.Int).Mul(choose(trialCount, threshold), power(7, trialCount-threshold)))
		checkEqual("binomial", threshold, LogBinomialTail(trialCount, math.Log(0.125), threshold), computeExactLog(sum, power(8, trialCount)))
	}
}

func TestAttestationThresholds(t *testing.T) {
	for validatorCount := 1; validatorCount <= MaxValidatorCount; validatorCount += 1 + validatorCount/50 {
		faultyCount := validatorCount / 5
		thresholds := ComputeAttestationThresholds(validatorCount)
		isAscending := slices.IsSortedFunc(thresholds, func(a, b AttestationThreshold) int { return a.PrefixLength - b.PrefixLength })
		if !isAscending || thresholds[len(thresholds)-1] != (AttestationThreshold{validatorCount, faultyCount + 1}) {
			t.Errorf("n=%d: thresholds are %v", validatorCount, thresholds)
		}
		if failureLog2 := ComputeAttestationFailureLog2(validatorCount, thresholds); failureLog2 >= -SecurityBits {
			t.Errorf("n=%d: failure is 2^%g", validatorCount, failureLog2)
		}
		first, named := ChooseAttestorCount(validatorCount)
		isAttested := make([]bool, first)
		for position := range isAttested {
			isAttested[position] = position%5 != 4
		}
		if first > named || named > validatorCount || !MeetsAttestationThreshold(SelectThresholds(validatorCount, thresholds), isAttested) {
			t.Errorf("n=%d: 4/5 of %d attestors (named %d) do not meet %v", validatorCount, first, named, thresholds)
		}
	}
}

func TestLiarsAndOneRemovedKeyMeetNoSelectedThreshold(t *testing.T) {
	for validatorCount := 2; validatorCount <= MaxTabulatedCount; validatorCount += 1 + validatorCount/400*7 {
		parameters, tabulated := GetTabulated(validatorCount)
		for _, listed := range [][]AttestationThreshold{tabulated, ComputeAttestationThresholds(validatorCount)} {
			selected, logFailure := SelectThresholds(validatorCount, listed), logZero
			for _, threshold := range selected {
				logFailure = addLogs(logFailure, LogHypergeometricTail(validatorCount, parameters.FaultyCount+1, threshold.PrefixLength, threshold.RequiredCount))
			}
			if logFailure >= -SecurityBits*math.Ln2 {
				t.Errorf("n=%d: f+1 keys meet %v with probability 2^%g", validatorCount, selected, logFailure/math.Ln2)
			}
			if last := selected[len(selected)-1]; last.RequiredCount > parameters.Quorum-parameters.FaultyCount {
				t.Errorf("n=%d: the honest members of a quorum are fewer than %v requires", validatorCount, last)
			}
		}
	}
}

func TestAttestationsCountOnlyInsideThePrefix(t *testing.T) {
	thresholds := []AttestationThreshold{{2, 2}, {5, 3}}
	for pattern, expected := range map[string]bool{"": false, "11": true, "011": false, "01011": true, "010011": false} {
		isAttested := make([]bool, len(pattern))
		for position, digit := range pattern {
			isAttested[position] = digit == '1'
		}
		if actual := MeetsAttestationThreshold(thresholds, isAttested); actual != expected {
			t.Errorf("pattern %q gives %t, expected %t", pattern, actual, expected)
		}
	}
}
