package lane

import (
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

var (
	operatorKey, replacementKey = payment.NewKey([32]byte{4}), payment.NewKey([32]byte{5})
	testReserve                 = payment.Reserve{Owner: testPayer.GetAddress(), Operator: operatorKey.GetAddress(), VoucherKey: testPayer.GetAddress()}
)

// replacedSigners has the present signer of each account that has replaced its key.
type replacedSigners struct {
	payerKeySource
	signers map[payment.Address]payment.Address
}

func (r replacedSigners) IsSigner(account *payment.Address, _ uint32, key *payment.Address, _ uint32) bool {
	if signer, isReplaced := r.signers[*account]; isReplaced {
		return signer == *key
	}
	return *key == *account
}

// checkSealed returns the error of DecodeBatch, or one for a signature.
func checkSealed(t *testing.T, rules Rules, sealed *Batch, signers map[payment.Address]payment.Address) error {
	t.Helper()
	decoded, err := rules.DecodeBatch(sealed.Sealed, replacedSigners{signers: signers})
	if err != nil {
		return err
	}
	require.Equal(t, sealed.Payments, decoded.Payments)
	require.Equal(t, sealed.Voids, decoded.Voids)
	if require.Equal(t, sealed.VerifySignatures(), decoded.VerifySignatures()); !decoded.VerifySignatures() {
		return payment.ErrInvalidSignature
	}
	return nil
}

func sealSigned(signed payment.Signed) *Batch {
	return Seal(testNetwork, testKeyring, Header{Epoch: 7}, []Payment{NewPayment(testNetwork, &signed), createPayment(0, 200)})
}

func signCapture(key *payment.Key, amount uint64, edit func(*payment.Voucher)) payment.Signed {
	voucher := &payment.Voucher{Reserve: testReserve, Number: 40, Amount: 800, ExpiresAt: 200}
	testPayer.SignVoucher(testNetwork, voucher)
	edit(voucher)
	return key.SignCapture(testNetwork, voucher, amount, 9)
}

func TestBatchHoldsOnlyAuthorizedPaymentsOfAReserve(t *testing.T) {
	keepVoucher := func(*payment.Voucher) {}
	check := func(signed payment.Signed) error { return checkSealed(t, testRules, sealSigned(signed), nil) }
	require.NoError(t, check(signCapture(operatorKey, 275, keepVoucher)))
	require.NoError(t, check(testPayer.SignLock(testNetwork, testReserve, 5, 200, 9)))
	require.NoError(t, check(testPayer.SignRelease(testNetwork, testReserve, 5, 100, 200, 9)))

	require.Error(t, check(signCapture(operatorKey, 801, keepVoucher)))
	require.ErrorIs(t, check(signCapture(operatorKey, 801, func(voucher *payment.Voucher) { voucher.Amount = 801 })), payment.ErrInvalidSignature)
	require.ErrorIs(t, check(signCapture(replacementKey.WithAccount(operatorKey.GetAddress()), 1, keepVoucher)), ErrWrongSigner)
	wrongClocks := testRules
	wrongClocks.TimeMillis = 150_000
	require.ErrorIs(t, checkSealed(t, wrongClocks, sealSigned(testPayer.SignRelease(testNetwork, testReserve, 5, 101, 200, 9)), nil), ErrReserveLocked)
	paysOwner := testPayer.SignLock(testNetwork, testReserve, 5, 200, 9)
	paysOwner.Payee = testPayer.GetAddress()
	paysOwner.Signature = testPayer.SignDigest(payment.Hash(paysOwner.ComputeID(testNetwork)))
	require.Error(t, check(paysOwner))

	size := len(sealSigned(signCapture(operatorKey, 275, keepVoucher)).Encoded) - len(sealSigned(createPayment(1, 200).Signed).Encoded)
	t.Logf("a capture has %d bytes more than an exact payment", size)
	require.LessOrEqual(t, size, (new(NewPayment(testNetwork, new(signCapture(operatorKey, 275, keepVoucher)))).CountSlots()-1)*budgetBytesPerPayment)
}

func TestBatchHoldsOnlyEntriesOfPresentSigners(t *testing.T) {
	newKey := replacementKey.WithAccount(operatorKey.GetAddress())
	replaced := map[payment.Address]payment.Address{newKey.GetAddress(): newKey.GetPublicKey()}
	for key, signers := range map[*payment.Key][2]map[payment.Address]payment.Address{operatorKey: {nil, replaced}, newKey: {replaced, nil}} {
		own, _ := key.Sign(testNetwork, payment.Payment{Payee: payment.Address{9}, Amount: 5, ExpiresAt: 200})
		received, _ := testPayer.Sign(testNetwork, payment.Payment{Payee: key.GetAddress(), Amount: 5, ExpiresAt: 200})
		batches := []*Batch{sealSigned(own), sealSigned(signCapture(key, 1, func(*payment.Voucher) {}))}
		for _, target := range []*payment.Signed{&own, &received} {
			void, err := key.SignVoid(testNetwork, target)
			require.NoError(t, err)
			batches = append(batches, SealVoids(testNetwork, testKeyring, Header{Epoch: 7}, []payment.Void{void}))
		}
		for index, batch := range append(batches, SealVoids(testNetwork, testKeyring, Header{Epoch: 7}, []payment.Void{payment.NewUnpayableVoid(&own)})) {
			require.NoError(t, checkSealed(t, testRules, batch, signers[0]), "batch %d", index)
			require.ErrorIs(t, checkSealed(t, testRules, batch, signers[1]), ErrWrongSigner, "batch %d", index)
		}
	}
}

func TestKeyRecordNeedsAuthorityAfterTheUpgrade(t *testing.T) {
	signed, _ := testPayer.Sign(testNetwork, payment.Payment{Payee: payment.ComputeKeyRecord(payment.RecordSigner, payment.Address{1}, 0, payment.Address{2}), Amount: 5, ExpiresAt: 200})
	upgraded := testRules
	upgraded.AllowsSecretVoids = false
	require.NoError(t, checkSealed(t, testRules, sealSigned(signed), nil))
	require.ErrorIs(t, checkSealed(t, upgraded, sealSigned(signed), nil), ErrKeyRecordDenied)
}
