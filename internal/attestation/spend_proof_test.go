package attestation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/knownbug"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/payment"
)

// applyWithProof applies a checkpoint with only spender, which the history then does not know.
func (f *fixture) applyWithProof(spender *lane.Payment, signerCount int) *SpendProof {
	f.ApplyCheckpoint(spender)
	header := f.Ledger.GetHeader()
	certificate := agreement.Certificate{Epoch: header.Number + 1, PreviousRoot: header.ComputeRoot()}
	for signer := range signerCount {
		certificate.Signers = append(certificate.Signers, protocol.ValidatorIndex(signer))
		certificate.Signatures = append(certificate.Signatures, f.Keyrings[signer].Sign(certificate.ComputeDigest(header.NetworkID, agreement.PhaseCommit)))
	}
	return &SpendProof{Spender: spender.Payment, Receipt: receipt.Build(spender.ID, header, certificate.Encode(), 0, nil)}
}

func (f *fixture) getConfiguration(uint64) *membership.Configuration { return f.Members }

// takeAttestedStatuses returns the statuses that attestor signs for its open requests.
func (f *fixture) takeAttestedStatuses(attestor *Attestor) (statuses []payment.Status) {
	f.RunJobs()
	attestor.Tick(f.Now)
	for _, message := range f.Actions.SyncedMessages {
		decoded, err := DecodeMessage(message.Payload)
		require.NoError(f.t, err)
		for _, outcome := range decoded.Outcomes {
			statuses = append(statuses, outcome.Status)
		}
	}
	f.Actions.SyncedMessages = nil
	return statuses
}

func TestSpendProofRefusesTheRivalsAndNotTheSpender(t *testing.T) {
	f := newFixture(t)
	attestor, spender, rival := NewAttestor(f.config), f.CreatePayment(1), f.CreatePayment(1, validatortest.SetAmount(2))
	ofOtherCoin := f.CreatePayment(2)
	f.ApplyCheckpoint(ofOtherCoin)
	proof, verifier := f.applyWithProof(spender, f.config.Members.Parameters.Quorum), NewSpendProofVerifier(attestor, f.getConfiguration)
	for asked, expected := range map[*lane.Payment][]payment.Status{rival: {payment.StatusRefused}, spender: {payment.StatusFinal}, ofOtherCoin: nil} {
		verifier.HandleProof(f.Now, 5, proof.Encode(&asked.Payment))
		require.Equal(t, expected, f.takeAttestedStatuses(attestor))
		attestor.HandleRequest(f.Now, 6, EncodeRequest(asked))
		require.Equal(t, expected, f.takeAttestedStatuses(attestor))
	}
}

func TestSpendProofResolvesARequestDuringItsLookup(t *testing.T) {
	f := newFixture(t)
	attestor, rival := NewAttestor(f.config), f.CreatePayment(1, validatortest.SetAmount(2))
	proof := f.applyWithProof(f.CreatePayment(1), f.config.Members.Parameters.Quorum)
	NewSpendProofVerifier(attestor, f.getConfiguration).HandleProof(f.Now, 5, proof.Encode(&rival.Payment))
	attestor.HandleRequest(f.Now, 5, EncodeRequest(rival))
	require.Contains(t, f.takeAttestedStatuses(attestor), payment.StatusRefused)
}

func TestInvalidSpendProofGetsNoAttestation(t *testing.T) {
	for name, missingSignerCount := range map[string]int{"no quorum": 1, "another spender": 0} {
		f := newFixture(t)
		attestor, spender, rival := NewAttestor(f.config), f.CreatePayment(1), f.CreatePayment(1, validatortest.SetAmount(2))
		proof, verifier := f.applyWithProof(spender, f.config.Members.Parameters.Quorum-missingSignerCount), NewSpendProofVerifier(attestor, f.getConfiguration)
		valid := proof.Encode(&rival.Payment)
		for length := 1; length < len(valid); length++ {
			f.Now = f.Now.Add(time.Second)
			verifier.HandleProof(f.Now, 5, valid[:length])
		}
		if missingSignerCount == 0 {
			proof.Spender, rival = rival.Payment, spender
		}
		verifier.HandleProof(f.Now, 5, proof.Encode(&rival.Payment))
		require.Empty(t, f.takeAttestedStatuses(attestor), name)
	}
}

func TestFloodOfSpendProofsLeavesOtherPeersTheirShare(t *testing.T) {
	f := newFixture(t)
	message := f.applyWithProof(f.CreatePayment(1), f.config.Members.Parameters.Quorum).Encode(&payment.Payment{})
	verifier := NewSpendProofVerifier(NewAttestor(f.config), f.getConfiguration)
	for range 10_000 {
		verifier.HandleProof(f.Now, 5, message)
	}
	jobCount := len(f.Actions.Jobs)
	require.LessOrEqual(t, jobCount, 2*verifiedProofBytesPerSecond/minProofCostBytes)
	verifier.HandleProof(f.Now, 6, message)
	require.Len(t, f.Actions.Jobs, jobCount+1)
}

// countAdmittedProofs offers a proof for 2,000 validators from peer 0 each second for 10 minutes, behind those of byzantineCount peers.
func countAdmittedProofs(t *testing.T, byzantineCount int) (honestCount int) {
	t.Helper()
	const proofBytes, durationSeconds = 78_000, 600
	verifier := NewSpendProofVerifier(&Attestor{config: Config{Members: &membership.Configuration{Validators: make([]membership.Validator, 2000)}}}, nil)
	totalCount := 0
	for step := range int64(10 * durationSeconds) {
		now := time.UnixMilli(100 * step)
		for index := range 5 * byzantineCount {
			if verifier.chargeProof(now, protocol.ValidatorIndex(1+index/5), proofBytes) {
				totalCount++
			}
		}
		if step%10 == 5 && verifier.chargeProof(now, 0, proofBytes) {
			totalCount++
			honestCount++
		}
	}
	require.LessOrEqual(t, totalCount, (2*verifiedProofBytesPerSecond/proofBytes+2)*durationSeconds+2*byzantineCount, "proofs of all peers")
	return honestCount
}

func TestFewLiarsDelayNoLargeSpendProof(t *testing.T) {
	require.Equal(t, 600, countAdmittedProofs(t, 1))
	require.GreaterOrEqual(t, countAdmittedProofs(t, 10), 150)
}

func TestFaultyFifthDelaysALargeSpendProofUnderAMinute(t *testing.T) {
	if knownbug.ExpectFailure(t, "KB12", "honest proofs in 10 minutes") {
		return
	}
	require.GreaterOrEqual(t, countAdmittedProofs(t, 400), 10, "honest proofs in 10 minutes")
}

func TestSpendProofOfARangedSpenderCoversOnlyItsCoin(t *testing.T) {
	f := newFixture(t)
	attestor := NewAttestor(f.config)
	proof := f.applyWithProof(f.CreatePayment(1, validatortest.SetRanged), f.Members.Parameters.Quorum)
	f.ApplyCheckpoint(f.CreatePayment(1, validatortest.SetSequence(1)))
	for sequence, expected := range [][]payment.Status{{payment.StatusRefused}, nil} {
		proof.Spender.Sequence = uint64(sequence)
		NewSpendProofVerifier(attestor, f.getConfiguration).HandleProof(f.Now, 5, proof.Encode(&f.CreatePayment(1, validatortest.SetSequence(uint64(sequence))).Payment))
		require.Equal(t, expected, f.takeAttestedStatuses(attestor))
	}
}

func TestSpendProofOfARangedSpenderCoversOnlyItsPayerAndRequest(t *testing.T) {
	f := newFixture(t)
	attestor, paid := NewAttestor(f.config), f.CreatePayment(1, validatortest.SetRanged)
	repeated := f.CreatePayment(1, validatortest.SetRanged, func(fields *payment.Payment) { fields.Nonce++ })
	ofOtherRequest := f.CreatePayment(1, validatortest.SetRanged, validatortest.SetAmount(2))
	// The request ID of a payment covers its payer, but a void entry only states one.
	ofOtherPayer := paid.GetVoidEntry()
	ofOtherPayer.Payer = f.CreatePayment(3).Payer
	ofOtherPayer.Payee = ofOtherPayer.Payer
	require.Equal(t, paid.GetRequestKey(), ofOtherPayer.GetRequestKey())
	proof, verifier := f.applyWithProof(paid, f.Members.Parameters.Quorum), NewSpendProofVerifier(attestor, f.getConfiguration)
	for asked, expected := range map[*payment.Payment][]payment.Status{
		&repeated.Payment: {payment.StatusDuplicate}, &paid.Payment: {payment.StatusFinal}, &ofOtherRequest.Payment: nil, &ofOtherPayer: nil,
	} {
		verifier.HandleProof(f.Now, 5, proof.Encode(asked))
		require.Equal(t, expected, f.takeAttestedStatuses(attestor))
	}
}
