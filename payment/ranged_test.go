package payment

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"math"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const rangedVectorsPath = "../testdata/ranged_vectors.json"

var updateVectors = flag.Bool("update", false, "rewrite the vectors in testdata")

func newRangedFields() Payment {
	return Payment{
		Kind: KindTransfer, Payee: NewKey([32]byte{4}).GetAddress(), Amount: 350, ExpiresAt: 1893456000, Reference: Reference{1, 15: 2}, LastEpoch: 812, Nonce: 40711,
	}
}

func TestRangedVectors(t *testing.T) {
	network, seed := NetworkID{1, 31: 2}, [32]byte{3}
	plain, replacing := newRangedFields(), newRangedFields()
	plain.Payer = NewKey(seed).GetAddress()
	replacing.MinSequence, replacing.LastEpoch, replacing.Nonce = math.MaxUint64, MaxLastEpoch, math.MaxUint16
	replacing.Replaced = NewReplacedRequests(plain.GetRequestKey(), RequestKey{RequestID{9}, 1})
	var vectors []map[string]any
	for _, fields := range []Payment{plain, replacing} {
		signed, id := NewKey(seed).Sign(network, fields)
		var decoded Signed
		require.NoError(t, decoded.UnmarshalJSON(signed.AppendJSON(nil)))
		require.Equal(t, signed, decoded)
		request, err := ParseRequest(signed.GetRequest().FormatURI())
		require.NoError(t, err)
		require.Equal(t, signed.GetRequest(), request)
		void, err := NewKey([32]byte{4}).SignVoid(network, &signed)
		require.NoError(t, err)
		require.NoError(t, void.Verify(network))

		signed.Sequence = max(signed.Sequence, 7)
		requestID, voidEntry := signed.ComputeRequestID(), signed.GetVoidEntry()
		vectors = append(vectors, map[string]any{
			"seed": hex.EncodeToString(seed[:]), "payment": signed, "payment_id": id, "request_uri": request.FormatURI(),
			"signed_bytes": hex.EncodeToString(signed.AppendSignedBytes(nil, network)), "request_id": hex.EncodeToString(requestID[:]),
			"leaf": struct {
				Sequence uint64 `json:"sequence,string"`
				Hash     Hash   `json:"hash"`
			}{signed.Sequence, signed.HashLeaf(id)},
			"payee_seed": Hash{4}, "payee_void": void, "void_entry_id": voidEntry.ComputeID(network),
		})
	}
	encoded, err := json.MarshalIndent(map[string]any{"network_id": network, "payments": vectors}, "", "  ")
	require.NoError(t, err)
	if *updateVectors {
		require.NoError(t, os.WriteFile(rangedVectorsPath, append(encoded, '\n'), 0o644))
	}
	published, err := os.ReadFile(rangedVectorsPath)
	require.NoError(t, err)
	require.JSONEq(t, string(published), string(encoded))
}

func TestFieldsThatEachIDCovers(t *testing.T) {
	for name, test := range map[string]struct {
		edit                        func(*Payment)
		changesID, changesRequestID bool
	}{
		"sequence":     {func(p *Payment) { p.Sequence++ }, false, false},
		"min_sequence": {func(p *Payment) { p.MinSequence++ }, true, false},
		"nonce":        {func(p *Payment) { p.Nonce++ }, true, false},
		"replaces":     {func(p *Payment) { p.Replaced = NewReplacedRequests(RequestKey{LastEpoch: 1}) }, true, false},
		"payer":        {func(p *Payment) { p.Payer[0]++ }, true, true},
		"payee":        {func(p *Payment) { p.Payee[0]++ }, true, true},
		"amount":       {func(p *Payment) { p.Amount++ }, true, true},
		"expires_at":   {func(p *Payment) { p.ExpiresAt++ }, true, true},
		"reference":    {func(p *Payment) { p.Reference[0]++ }, true, true},
		"last_epoch":   {func(p *Payment) { p.LastEpoch++ }, true, true},
	} {
		original, edited := newRangedFields(), newRangedFields()
		test.edit(&edited)
		require.Equal(t, test.changesID, original.ComputeID(NetworkID{}) != edited.ComputeID(NetworkID{}), name)
		require.Equal(t, test.changesRequestID, original.ComputeRequestID() != edited.ComputeRequestID(), name)
		require.Equal(t, edited.GetRequestKey(), new(edited.GetVoidEntry()).GetRequestKey(), name)

		encoded := edited.AppendEncoded(nil)
		decoded, rest, err := DecodePayment(append(encoded, 7))
		require.NoError(t, err)
		require.Equal(t, edited, decoded)
		require.Equal(t, []byte{7}, rest)
		for length := range encoded {
			_, _, err := DecodePayment(encoded[:length])
			require.Error(t, err)
		}
	}
}

func TestRangedJSONIsStrict(t *testing.T) {
	valid := string((&Signed{Payment: newRangedFields()}).AppendJSON(nil))
	for _, edit := range []struct{ original, replacement, expected string }{
		{`"transfer"`, `"refund"`, `"kind": is "refund"`},
		{`"kind":"transfer",`, ``, `"kind": is missing`},
		{`"min_sequence"`, `"sequence"`, `"sequence": is not allowed`},
		{`"nonce":"40711",`, ``, `"nonce": is missing`},
		{`"40711"`, `"65536"`, `"nonce": is 65536`},
		{`"812"`, `"0"`, `"last_epoch": is 0`},
		{`"812"`, `"9007199254740992"`, `"last_epoch": is 9007199254740992`},
		{`"nonce"`, `"replaces":"00","nonce"`, `"replaces": has 1 bytes`},
		{`"nonce"`, `"replaces":"` + strings.Repeat("00", 24) + `","nonce"`, `"replaces": last_epoch is 0`},
		{`"nonce"`, `"replaces":"` + strings.Repeat("00", 5*24) + `","nonce"`, `"replaces": has 240 characters`},
	} {
		require.ErrorContains(t, new(Signed).UnmarshalJSON([]byte(strings.Replace(valid, edit.original, edit.replacement, 1))), edit.expected)
	}
}

func TestRequestIgnoresOnlyOptionalParameters(t *testing.T) {
	expected := Request{Payee: Address{1}, Amount: 350, ExpiresAt: 1893456000}
	request, err := ParseRequest(expected.FormatURI() + "&label=Cafe")
	require.NoError(t, err)
	require.Equal(t, expected, request)
	for _, suffix := range []string{"req-reusable=1", "last_epoch=0", "last_epoch=", "last_epoch=1&last_epoch=2"} {
		name, _, _ := strings.Cut(suffix, "=")
		_, err := ParseRequest(expected.FormatURI() + "&" + suffix)
		require.ErrorContains(t, err, name)
	}
}

func TestLastEpochCoversShortEpochsUpToTheLimit(t *testing.T) {
	require.EqualValues(t, 1000+8+60, ComputeLastEpoch(1000, 30*time.Second))
	require.EqualValues(t, 1000+MaxLifetimeEpochs, ComputeLastEpoch(1000, 5*time.Minute))
}

func TestRangedRivalProvesOnlyTheCoinOfItsReceipt(t *testing.T) {
	spender, refused := newRangedFields(), Payment{Sequence: 5, Amount: 1}
	rival := NewRival(NetworkID{}, &spender)
	id, err := rival.ComputeID(NetworkID{}, &refused)
	require.NoError(t, err)
	require.Equal(t, spender.ComputeID(NetworkID{}), id)
	require.NoError(t, rival.CheckReceipt(&refused, &Receipt{Sequence: new(uint64(5))}))
	require.Error(t, rival.CheckReceipt(&refused, &Receipt{Sequence: new(uint64(4))}))
	require.Error(t, rival.CheckReceipt(&refused, &Receipt{}))
	_, err = NewRival(NetworkID{}, &refused).ComputeID(NetworkID{}, &spender)
	require.ErrorContains(t, err, "refuses no ranged payment")
}
