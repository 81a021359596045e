package agreement

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

const testQuorum = 4

var (
	testNetwork  = payment.NetworkID{1}
	testTime     = time.Unix(1000, 0)
	hashA, hashB = protocol.Hash{0xA}, protocol.Hash{0xB}
)

func newKeyring(signer protocol.ValidatorIndex) protocol.Keyring {
	publicKeys := make([][32]byte, 12)
	for index := range publicKeys {
		publicKeys[index] = keyring.DerivePublicKey([32]byte{byte(index)})
	}
	return keyring.New([32]byte{byte(signer)}, publicKeys)
}

func signCertificate(phase Phase, signers ...protocol.ValidatorIndex) *Certificate {
	certificate := &Certificate{Epoch: 3, View: 2, PreviousRoot: hashB, ProposalHash: hashA, Signers: signers}
	for _, signer := range signers {
		certificate.Signatures = append(certificate.Signatures, newKeyring(signer).Sign(certificate.ComputeDigest(testNetwork, phase)))
	}
	return certificate
}

func TestCertificateVerification(t *testing.T) {
	for name, mutate := range map[string]func(c *Certificate){
		"none":            nil,
		"below quorum":    func(c *Certificate) { *c = *signCertificate(PhaseCommit, 0, 2, 3) },
		"repeated signer": func(c *Certificate) { *c = *signCertificate(PhaseCommit, 0, 2, 2, 3) },
		"unknown signer":  func(c *Certificate) { *c = *signCertificate(PhaseCommit, 0, 2, 3, 12) },
		"prepare votes":   func(c *Certificate) { *c = *signCertificate(PhasePrepare, c.Signers...) },
		"signature":       func(c *Certificate) { c.Signatures[3][0]++ },
		"signature count": func(c *Certificate) { c.Signatures = c.Signatures[:3] },
		"epoch":           func(c *Certificate) { c.Epoch++ },
		"view":            func(c *Certificate) { c.View++ },
		"previous root":   func(c *Certificate) { c.PreviousRoot[0]++ },
		"proposal hash":   func(c *Certificate) { c.ProposalHash[0]++ },
	} {
		certificate := signCertificate(PhaseCommit, 0, 2, 3, 11)
		if mutate != nil {
			mutate(certificate)
		}
		if err := certificate.Verify(testNetwork, testQuorum, newKeyring(0)); (err == nil) != (mutate == nil) {
			t.Errorf("mutation %q: error is %v", name, err)
		}
	}
}

func TestAggregatedLockVerification(t *testing.T) {
	for name, mutate := range map[string]func(c *Certificate){
		"none":         nil,
		"response":     func(c *Certificate) { c.Response[0]++ },
		"signature":    func(c *Certificate) { c.Signatures[3][0]++ },
		"other signer": func(c *Certificate) { c.Signers[3] = 10 },
		"added signer": func(c *Certificate) {
			c.Signers, c.Signatures = append(c.Signers, 12), append(c.Signatures, c.Signatures[0])
		},
		"view":          func(c *Certificate) { c.View++ },
		"proposal hash": func(c *Certificate) { c.ProposalHash[0]++ },
	} {
		whole := signCertificate(PhasePrepare, 0, 2, 3, 11)
		lock := whole.Aggregate(testNetwork, PhasePrepare, newKeyring(0))
		if size, expected := len(lock.Encode()), len(whole.Encode())-3*32; size != expected {
			t.Fatalf("aggregated lock has %d bytes, expected %d", size, expected)
		}
		if mutate != nil {
			mutate(lock)
		}
		decoded, err := DecodeCertificate(lock.Encode())
		if err != nil {
			t.Fatal(err)
		}
		if err := decoded.VerifyPhase(testNetwork, PhasePrepare, testQuorum, newKeyring(0)); (err == nil) != (mutate == nil) {
			t.Errorf("mutation %q: error is %v", name, err)
		}
	}
}

// A receipt needs whole signatures, so a faulty leader must not get an aggregated certificate stored.
func TestAggregatedCommitVotesAreRejected(t *testing.T) {
	certificate := signCertificate(PhaseCommit, 0, 2, 3, 11)
	certificate.Response = newKeyring(0).Aggregate(certificate.listVotes(testNetwork, PhaseCommit))
	if err := certificate.Verify(testNetwork, testQuorum, newKeyring(0)); err == nil {
		t.Fatal("Verify accepted half-aggregated commit votes")
	}
}

func TestCollectorNeedsQuorumOfValidVotes(t *testing.T) {
	expected := signCertificate(PhasePrepare, 1, 2, 3, 9)
	collector := NewCollector(testNetwork, PhasePrepare, *signCertificate(PhasePrepare), testQuorum)
	for index, signer := range expected.Signers[:3] {
		collector.AddVote(signer, expected.Signatures[index])
		collector.AddVote(signer, expected.Signatures[index])
	}
	if votes := collector.TakeUnverified(); votes != nil {
		t.Fatalf("collector released %d votes of 3 validators", len(votes))
	}
	collector.AddVote(0, expected.Signatures[0])
	collector.AddVote(9, expected.Signatures[3])
	valid, invalid := PartitionValid(newKeyring(0), collector.TakeUnverified())
	if certificate := collector.AddVerified(valid); certificate != nil || !slices.Equal(invalid, []protocol.ValidatorIndex{0}) {
		t.Fatalf("certificate is %v and invalid signers are %v, expected nil and [0]", certificate, invalid)
	}
	if actual := collector.AddVerified(collector.TakeUnverified()); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("certificate is %+v, expected %+v", actual, expected)
	}
}

func newTestVoter() *Voter {
	return NewVoter(Config{NetworkID: testNetwork, Epoch: 3, Keyring: newKeyring(0), Actions: &protocol.Actions{}, BaseTimeout: time.Second})
}

// TestVotingRules runs each step of R9, once without restarts and once with a restart after every signature.
func TestVotingRules(t *testing.T) {
	for _, hasRestarts := range []bool{false, true} {
		voter := newTestVoter()
		checkStep := func(step string, isSigned, isExpected bool) {
			t.Helper()
			if isSigned != isExpected {
				t.Fatalf("restarts %t, %s: result is %t", hasRestarts, step, isSigned)
			}
			if hasRestarts && isSigned {
				voter = NewVoter(voter.config)
				for _, record := range voter.config.Actions.Records {
					if err := voter.Restore(record.Payload); err != nil {
						t.Fatal(err)
					}
				}
			}
		}
		hasVote := func(_ Vote, isSigned bool) bool { return isSigned }
		observeLock := func(view uint32, hash protocol.Hash) {
			voter.ObserveLock(testTime, &Certificate{View: view, ProposalHash: hash})
		}
		checkStep("commit without a lock", hasVote(voter.SignCommit()), false)
		checkStep("prepare in a future view", hasVote(voter.SignPrepare(1, hashA)), false)
		checkStep("view change before the timeout", hasVote(voter.SignViewChange(1)), false)
		checkStep("first proposal", voter.BeginProposal(0, hashA), true)
		checkStep("second proposal", voter.BeginProposal(0, hashB), false)
		checkStep("first prepare", hasVote(voter.SignPrepare(0, hashA)), true)
		checkStep("repeated prepare", hasVote(voter.SignPrepare(0, hashA)), true)
		checkStep("second prepare", hasVote(voter.SignPrepare(0, hashB)), false)
		voter.AdvanceTimer(testTime, 5)
		checkStep("view change after the timeout", hasVote(voter.SignViewChange(5)), true)
		observeLock(0, hashA)
		checkStep("commit after the timeout", hasVote(voter.SignCommit()), true)
		voter.EnterView(testTime, 2)
		observeLock(0, hashB)
		checkStep("prepare against the lock", hasVote(voter.SignPrepare(2, hashB)), false)
		checkStep("commit in a past view", hasVote(voter.SignCommit()), false)
		observeLock(1, hashB)
		observeLock(0, hashA)
		checkStep("prepare against the later lock", hasVote(voter.SignPrepare(2, hashA)), false)
		checkStep("prepare with the later lock", hasVote(voter.SignPrepare(2, hashB)), true)
		voter.EnterView(testTime, 1)
		checkStep("prepare in a past view", hasVote(voter.SignPrepare(1, hashB)), false)
		checkStep("proposal in a past view", voter.BeginProposal(1, hashB), false)
		checkStep("commit for a lock of a past view", hasVote(voter.SignCommit()), false)
		observeLock(7, hashA)
		checkStep("commit for a lock of a later view", hasVote(voter.SignCommit()), true)
		if voter.GetView() != 7 || voter.GetTimerView() != 7 {
			t.Fatalf("view is %d and timer view is %d, expected 7", voter.GetView(), voter.GetTimerView())
		}
	}
}

func TestTimeoutGrowsWithView(t *testing.T) {
	voter := newTestVoter()
	voter.Tick(testTime, 0) // the timer has not started
	voter.StartTimer(testTime)
	var timeoutMillis []int
	for elapsedMillis := range 4000 {
		view := voter.GetTimerView()
		if voter.Tick(testTime.Add(time.Duration(elapsedMillis)*time.Millisecond), 0); voter.GetTimerView() != view {
			timeoutMillis = append(timeoutMillis, elapsedMillis)
		}
	}
	if expected := []int{1000, 2250, 3750}; !slices.Equal(timeoutMillis, expected) || voter.GetView() != 0 {
		t.Fatalf("timeouts are at %v ms and the view is %d, expected %v and 0", timeoutMillis, voter.GetView(), expected)
	}
}

func FuzzDecodeCertificate(f *testing.F) {
	f.Add(signCertificate(PhaseCommit, 0, 2, 3, 11).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if certificate, err := DecodeCertificate(encoded); err == nil {
			if again, err := DecodeCertificate(certificate.Encode()); err != nil || !reflect.DeepEqual(again, certificate) {
				t.Fatalf("round trip of %+v gives %+v, %v", certificate, again, err)
			}
		}
	})
}

func FuzzRestore(f *testing.F) {
	seed := newTestVoter()
	seed.ObserveLock(testTime, signCertificate(PhasePrepare, 0, 1, 2, 3))
	seed.SignCommit()
	f.Add(seed.config.Actions.Records[0].Payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		if voter := (&Voter{}); voter.Restore(payload) != nil && !reflect.DeepEqual(voter, &Voter{}) {
			t.Fatal("a rejected record changed the state")
		}
	})
}
