package payment

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

const reserveVectorsPath = "../testdata/reserve_vectors.json"

func TestReserveVectors(t *testing.T) {
	voucher := EndorsedVoucher{*signTestVoucher(33, MaxDeadline), operatorKey.SignEndorsement(reserveNetwork, testReserve, 2000, MaxDeadline)}
	text, err := voucher.MarshalText()
	require.NoError(t, err)
	var decoded EndorsedVoucher
	require.NoError(t, decoded.UnmarshalText(append(text, "\r\n"...)))
	require.Equal(t, voucher, decoded)
	require.NoError(t, decoded.Verify(reserveNetwork))
	require.ErrorContains(t, decoded.UnmarshalText(text[:len(text)-1]), "408 base64url characters")

	// With the identity as the key and as R, S = 0 is valid for any message, unless a verifier rejects keys of small order.
	smallOrder := voucher
	smallOrder.Voucher.VoucherKey, smallOrder.Voucher.Signature = Address{1}, Signature{1}
	smallOrder.Endorsement = operatorKey.SignEndorsement(reserveNetwork, smallOrder.Voucher.Reserve, 2000, MaxDeadline)
	require.ErrorIs(t, smallOrder.Verify(reserveNetwork), ErrInvalidVoucher)

	payments := map[string]any{}
	for name, signed := range listCredentialPayments() {
		payments[name] = map[string]any{"payment": signed, "payment_id": signed.ComputeID(reserveNetwork)}
	}
	replaced, voids := listCredentialPayments()["replaced key"], map[string]Void{}
	for name, key := range map[string]*Key{"payer": replacementKey.WithAccount(replaced.Payer), "payee": strangerKey.WithAccount(replaced.Payee)} {
		voids[name], err = key.SignVoid(reserveNetwork, &replaced)
		require.NoError(t, err)
	}
	address := testReserve.ComputeAddress()
	encoded, err := json.MarshalIndent(map[string]any{
		"network_id": reserveNetwork, "owner_seed": Hash{1}, "operator_seed": Hash{2}, "replacement_seed": Hash{3}, "payee_replacement_seed": Hash{4},
		"reserve": testReserve, "address": address, "deadline_register": ComputeRegisterAddress(address, DeadlineRegister),
		"endorsement": voucher.Endorsement, "voucher": voucher, "voucher_with_small_order_key": smallOrder, "payments": payments, "voids": voids,
		"signer_record_of_account_5": ComputeKeyRecord(RecordSigner, testReserve.Owner, 5, replacementKey.GetPublicKey()),
	}, "", "  ")
	require.NoError(t, err)
	if *updateVectors {
		require.NoError(t, os.WriteFile(reserveVectorsPath, append(encoded, '\n'), 0o644))
	}
	expected, err := os.ReadFile(reserveVectorsPath)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(encoded))
}
