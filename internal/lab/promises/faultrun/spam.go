package faultrun

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/payment"
)

const (
	gapWalletCount, gapRate = 30, 3000
	// splitWalletCount wallets share the balance of one test wallet.
	splitWalletCount = 1000
	// Each of crowdWalletCount test wallets pays rarely enough to have one payment in flight.
	crowdWalletCount = 100_000

	// spamCapacity sizes the genesis caps, and spamBaseRate is the recorder's rate.
	spamCapacity, spamBaseRate = 1500, 100
	overloadFactor             = 3
	minGoodputPercent          = 90
	goodputWindow              = 10 * time.Second
	// minBurstGoodputPercent applies to the measured capacity of full lanes, which includes their burst allowance.
	minBurstGoodputPercent = 80
	// measureCapacity raises the rate by a fifth in each rampStepTime, and ignores the first half of each step.
	firstRampRate = 1000
	rampStepTime  = 3 * time.Second
)

// listSpamScenarios returns the scenarios whose excess load lasts for Options.SpamTime.
// In spam-* the recorder's payments keep the latency promise throughout.
func listSpamScenarios() []Scenario {
	scenarios := []Scenario{{Name: "spam-gap", validatorCount: 5, reservedWalletCount: gapWalletCount, inject: injectGapSpam}}
	for _, load := range []Scenario{{Name: "spam", inject: injectSplitSpam}, {Name: "sustained", inject: injectSustainedOverload}} {
		load.validatorCount, load.rate, load.reservedWalletCount = 5, spamBaseRate, 1+crowdWalletCount
		lanes, processors := load, load
		lanes.Name, lanes.capacity = load.Name+"-lanes", spamCapacity
		processors.Name, processors.coreCount = load.Name+"-processors", 2
		scenarios = append(scenarios, lanes, processors)
	}
	return scenarios
}

// getSpamSeed returns the seed of a test wallet that the recorder does not use.
func (r *run) getSpamSeed(index int) [32]byte {
	return genesis.DeriveTestWalletSeed(uint64(r.network.Genesis.Accounts.Count - 1 - index))
}

func injectGapSpam(r *run) {
	source := r.newSpammer(gapWalletCount, r.getSpamSeed)
	defer source.requests.Wait()
	for index := range source.wallets {
		source.wallets[index].nextSequence = 1
	}
	r.logStep("%d wallets skip sequence number 0, and send %d payments/s", gapWalletCount, gapRate)
	source.sendLoad(r.ctx, gapRate, r.options.SpamTime, false)
	r.sleepFor(settleTime)
}

// newCrowd returns a spammer with test wallets, and the capacity that it has measured. If the genesis caps are the limit,
// the capacity is at least spamCapacity, so that a slower network cannot lower its own requirement.
func (r *run) newCrowd() (crowd *spammer, capacity int) {
	crowd = r.newSpammer(crowdWalletCount, func(index int) [32]byte { return r.getSpamSeed(1 + index) })
	r.exemptFromLatency(settleTime, func() { capacity = r.measureCapacity(crowd) })
	return crowd, max(capacity, r.minCapacity)
}

// measureCapacity returns the highest rate of final payments in a ramp, which ends after two successive steps with under 95% final.
// The recorder's payments are not in it.
func (r *run) measureCapacity(crowd *spammer) (capacity int) {
	for rate, failedCount := firstRampRate, 0; r.ctx.Err() == nil && failedCount < 2; rate += rate / 5 {
		crowd.sendLoad(r.ctx, rate, rampStepTime/2, true)
		_, finalRate := crowd.sendLoad(r.ctx, rate, rampStepTime/2, true)
		if capacity, failedCount = max(capacity, finalRate), failedCount+1; 100*finalRate >= 95*rate {
			failedCount = 0
		}
	}
	r.logStep("the capacity is %d payments/s", capacity)
	return capacity
}

func injectSplitSpam(r *run) {
	_, capacity := r.newCrowd()
	source := r.newSpammer(splitWalletCount, func(index int) [32]byte { return sha256.Sum256(fmt.Appendf(nil, "split wallet %d", index)) })
	funder := payment.NewKey(r.getSpamSeed(0))
	for first := 0; first < splitWalletCount; first += splitWalletCount / 10 {
		var transfers sync.WaitGroup
		for index := first; index < first+splitWalletCount/10; index++ {
			transfers.Go(func() {
				body := source.signPayment(funder, uint64(index), payment.NewKey(source.wallets[index].seed).GetAddress(), genesis.TestWalletBalance/splitWalletCount)
				r.waitUntil("a spam wallet is funded", recoveryTimeout, func() bool { return source.submitPayment(0, body) })
			})
		}
		transfers.Wait()
	}
	r.sendOverload(source, capacity)
	r.sleepFor(settleTime)
}

func injectSustainedOverload(r *run) {
	crowd, capacity := r.newCrowd()
	var finalRates []int
	r.exemptFromLatency(settleTime, func() { finalRates = r.sendOverload(crowd, capacity) })
	r.sleepFor(coolDown)
	minRate := capacity * minGoodputPercent / 100
	if r.minCapacity > 0 {
		minRate = max(r.minCapacity*minGoodputPercent, capacity*minBurstGoodputPercent) / 100
	}
	if len(finalRates) > 0 && slices.Min(finalRates) < minRate {
		r.requireSuccess(fmt.Errorf("the final payments/s by %s are %v, expected at least %d with a capacity of %d", goodputWindow, finalRates, minRate, capacity))
	}
}

// sendOverload offers overloadFactor times capacity, and returns the spammer's final payments per second in each goodputWindow.
// It fails the run if every validator is healthy throughout.
func (r *run) sendOverload(source *spammer, capacity int) (finalRates []int) {
	defer source.requests.Wait()
	isReported := false
	for range max(1, r.options.SpamTime/goodputWindow) {
		sentRate, finalRate := source.sendLoad(r.ctx, overloadFactor*capacity, goodputWindow, true)
		r.logStep("%d wallets sent %d requests/s, and %d/s were final", len(source.wallets), sentRate, finalRate)
		finalRates = append(finalRates, finalRate)
		for _, url := range r.network.GetAPIURLs() {
			if !isReported {
				status, err := api.FetchStatus(r.ctx, r.client, url)
				isReported = err == nil && status.Diagnosis.Fault != api.FaultNone
			}
		}
	}
	if !isReported {
		r.requireSuccess(errors.New("the diagnosis of every validator was healthy during the overload"))
	}
	return finalRates
}
