package payment

import (
	"crypto/sha256"
	"encoding/binary"

	"voltra.dev/voltra/internal/edverify"
)

const voucherDomain = "voltra/voucher/1"

// Voucher lets the operator of a reserve capture up to Amount, once and before ExpiresAt. It is not a payment, and is never final.
type Voucher struct {
	Reserve
	Number    uint16
	Amount    uint64 // minor units
	ExpiresAt uint64 // Unix seconds
	// Reference becomes that of the capture. The operator's reader chooses it, so that no other reader accepts a copy.
	Reference Reference
	Signature Signature
}

// ComputeDigest returns the 32 bytes that the voucher key signs.
func (v Voucher) ComputeDigest(network NetworkID) Hash {
	address := v.ComputeAddress()
	signed := binary.BigEndian.AppendUint16(append(append([]byte(voucherDomain), network[:]...), address[:]...), v.Number)
	signed = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(signed, v.Amount), v.ExpiresAt)
	return sha256.Sum256(append(signed, v.Reference[:]...))
}

// GetSignatureItem returns the signature in the form that edverify checks.
func (v Voucher) GetSignatureItem(network NetworkID) edverify.Item {
	return edverify.Item{PublicKey: v.VoucherKey, Message: v.ComputeDigest(network), Signature: v.Signature}
}

// IsCapturable reports whether the value of the voucher's register allows its capture.
func (v Voucher) IsCapturable(registerValue uint64) bool {
	_, isAllowed := markVoucher(registerValue, v.Number, v.ExpiresAt)
	return isAllowed
}

// SignVoucher sets the signature of voucher. The public key of k is its VoucherKey.
func (k *Key) SignVoucher(network NetworkID, voucher *Voucher) {
	voucher.Signature = k.SignDigest(voucher.ComputeDigest(network))
}

// GetVoucher returns the voucher of a capture.
func (s *Signed) GetVoucher() Voucher {
	credentials := s.GetCredentials()
	return Voucher{
		Reserve: s.GetReserve(), Number: s.Nonce, Amount: credentials.VoucherAmount, ExpiresAt: s.ExpiresAt, Reference: s.Reference,
		Signature: credentials.VoucherSignature,
	}
}
