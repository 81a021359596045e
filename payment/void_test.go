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
		{`"reference_key"`, `"shop"`, "authority is"},
		{`"reference_key"`, `"unpayable"`, "expected 0 hex digits"},
		{`"reference_key"`, `"payee"`, "expected 128 hex digits"},
		{`"authority":"reference_key",`, ``, `"authority": is missing`},
		{`"reference_key"`, `3`, "not a JSON string"},
		{target.Reference.String(), Reference{}.String(), "does not start with the public key"},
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

func TestOnlyAStoredVoidCanHoldItsSecret(t *testing.T) {
	void := Void{Target: Signed{Payment: Payment{Amount: 5}}, Authority: AuthoritySecret, Proof: [96]byte{1, 2, 3}}
	require.ErrorContains(t, void.ValidateStored(), "not the secret")
	require.NoError(t, void.Target.Reference.UnmarshalText([]byte("bf44224790e41e8321910c45e61c6558")))
	require.NoError(t, void.ValidateStored())
	require.ErrorContains(t, void.ValidateForBatch(), `use "reference_key"`)
	body := `{"payment":` + string(void.Target.AppendJSON(nil)) + `,"authority":"secret","proof":"` + hex.EncodeToString(void.Proof[:32]) + `"}`
	require.ErrorContains(t, new(Void).UnmarshalJSON([]byte(body)), `use "reference_key"`)
}
