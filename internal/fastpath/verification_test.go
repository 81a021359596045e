package fastpath

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

type verdictCase struct {
	name                          string
	signerIndex                   protocol.ValidatorIndex
	batcherBitMask, payerBitMask  byte
	isExpired                     bool
	expectedSigned, expectedBatch bool
}

var verdictCases = []verdictCase{
	{name: "valid", expectedSigned: true, expectedBatch: true},
	{name: "invalid payer signature", payerBitMask: 1, expectedSigned: true},
	{name: "invalid batcher signature", batcherBitMask: 1},
	{name: "both invalid", batcherBitMask: 1, payerBitMask: 1},
	{name: "signer out of range", signerIndex: 1},
	{name: "expired", isExpired: true, expectedSigned: true},
	{name: "expired with an invalid batcher signature", isExpired: true, batcherBitMask: 1},
}

var (
	verdictKey    = keyring.DerivePublicKey([32]byte{1})
	verdictSigner = keyring.New([32]byte{1}, [][32]byte{verdictKey})
)

func (c verdictCase) buildCheck() *batchCheck {
	rules := lane.Rules{MaxBatchPayments: 1, MaxEpochBatches: 1}
	if c.isExpired {
		rules.TimeMillis = 1000
	}
	spend := lane.NewPayment(rules.NetworkID, &payment.Signed{Payment: payment.Payment{Payer: verdictKey, Amount: 1, ExpiresAt: 1}})
	spend.Signature = verdictSigner.Sign(spend.ID)
	spend.Signature[40] ^= c.payerBitMask
	sealed := lane.Seal(rules.NetworkID, verdictSigner, lane.Header{}, []lane.Payment{spend}).Sealed
	sealed.Signature[40] ^= c.batcherBitMask
	return &batchCheck{rules: rules, sealed: sealed, signed: protocol.SignedDigest{Signer: c.signerIndex, Digest: sealed.Hash, Signature: sealed.Signature}}
}

// The second keyring hides GetSignatureItem, like that of the simulator.
func TestVerdictDoesNotDependOnTheGroup(t *testing.T) {
	groups := [][]verdictCase{verdictCases}
	for _, first := range verdictCases {
		groups = append(groups, []verdictCase{first})
		for _, second := range verdictCases {
			groups = append(groups, []verdictCase{first, second})
		}
	}
	for _, signer := range []protocol.Keyring{verdictSigner, struct{ protocol.Keyring }{verdictSigner}} {
		for _, group := range groups {
			var queue checkQueue
			verdictCount := 0
			for _, testCase := range group {
				check := testCase.buildCheck()
				check.handleVerdict = func(verdict batchVerdict) {
					verdictCount++
					require.Equal(t, testCase.expectedSigned, verdict.isSigned, "isSigned of %q in %+v", testCase.name, group)
					require.Equal(t, testCase.expectedBatch, verdict.batch != nil, "validity of %q in %+v", testCase.name, group)
				}
				queue.addCheck(check)
			}
			queue.verifyNextGroup(&Config{Keyring: signer, Ledger: new(ledger.State)})(time.Time{})
			require.Len(t, group, verdictCount)
			require.Nil(t, queue.verifyNextGroup(&Config{Keyring: signer, Ledger: new(ledger.State)}))
		}
	}
}

func TestGroupsAreBoundedAndSeparateSuspectBatches(t *testing.T) {
	var queue checkQueue
	for height, paymentCount := range []int{maxGroupPayments - 2, 1, 1, 1, 1, 1, maxGroupPayments + 1} {
		sealed := &lane.Sealed{}
		sealed.Height, sealed.PaymentCount = height, paymentCount
		queue.addCheck(&batchCheck{sealed: sealed, isSuspect: height == 1 || height == 2})
	}
	for _, expected := range [][]int{{0, 3, 4}, {1}, {2}, {5}, {6}, nil} {
		var heights []int
		for _, check := range queue.takeGroup() {
			heights = append(heights, check.sealed.Height)
		}
		require.Equal(t, expected, heights)
	}
}

// BenchmarkComputeVerdicts checks the 8 batches of a tick at 15,000 and 60,000 payments/s, with a cold second-level cache.
func BenchmarkComputeVerdicts(b *testing.B) {
	for _, paymentCount := range []int{94, 150, 375} {
		rules, checks := lane.Rules{MaxBatchPayments: paymentCount, MaxEpochBatches: 1}, make([]*batchCheck, 8)
		for laneIndex := range checks {
			payments := make([]lane.Payment, paymentCount)
			for index := range payments {
				seed := [32]byte{byte(laneIndex), byte(index), byte(index >> 8)}
				signed, _ := payment.NewKey(seed).Sign(rules.NetworkID, payment.Payment{Payer: keyring.DerivePublicKey(seed), Amount: 1, ExpiresAt: 1})
				payments[index] = lane.NewPayment(rules.NetworkID, &signed)
			}
			sealed := lane.Seal(rules.NetworkID, verdictSigner, lane.Header{Lane: laneIndex}, payments).Sealed
			checks[laneIndex] = &batchCheck{rules: rules, sealed: sealed, signed: protocol.SignedDigest{Digest: sealed.Hash, Signature: sealed.Signature}}
		}
		for _, groupLength := range []int{1, 4, 8} {
			b.Run(fmt.Sprintf("payments=%d/group=%d", paymentCount, groupLength), func(b *testing.B) {
				evictionBuffer := make([]byte, 4<<20)
				for b.Loop() {
					for group := range slices.Chunk(checks, groupLength) {
						b.StopTimer()
						for offset := 0; offset < len(evictionBuffer); offset += 64 {
							evictionBuffer[offset]++
						}
						b.StartTimer()
						require.NotNil(b, computeVerdicts(&Config{Keyring: verdictSigner, Ledger: new(ledger.State)}, group)[0].batch)
					}
				}
				b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(b.N*len(checks)*paymentCount), "us/payment")
			})
		}
	}
}

func TestInvalidBatchIsKeptAsEvidenceAndMakesItsSourceSuspect(t *testing.T) {
	f := newFixture(t)
	valid, forged := f.CreatePayment(1), f.CreatePayment(2)
	forged.Signature[40] ^= 1
	f.verifyBatch(1, f.sealNextBatch(0, *forged).Sealed)
	f.verifyBatch(2, f.sealNextBatch(1, *valid).Sealed)
	f.RunJobs()
	lanes := f.epochs[1].lanes
	require.Equal(t, []bool{true, false}, []bool{lanes[0].invalidBatch != nil, lanes[1].invalidBatch != nil}, "evidence by lane")
	require.True(t, lanes[0].acceptsHeight(0), "the lane has ended")
	require.Empty(t, f.Voter.ListEntries(nil, forged))
	require.Len(t, f.Voter.ListEntries(nil, valid), 1)

	f.verifyBatch(1, f.sealNextBatch(1, *f.CreatePayment(3)).Sealed)
	f.verifyBatch(2, f.sealNextBatch(1, *f.CreatePayment(4)).Sealed)
	checks := f.lanes.queue.checks
	require.Equal(t, []bool{true, false}, []bool{checks[0].isSuspect, checks[1].isSuspect}, "isSuspect by source")
}
