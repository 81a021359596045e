package ledger

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"testing"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/payment"
)

// mutateFields calls check once for each scalar, list element and list length under value, with only that one changed.
func mutateFields(value reflect.Value, path string, check func(path string)) {
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			mutateFields(value.Field(index), path+"."+value.Type().Field(index).Name, check)
		}
	case reflect.Slice:
		value.SetLen(value.Len() - 1)
		check(path + " length")
		value.SetLen(value.Len() + 1)
		fallthrough
	case reflect.Array:
		for index := range value.Len() {
			mutateFields(value.Index(index), path, check)
		}
	default:
		for _, bit := range []uint64{1, 1 << (value.Type().Bits() - 1)} {
			value.SetUint(value.Uint() ^ bit)
			check(path)
			value.SetUint(value.Uint() ^ bit)
		}
	}
}

func newTestHeader() *Header {
	return &Header{Number: 7, UpgradeNumber: 6, Schedule: Schedule{
		Batchers: [2][]protocol.ValidatorIndex{{1, 2}, {2, 2}}, Leaders: []protocol.ValidatorIndex{2, 2}, Banned: []protocol.ValidatorIndex{2, 3},
	}}
}

func TestRootCommitsToEveryHeaderField(t *testing.T) {
	header := newTestHeader()
	paths := map[protocol.Hash]string{header.ComputeRoot(): "the original"}
	mutateFields(reflect.ValueOf(header).Elem(), "Header", func(path string) {
		if other, isRepeated := paths[header.ComputeRoot()]; isRepeated {
			t.Errorf("a change of %s gives the same root as %s", path, other)
		}
		paths[header.ComputeRoot()] = path
		if decoded, err := DecodeHeader(header.Encode()); err != nil || !reflect.DeepEqual(decoded, header) {
			t.Errorf("a change of %s does not survive encoding: %v", path, err)
		}
	})
}

func FuzzDecodeHeader(f *testing.F) {
	f.Add(newTestHeader().Encode())
	f.Add((&Header{}).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if header, err := DecodeHeader(encoded); err == nil && !bytes.Equal(header.Encode(), encoded) {
			t.Fatal("a header has two encodings")
		}
	})
}

func TestHeaderLinksToPreviousSnapshot(t *testing.T) {
	state := newFixture([]uint64{10}, 1).state
	previous, schedule := state.GetHeader(), newTestHeader().Schedule
	header := state.Prepare(Input{TimeMillis: 5000, Schedule: schedule}).Header
	expected := *previous
	expected.Number, expected.TimeMillis, expected.Schedule, expected.PreviousRoot = 1, 5000, schedule, previous.ComputeRoot()
	if !reflect.DeepEqual(*header, expected) {
		t.Fatalf("header is %+v, expected %+v", *header, expected)
	}
}

func TestGenesisScheduleHasDistinctBatchers(t *testing.T) {
	for _, validatorCount := range []int{1, 4, 8, 50} {
		g := newGenesis(validatorCount, genesis.Accounts{}, 1)
		batchers := NewState(g, NewTestWalletAccounts(0)).GetHeader().Schedule.Batchers
		distinct := slices.Compact(slices.Sorted(slices.Values(batchers[0])))
		if len(distinct) != min(8, validatorCount) || int(slices.Max(distinct)) >= validatorCount || !slices.Equal(batchers[0], batchers[1]) {
			t.Errorf("%d validators: batchers are %v", validatorCount, batchers)
		}
		if g.NetworkID[0]++; validatorCount >= 8 && slices.Equal(computeGenesisSchedule(g).Batchers[0], batchers[0]) {
			t.Errorf("%d validators: the batchers do not depend on the network ID", validatorCount)
		}
	}
}

func TestTestWalletsHaveTheirKeys(t *testing.T) {
	opening := NewTestWalletAccounts(150)
	for index := range opening.CountAccounts() {
		key := payment.Address(keyring.DerivePublicKey(genesis.DeriveTestWalletSeed(uint64(index))))
		if found, isFound := opening.FindIndex(&key); !isFound || found != index || opening.GetKey(index) != key {
			t.Fatalf("test wallet %d has index %d, found %t", index, found, isFound)
		}
	}
}

func TestNewGenesisAccountsRejectsInvalidInput(t *testing.T) {
	var duplicate *DuplicateKeyError
	_, err := NewGenesisAccounts([]payment.Address{{1}, {2}, {3}, {2}}, nil)
	if !errors.As(err, &duplicate) || *duplicate != (DuplicateKeyError{1, 3}) {
		t.Errorf("repeated key: error is %v", err)
	}
	for _, balances := range [][]uint64{{genesis.MaxTotalSupply, 1}, {1, 1<<64 - 1}, {1}} {
		if _, err := NewGenesisAccounts([]payment.Address{{1}, {2}}, balances); err == nil {
			t.Errorf("balances %v were accepted", balances)
		}
	}
}

func TestPrepareIsInvisibleUntilCommit(t *testing.T) {
	f := newFixture(slices.Repeat([]uint64{100}, 50), 1)
	random := rand.New(rand.NewPCG(1, 1))
	for range 40 {
		before, eligible := f.state.Clone(), drawPayments(random, f.state, 200, 5000)
		checkUnchanged := func() {
			for _, drawn := range eligible {
				expected, _ := before.FindIndex(&drawn.Payee)
				if index, _ := f.state.FindIndex(&drawn.Payee); index != expected || f.state.GetHeader() != before.GetHeader() ||
					f.state.GetAccount(drawn.PayerIndex) != before.GetAccount(drawn.PayerIndex) || f.state.GetKey(drawn.PayerIndex) != drawn.Payer {
					t.Error("a getter shows an effect of Prepare")
					return
				}
			}
		}
		var reader sync.WaitGroup
		reader.Go(checkUnchanged)
		transition := f.state.Prepare(Input{Eligible: eligible})
		reader.Wait()
		checkUnchanged()
		f.state.Commit(transition)
	}
	if count := f.state.GetHeader().AccountCount; count < 1000 {
		t.Fatalf("the state has %d accounts, too few to grow the key table", count)
	}
}

func TestOffHeapPagesSurviveGarbageCollection(t *testing.T) {
	var array, clone pageArray
	array.grow(minRegionBytes / pageSize)
	array.grow(array.length + 100)
	for _, index := range []int{0, array.length - 101, array.length - 100, array.length - 1} {
		array.getPage(index)[0] = 1
	}
	clone.copyFrom(&array)
	array = pageArray{}
	runtime.GC()
	var markedCount int
	for index := range clone.length {
		markedCount += int(clone.getPage(index)[0])
	}
	if runtime.KeepAlive(&clone); markedCount != 4 || clone.getPage(clone.length - 1)[0] != 1 {
		t.Fatalf("the copy has %d marked pages, expected 4", markedCount)
	}
}
