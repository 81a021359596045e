package payment

import (
	"encoding/hex"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVoidJSONIsStrict(t *testing.T) {
	network, payer, secret := NetworkID{1}, NewKey([32]byte{2}), Secret{3}
	target, _ := payer.Sign(network, Payment{Payee: Address{4}, Amount: 5, Reference: DeriveReference(secret)})
	bySecret, err := secret.SignVoid(network, &target)
	require.NoError(t, err)
	byPayer, err := payer.SignVoid(network, &target)
	require.NoError(t, err)
	var valid string
	for _, void := range []Void{NewUnpayableVoid(&target), byPayer, bySecret} {
		encoded, err := json.Marshal(void)
		require.NoError(t, err)
		var decoded Void
		require.NoError(t, decoded.UnmarshalJSON(encoded))
		require.Equal(t, void, decoded)
		require.NoError(t, decoded.Verify(network))
		require.ErrorIs(t, decoded.Verify(NetworkID{2}), ErrInvalidProof)
		valid = string(encoded)
	}
	for _, edit := range []struct{ original, replacement, expected string }{
		{`"secret"`, `"shop"`, "authority is"},
		{`"secret"`, `"unpayable"`, "expected 0 hex digits"},
		{`"secret"`, `"payee"`, "expected 128 hex digits"},
		{`"authority":"secret",`, ``, `"authority": is missing`},
		{`"secret"`, `3`, "not a JSON string"},
		{`"proof":"03`, `"proof":"04`, "not the secret"},
		{`"proof"`, `"authority"`, "duplicate"},
		{`"proof"`, `"Proof"`, "unknown field"},
		{`"signature_proof":"`, `"signature_proof":"00`, "expected 192 hex digits"},
		{`"signature":"00`, `"signature":"01`, "as signature_proof requires"},
		{`"amount":"5"`, `"amount":"0"`, "amount"},
		{valid, `{}`, `"payment": is missing`},
		{valid, valid + `{}`, "one JSON object"},
	} {
		require.ErrorContains(t, new(Void).UnmarshalJSON([]byte(strings.Replace(valid, edit.original, edit.replacement, 1))), edit.expected)
	}
	_, err = Secret{}.SignVoid(network, &target)
	require.ErrorContains(t, err, "not derived")
	_, err = NewKey([32]byte{9}).SignVoid(network, &target)
	require.ErrorContains(t, err, "neither the payer nor the payee")
}

func TestSecretOfAnEarlierReleaseKeepsItsReference(t *testing.T) {
	require.Equal(t, "bf44224790e41e8321910c45e61c6558", DeriveReference(Secret{1, 2, 3}).String())
}

func TestVoidOfANewSecretRevealsNeitherItNorTheSignature(t *testing.T) {
	network, secret := NetworkID{1}, NewSecret()
	require.NotEqual(t, secret, NewSecret())
	target, _ := NewKey([32]byte{2}).Sign(network, Payment{Payee: Address{4}, Amount: 5, Reference: DeriveReference(secret)})
	void, err := secret.SignVoid(network, &target)
	require.NoError(t, err)
	require.NoError(t, void.Verify(network))
	encoded, err := json.Marshal(void)
	require.NoError(t, err)
	require.NotContains(t, string(encoded), hex.EncodeToString(secret[len(KeySecretPrefix):]))
	require.NotContains(t, string(encoded), hex.EncodeToString(target.Signature[32:]))
	_, err = secret.SignVoid(NetworkID{2}, &target)
	require.ErrorIs(t, err, ErrInvalidSignature)
}

func TestUnconcealedVoidOfANewSecretVerifies(t *testing.T) {
	network, secret := NetworkID{1}, NewSecret()
	target, _ := NewKey([32]byte{2}).Sign(network, Payment{Payee: Address{4}, Amount: 5, Reference: DeriveReference(secret)})
	void, err := NewSecretVoid(&target, secret)
	require.NoError(t, err)
	require.NoError(t, void.Verify(network))
	require.Error(t, void.ValidateForBatch())
}
