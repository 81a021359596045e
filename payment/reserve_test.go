package payment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	reserveNetwork              = NetworkID{7}
	ownerKey, operatorKey       = NewKey([32]byte{1}), NewKey([32]byte{2})
	replacementKey, strangerKey = NewKey([32]byte{3}), NewKey([32]byte{4})
	testReserve                 = Reserve{Owner: ownerKey.GetAddress(), Operator: operatorKey.GetAddress(), VoucherKey: ownerKey.GetAddress()}
)

func signTestVoucher(number uint16, expiresAt uint64) *Voucher {
	voucher := &Voucher{Reserve: testReserve, Number: number, Amount: 800, ExpiresAt: expiresAt, Reference: Reference{9}}
	ownerKey.SignVoucher(reserveNetwork, voucher)
	return voucher
}

func listCredentialPayments() map[string]Signed {
	replaced, _ := replacementKey.WithAccount(ownerKey.GetAddress()).Sign(reserveNetwork, Payment{Payee: operatorKey.GetAddress(), Amount: 5, ExpiresAt: 2000})
	ownTerms := &Voucher{Reserve: testReserve, Number: 65535, Amount: 1, ExpiresAt: MaxDeadline}
	ownTerms.VoucherKey = strangerKey.GetAddress()
	strangerKey.SignVoucher(reserveNetwork, ownTerms)
	return map[string]Signed{
		"lock":            ownerKey.SignLock(reserveNetwork, testReserve, 2000, 5000, 10),
		"capture":         operatorKey.SignCapture(reserveNetwork, signTestVoucher(33, 5000), 275, 10),
		"largest capture": replacementKey.WithAccount(operatorKey.GetAddress()).SignCapture(reserveNetwork, ownTerms, 1, 10),
		"release":         ownerKey.SignRelease(reserveNetwork, testReserve, 1725, 5000, 6000, 10),
		"replaced key":    replaced,
	}
}

func TestCredentialsRoundTrip(t *testing.T) {
	for name, signed := range listCredentialPayments() {
		_, err := signed.Verify(reserveNetwork)
		require.NoError(t, err, name)
		var fromJSON Signed
		require.NoError(t, fromJSON.UnmarshalJSON(signed.AppendJSON(nil)), name)
		require.True(t, fromJSON == signed, name)
		encoded, decoded := signed.AppendCredentials(nil), Signed{Payment: signed.Payment, Signature: signed.Signature}
		require.LessOrEqual(t, len(encoded), MaxCredentialsSize)
		require.NoError(t, decoded.DecodeCredentials(encoded), name)
		require.True(t, decoded == signed, name)
		require.Error(t, decoded.DecodeCredentials(encoded[:len(encoded)-1]), name)
		require.Error(t, decoded.DecodeCredentials(append(encoded, 0)), name)
	}
}

func TestPaymentOutsideTheTermsOfItsReserveIsInvalid(t *testing.T) {
	for _, test := range []struct {
		kind, field string
		edit        func(*Signed, *Credentials)
	}{
		{"capture", "amount", func(s *Signed, _ *Credentials) { s.Amount = 801 }},
		{"capture", "payer", func(s *Signed, _ *Credentials) { s.Payee = strangerKey.GetAddress() }},
		{"capture", "payer", func(_ *Signed, c *Credentials) { c.VoucherKey = operatorKey.GetAddress() }},
		{"capture", "owner", func(_ *Signed, c *Credentials) { *c = Credentials{} }},
		{"capture", "voucher_signature", func(_ *Signed, c *Credentials) { c.VoucherSignature = Signature{} }},
		{"capture", "expires_at", func(s *Signed, _ *Credentials) { s.ExpiresAt = MaxDeadline + 1 }},
		{"release", "payer", func(s *Signed, _ *Credentials) { s.Payee = strangerKey.GetAddress() }},
		{"lock", "payee", func(s *Signed, _ *Credentials) { s.Payee = ownerKey.GetAddress() }},
		{"lock", "replaces", func(s *Signed, _ *Credentials) { s.Replaced = NewReplacedRequests(RequestKey{LastEpoch: 1}) }},
		{"replaced key", "owner", func(_ *Signed, c *Credentials) { c.Owner = strangerKey.GetAddress() }},
	} {
		signed := listCredentialPayments()[test.kind]
		credentials := signed.GetCredentials()
		test.edit(&signed, &credentials)
		signed.SetCredentials(credentials)
		var fieldError *FieldError
		require.ErrorAs(t, signed.Validate(), &fieldError, "%s with a wrong %s", test.kind, test.field)
		require.Equal(t, test.field, fieldError.Field)
	}
	capture := listCredentialPayments()["capture"]
	require.ErrorContains(t, new(NewUnpayableVoid(&capture)).Validate(), "no void")
}

func TestEachKindNeedsItsOwnSigner(t *testing.T) {
	for name, signed := range map[string]Signed{
		"lock":    operatorKey.SignLock(reserveNetwork, testReserve, 1, 5000, 10),
		"release": operatorKey.SignRelease(reserveNetwork, testReserve, 1, 5000, 6000, 10),
		"capture": ownerKey.SignCapture(reserveNetwork, signTestVoucher(0, 5000), 1, 10),
	} {
		_, err := signed.Verify(reserveNetwork)
		require.ErrorIs(t, err, ErrInvalidSignature, name)
	}
}

func TestCaptureNeedsTheVoucherAsSigned(t *testing.T) {
	for _, edit := range []func(*Voucher){
		func(v *Voucher) { v.Amount++ }, func(v *Voucher) { v.Number++ }, func(v *Voucher) { v.ExpiresAt++ }, func(v *Voucher) { v.Reference[0]++ },
		func(v *Voucher) { v.Owner = strangerKey.GetAddress() }, func(v *Voucher) { ownerKey.SignVoucher(NetworkID{8}, v) },
	} {
		voucher := signTestVoucher(0, 5000)
		edit(voucher)
		_, err := new(operatorKey.SignCapture(reserveNetwork, voucher, 1, 10)).Verify(reserveNetwork)
		require.ErrorIs(t, err, ErrInvalidSignature)
	}
}

func TestRegistersAllowEachVoucherOnceAndNoEarlyRelease(t *testing.T) {
	registers := map[Address]uint64{}
	applyPayment := func(signed Signed) bool {
		updated, isAllowed := signed.UpdateRegister(registers[signed.GetRegister()])
		require.GreaterOrEqual(t, updated, registers[signed.GetRegister()])
		require.Zero(t, signed.GetRegister()[0])
		registers[signed.GetRegister()] = updated
		return isAllowed
	}
	captureVoucher := func(number uint16, expiresAt uint64) bool {
		return applyPayment(operatorKey.SignCapture(reserveNetwork, signTestVoucher(number, expiresAt), 1, 10))
	}
	for _, expected := range []bool{true, false} {
		for _, number := range []uint16{31, 0, 65535, 32, 1} {
			require.Equal(t, expected, captureVoucher(number, 5000), "voucher %d", number)
		}
	}
	require.True(t, captureVoucher(0, 6000), "a later expiry reuses the register")
	require.False(t, captureVoucher(31, 5000), "the reuse must not free an earlier voucher")
	require.True(t, captureVoucher(33, 5000))

	require.True(t, applyPayment(ownerKey.SignLock(reserveNetwork, testReserve, 1, 5000, 10)))
	require.True(t, applyPayment(ownerKey.SignLock(reserveNetwork, testReserve, 1, 4000, 10)))
	require.False(t, applyPayment(ownerKey.SignRelease(reserveNetwork, testReserve, 1, 4999, 9000, 10)))
	require.True(t, applyPayment(ownerKey.SignRelease(reserveNetwork, testReserve, 1, 5000, 9000, 10)))
}

func TestReplacedKeysSignVoids(t *testing.T) {
	payer, payee := replacementKey.WithAccount(ownerKey.GetAddress()), strangerKey.WithAccount(operatorKey.GetAddress())
	target := listCredentialPayments()["replaced key"]
	for _, key := range []*Key{payer, payee} {
		void, err := key.SignVoid(reserveNetwork, &target)
		require.NoError(t, err)
		encoded, err := void.MarshalJSON()
		require.NoError(t, err)
		var decoded Void
		require.NoError(t, decoded.UnmarshalJSON(encoded))
		require.NoError(t, decoded.Verify(reserveNetwork))
	}
}
