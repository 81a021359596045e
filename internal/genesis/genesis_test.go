package genesis

import (
	"bytes"
	"crypto/ecdh"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/wire"
)

func newTestGenesis(t testing.TB, validatorCount, peakRate int) *Genesis {
	t.Helper()
	validators := make([]Validator, validatorCount)
	for index := range validators {
		validators[index] = Validator{PublicKey: [32]byte{1, byte(index)}, TransportKey: [32]byte{2, byte(index)}, Address: "127.0.0.1:7000", Name: "bank"}
	}
	g, err := NewWithTestWallets(Options{Validators: validators, TimeMillis: 1000, PeakRate: peakRate}, 10)
	if err != nil {
		t.Fatal(err)
	}
	return g
}

func TestBatchCapFollowsPeakRate(t *testing.T) {
	for _, test := range []struct{ validatorCount, peakRate, laneCount, maxBatchPayments int }{
		{20, 0, 8, 512}, {20, 60000, 8, 1500}, {4, 15000, 4, 750}, {1, 1e7, 1, 65535},
	} {
		if g := newTestGenesis(t, test.validatorCount, test.peakRate); g.LaneCount != test.laneCount || g.MaxBatchPayments != test.maxBatchPayments {
			t.Errorf("%+v: got %d lanes and %d payments a batch", test, g.LaneCount, g.MaxBatchPayments)
		}
	}
}

// mutateFields calls check once for each scalar under value, with only that one changed.
func mutateFields(value reflect.Value, path string, check func(path string)) {
	original := reflect.ValueOf(value.Interface())
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			mutateFields(value.Field(index), path+"."+value.Type().Field(index).Name, check)
		}
		return
	case reflect.Slice, reflect.Array:
		for index := range value.Len() {
			mutateFields(value.Index(index), path, check)
		}
		return
	case reflect.String:
		value.SetString(value.String() + "0")
	case reflect.Int:
		value.SetInt(value.Int() + 1)
	default:
		value.SetUint(value.Uint() ^ 1)
	}
	check(path)
	value.Set(original)
}

func TestNetworkIDCoversAllButAddresses(t *testing.T) {
	g := newTestGenesis(t, 5, 0)
	original := g.NetworkID
	mutateFields(reflect.ValueOf(g).Elem(), "", func(path string) {
		isOmitted := path == ".Validators.Address" || path == ".WireVersion"
		if isUnchanged := g.computeNetworkID() == original; isUnchanged != (isOmitted || path == ".NetworkID") {
			t.Errorf("after a change of %s, the network ID is unchanged: %t", path, isUnchanged)
		}
		if _, err := Decode(g.Encode()); (err == nil) != isOmitted {
			t.Errorf("after a change of %s, Decode returns %v", path, err)
		}
	})
}

func TestFileOfVersion1StartsAtWireVersion9(t *testing.T) {
	g := newTestGenesis(t, 5, 0)
	require.EqualValues(t, wire.GetSupportedVersions().Max, g.WireVersion)
	g.WireVersion = wire.Version9
	require.Contains(t, string(g.Encode()), `"version": 1,`)
	require.NotContains(t, string(g.Encode()), "wire_version")
	decoded, err := Decode(g.Encode())
	require.NoError(t, err)
	require.Equal(t, g, decoded)
}

func TestLoadReturnsWhatSaveWrote(t *testing.T) {
	g, path := newTestGenesis(t, 5, 0), filepath.Join(t.TempDir(), "genesis.json")
	g.Accounts = Accounts{Count: 3, TotalSupply: MaxTotalSupply, FileHash: [32]byte{9}}
	g.Seal()
	if err := g.Save(path); err != nil {
		t.Fatal(err)
	}
	if loaded, err := Load(path); err != nil || !reflect.DeepEqual(loaded, g) {
		t.Fatalf("loaded %+v with error %v, expected %+v", loaded, err, g)
	}
}

func TestDecodeNamesTheInvalidField(t *testing.T) {
	for expected, edit := range map[string]func(*Genesis){
		"validator_count":        func(g *Genesis) { g.Validators = g.Validators[1:] },
		"same public_key":        func(g *Genesis) { g.Validators[3].PublicKey = g.Validators[1].PublicKey },
		"honest votes":           func(g *Genesis) { g.Parameters.Alpha-- },
		"eligible_locks":         func(g *Genesis) { g.Parameters.EligibleLocks-- },
		"lane_count":             func(g *Genesis) { g.LaneCount = 6 },
		"max_batch_payments":     func(g *Genesis) { g.MaxBatchPayments = 0 },
		"required_count":         func(g *Genesis) { g.AttestationThresholds[0].RequiredCount = 0 },
		"attestation_thresholds": func(g *Genesis) { g.AttestationThresholds[0].RequiredCount-- },
		"min_first_deposit":      func(g *Genesis) { g.MinFirstDeposit = 0 },
		"total_supply":           func(g *Genesis) { g.Accounts = Accounts{Count: 1, TotalSupply: 1 << 63, FileHash: [32]byte{1}} },
	} {
		g := newTestGenesis(t, 5, 0)
		edit(g)
		g.Seal()
		if _, err := Decode(g.Encode()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one about %s", err, expected)
		}
	}
}

func TestKeyDerivation(t *testing.T) {
	if DeriveTestWalletSeed(258) != sha256.Sum256([]byte("voltra-devnet-wallet\x00\x00\x00\x00\x00\x00\x01\x02")) {
		t.Error("the seed of test wallet 258 differs from its specification")
	}
	privateKey, publicKey := DeriveTransportKey([32]byte{1})
	if expected, err := ecdh.X25519().NewPrivateKey(privateKey[:]); err != nil || !bytes.Equal(expected.PublicKey().Bytes(), publicKey[:]) {
		t.Errorf("the transport public key does not belong to the private key: %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(newTestGenesis(f, 2, 0).Encode())
	f.Add([]byte(`{"version":1,"validators":[null,{}]}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if g, err := Decode(encoded); err == nil {
			if again, err := Decode(g.Encode()); err != nil || !reflect.DeepEqual(again, g) {
				t.Fatalf("an accepted genesis does not survive encoding: %v", err)
			}
		}
	})
}

func TestLoadNetworkIDReadsOnlyATopLevelField(t *testing.T) {
	g, path := newTestGenesis(t, 5, 0), filepath.Join(t.TempDir(), "genesis.json")
	field := fmt.Sprintf(`"network_id": "%x"`, g.NetworkID[:])
	for content, isValid := range map[string]bool{
		string(g.Encode()): true, "\ufeff" + `{"a": [1], ` + field + `}`: true,
		`{"a": {` + field + `}}`: false, `{"network_id": "12"}`: false, `{"a": `: false, `[1]`: false, "": false,
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		id, err := LoadNetworkID(path)
		require.Equal(t, isValid, err == nil && id == g.NetworkID, "%.40s: %v", content, err)
	}
}
