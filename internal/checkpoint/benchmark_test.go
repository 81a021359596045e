package checkpoint

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// newSigningKeyrings returns an Ed25519 keyring for each of validatorCount validators.
func newSigningKeyrings(validatorCount int) []protocol.Keyring {
	publicKeys, keyrings := make([][32]byte, validatorCount), make([]protocol.Keyring, validatorCount)
	for index := range keyrings {
		seed := sha256.Sum256(fmt.Append(nil, index))
		publicKeys[index], keyrings[index] = keyring.DerivePublicKey(seed), keyring.New(seed, publicKeys)
	}
	return keyrings
}

// BenchmarkProposal has 1,600 of 2,000 validators report an epoch of 8 lanes, 20 batches each, and 30,000
// entries. A contested entry has an independent random level in each report, the worst case for size.
func BenchmarkProposal(b *testing.B) {
	f, keyrings := newFixture(b, 2000, 8), newSigningKeyrings(2000)
	for _, contestedCount := range []int{0, 30, 300, 15_000} {
		random := rand.New(rand.NewPCG(1, 1))
		selection := &selector{members: f.members, epoch: testEpoch}
		var chains [][]*lane.Batch
		for laneIndex := range 8 {
			chains = append(chains, f.extendChain(nil, laneIndex, 0, slices.Repeat([]int{188}, 20)...))
			selection.ownChains = append(selection.ownChains, f.buildDraft(nil, chains[laneIndex]).Headers)
		}
		ranks := random.Perm(8 * 20 * 188)
		for signer := range 1600 {
			report := Report{ClockMillis: 1.8e12 + random.Uint64N(200)}
			for _, chain := range chains {
				report.Lanes = append(report.Lanes, buildLaneReport(chain, LevelLock, func(batch *lane.Batch, index int) Level {
					if ranks[(batch.Lane*20+batch.Height)*188+index] < contestedCount {
						return Level(random.IntN(3))
					}
					return LevelLock
				}))
			}
			selection.reports = append(selection.reports, SignReport(f.members, keyrings[signer], protocol.ValidatorIndex(signer), testEpoch, report))
		}
		draft, _ := selection.selectReports()
		draft.PreviousRoot = f.previous.ComputeRoot()
		encoded := draft.Encode()
		b.Run(fmt.Sprintf("contested=%d/build", contestedCount), func(b *testing.B) {
			for b.Loop() {
				draft, _ := selection.selectReports()
				_, err := recountDraft(f.members, draft)
				require.NoError(b, err)
				_, err = DecodeProposal(f.members, nil, draft.Encode())
				require.NoError(b, err)
			}
			b.ReportMetric(float64(len(encoded)), "proposal-bytes")
			b.ReportMetric(float64(len(draft.encodeTable())+64*len(draft.Reports)), "uncompressed-bytes")
		})
		b.Run(fmt.Sprintf("contested=%d/recount", contestedCount), func(b *testing.B) {
			for b.Loop() {
				_, err := DecodeProposal(f.members, nil, encoded)
				require.NoError(b, err)
			}
		})
		b.Run(fmt.Sprintf("contested=%d/verify", contestedCount), func(b *testing.B) {
			for b.Loop() {
				_, err := VerifyProposal(f.members, keyrings[0], nil, f.previous, payment.CaptureGrace{}, nil, encoded)
				require.NoError(b, err)
			}
		})
	}
}

// BenchmarkQuorum verifies the 1,201 votes of a certificate, all valid and with a fifth invalid.
func BenchmarkQuorum(b *testing.B) {
	f, keyrings := newFixture(b, 2000, 8), newSigningKeyrings(2000)
	certificate := f.signQuorum(agreement.PhaseCommit, 0, protocol.Hash{1}, f.members.Parameters.Quorum)
	digest := certificate.ComputeDigest(f.members.NetworkID, agreement.PhaseCommit)
	votes := make([]protocol.SignedDigest, len(certificate.Signers))
	for index, signer := range certificate.Signers {
		certificate.Signatures[index] = keyrings[signer].Sign(digest)
		votes[index] = protocol.SignedDigest{Signer: signer, Digest: digest, Signature: certificate.Signatures[index]}
		if index%5 == 0 {
			votes[index].Digest[0]++
		}
	}
	b.Run("valid", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, certificate.Verify(f.members.NetworkID, len(votes), keyrings[0]))
		}
		b.ReportMetric(float64(len(certificate.Encode())), "certificate-bytes")
	})
	b.Run("fifth_invalid", func(b *testing.B) {
		for b.Loop() {
			agreement.PartitionValid(keyrings[0], votes)
		}
	})
}
