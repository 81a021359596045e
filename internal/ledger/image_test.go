package ledger

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/payment"
)

// getLargeFixture has two chunks of accounts, two of created keys and three of opening keys. Tests clone its state.
var getLargeFixture = sync.OnceValue(func() *fixture {
	f := newFixture(slices.Repeat([]uint64{100}, AccountsPerChunk+77), 1)
	random := rand.New(rand.NewPCG(2, 2))
	for f.state.created.count <= keysPerChunk {
		applyPayments(f.state, drawPayments(random, f.state, 15000, 1<<20)...)
	}
	return f
})

func newSmallFixture() *fixture {
	f := newFixture([]uint64{300, 20, 0}, 1)
	applyPayments(f.state, newPayment(0, 0, 1, 5), newPayment(1, 0, 9, 7))
	return f
}

func TestRestoredStateContinuesLikeTheOriginal(t *testing.T) {
	f := getLargeFixture()
	state, random := f.state.Clone(), rand.New(rand.NewPCG(3, 3))
	image := state.BeginImage()
	defer image.Release()
	var laterInputs [][]*lane.Payment
	advanceState := func() {
		for range 3 {
			laterInputs = append(laterInputs, drawPayments(random, state, 3000, 1<<17))
			applyPayments(state, laterInputs[len(laterInputs)-1]...)
		}
	}
	advanceState()
	var writer sync.WaitGroup
	writer.Go(advanceState)
	chunks := encodeChunks(image)
	writer.Wait()

	restorer, err := NewRestorer(f.genesis, f.opening, image.GetManifest())
	require.NoError(t, err)
	for index, chunk := range slices.Concat(chunks, chunks) {
		writer.Go(func() {
			if err := restorer.AddChunk(index%len(chunks), chunk); err != nil {
				t.Error(err)
			}
		})
	}
	writer.Wait()
	restored, err := restorer.Finish()
	require.NoError(t, err)
	if len(chunks) != 4 || restored.GetHeader().ComputeRoot() != f.state.GetHeader().ComputeRoot() {
		t.Fatalf("the image has %d chunks and snapshot %d", len(chunks), restored.GetHeader().Number)
	}
	for index := range restored.GetHeader().AccountCount {
		key := f.state.GetKey(index)
		if found, _ := restored.FindIndex(&key); found != index {
			t.Fatalf("the key of account %d has index %d after the restore", index, found)
		}
	}
	for _, eligible := range laterInputs {
		applyPayments(restored, eligible...)
	}
	if restored.GetHeader().ComputeRoot() != state.GetHeader().ComputeRoot() {
		t.Fatal("the restored state reaches another root than the continuous one")
	}
}

func TestReleaseStopsTheUndoLog(t *testing.T) {
	state := newSmallFixture().state
	released, open := state.BeginImage(), state.BeginImage()
	released.Release()
	released.Release()
	applyPayments(state, newPayment(0, 1, 1, 5))
	if len(released.undoLog) != 0 || len(open.undoLog) != 1 {
		t.Fatalf("undo logs have %d and %d entries, expected 0 and 1", len(released.undoLog), len(open.undoLog))
	}
}

// listMutations returns original with each single byte changed, with a byte added, and with a byte removed.
func listMutations(original []byte) [][]byte {
	mutations := [][]byte{append(slices.Clone(original), 0), original[:len(original)-1]}
	for offset := range original {
		mutated := slices.Clone(original)
		mutated[offset] ^= 1
		mutations = append(mutations, mutated)
	}
	return mutations
}

func TestRestorerRejectsEveryMutation(t *testing.T) {
	f := newSmallFixture()
	image := f.state.BeginImage()
	for number, manifest := range listMutations(image.GetManifest()) {
		restorer, err := NewRestorer(f.genesis, f.opening, manifest)
		if err == nil && restorer.GetHeader().ComputeRoot() == image.GetHeader().ComputeRoot() {
			t.Errorf("mutation %d of the manifest passes for the original snapshot", number)
		}
	}
	restorer, err := NewRestorer(f.genesis, f.opening, image.GetManifest())
	require.NoError(t, err)
	for index, chunk := range encodeChunks(image) {
		if _, err := restorer.Finish(); err == nil {
			t.Fatalf("Finish succeeded without chunk %d", index)
		}
		for range 2 { // before and after the authentic chunk
			require.NoError(t, restorer.VerifyChunk(index, chunk))
			for number, mutated := range listMutations(chunk) {
				if restorer.VerifyChunk(index, mutated) == nil || restorer.AddChunk(index, mutated) == nil {
					t.Errorf("mutation %d of chunk %d was accepted", number, index)
				}
			}
			require.NoError(t, restorer.AddChunk(index, chunk))
		}
	}
	if restorer.AddChunk(-1, nil) == nil || restorer.AddChunk(restorer.CountChunks(), nil) == nil {
		t.Error("a chunk index out of range was accepted")
	}
	restored, err := restorer.Finish()
	require.NoError(t, err)
	next := newPayment(9, 0, 10, 7)
	if applyPayments(restored, next).Header.ComputeRoot() != applyPayments(f.state, next).Header.ComputeRoot() {
		t.Error("a rejected chunk changed the restored state")
	}
}

func TestRestorerChecksBalances(t *testing.T) {
	for name, test := range map[string]struct {
		balances      [2]uint64
		expectedError string
	}{
		"created money":    {[2]uint64{10, 11}, "add up to 21"},
		"negative balance": {[2]uint64{21, 1<<64 - 1}, "out-of-range"},
	} {
		f := newFixture([]uint64{10, 10}, 1)
		for index, balance := range test.balances {
			f.state.setAccount(uint32(index), Account{Balance: balance})
		}
		f.state.accounts.updateHashes([]uint32{0}, nil)
		f.state.GetHeader().AccountsRoot = f.state.computeAccountsRoot()
		image := f.state.BeginImage()
		restorer, err := NewRestorer(f.genesis, f.opening, image.GetManifest())
		require.NoError(t, err)
		if err = restorer.AddChunk(0, image.EncodeChunk(0)); err == nil {
			_, err = restorer.Finish()
		}
		if err == nil || !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: error is %v, expected %q", name, err, test.expectedError)
		}
	}
}

func FuzzRestorer(f *testing.F) {
	small := newSmallFixture()
	image := small.state.BeginImage()
	for index, chunk := range encodeChunks(image) {
		f.Add(image.GetManifest(), index, chunk)
	}
	f.Fuzz(func(t *testing.T, manifest []byte, index int, chunk []byte) {
		if restorer, err := NewRestorer(small.genesis, small.opening, manifest); err == nil {
			if (restorer.VerifyChunk(index, chunk) == nil) != (restorer.AddChunk(index, chunk) == nil) {
				t.Fatal("VerifyChunk and AddChunk disagree")
			}
		}
	})
}

func TestAccountProofsVerify(t *testing.T) {
	f := getLargeFixture()
	state, random := f.state.Clone(), rand.New(rand.NewPCG(4, 4))
	manifest, err := DecodeManifest(f.genesis, f.opening, state.EncodeManifest())
	require.NoError(t, err)
	eligible := drawPayments(random, state, 2000, 1<<20)
	expected := state.Clone()
	applyPayments(expected, eligible...)
	transition := state.Prepare(Input{Eligible: eligible})

	openingCount, pastCount := f.opening.CountAccounts(), manifest.GetHeader().AccountCount
	indexes := []uint32{0, keysPerChunk, openingCount - 1, openingCount, pastCount - 1, eligible[0].PayerIndex, transition.Header.AccountCount - 1}
	checkProof := func(header *Header, proof []byte, source *State, index uint32) {
		t.Helper()
		key := source.GetKey(index)
		account, provenIndex, err := VerifyAccountProof(header, &key, proof)
		if err != nil || provenIndex != index || account != source.GetAccount(index) || header.Number != source.GetHeader().Number {
			t.Errorf("account %d: proof shows %+v at index %d, error %v", index, account, provenIndex, err)
		}
	}
	for _, index := range indexes[:len(indexes)-1] {
		header, proof := state.ProveAccount(new(expected.GetKey(index)), manifest.GetHeader().Number)
		checkProof(header, proof, f.state, index)
	}
	state.Commit(transition)
	for _, index := range indexes {
		header, proof := state.ProveAccount(new(expected.GetKey(index)), transition.Header.Number)
		checkProof(header, proof, expected, index)
	}
	for _, index := range indexes[:len(indexes)-1] {
		var chunk []Account
		for other := index - index%AccountsPerChunk; other < pastCount && len(chunk) < AccountsPerChunk; other++ {
			chunk = append(chunk, f.state.GetAccount(other))
		}
		proof, err := manifest.ProveAccount(index, chunk, state)
		require.NoError(t, err)
		checkProof(manifest.GetHeader(), proof, f.state, index)
		chunk[1].Balance++
		if _, err := manifest.ProveAccount(index, chunk, state); err == nil {
			t.Errorf("account %d was proven from a wrong chunk", index)
		}
	}
	if _, proof := state.ProveAccount(&payment.Address{}, transition.Header.Number); proof != nil {
		t.Error("a missing account was proven")
	}
}

func TestAccountProofRejectsEveryMutation(t *testing.T) {
	state := newSmallFixture().state
	for _, key := range []payment.Address{deriveKey(1), deriveKey(9)} {
		header, proof := state.ProveAccount(&key, state.GetHeader().Number)
		for number, mutated := range listMutations(proof) {
			if _, _, err := VerifyAccountProof(header, &key, mutated); err == nil {
				t.Fatalf("mutation %d of a proof was accepted", number)
			}
		}
		// The padding after the last key must not prove the all-zero key.
		proof[4]++
		if _, _, err := VerifyAccountProof(header, &payment.Address{}, proof); err == nil {
			t.Fatal("a proof for another key was accepted")
		}
	}
}

func FuzzVerifyAccountProof(f *testing.F) {
	state, key := newSmallFixture().state, deriveKey(1)
	header, proof := state.ProveAccount(&key, state.GetHeader().Number)
	f.Add(proof)
	f.Fuzz(func(t *testing.T, proof []byte) {
		if account, index, err := VerifyAccountProof(header, &key, proof); err == nil && (index != 1 || account != state.GetAccount(1)) {
			t.Fatalf("a proof shows %+v at index %d", account, index)
		}
	})
}
