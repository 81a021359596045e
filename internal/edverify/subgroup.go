package edverify

import "github.com/oasisprotocol/curve25519-voi/curve"

// AllHavePrimeOrder reports whether every encoding is canonical and names a point of order l, as every
// key and every R of RFC 8032's signer does. Ed25519 verifiers disagree only on other encodings, so all of them,
// WebCrypto included, accept a signature that passes Verify and whose key and R pass this check.
func AllHavePrimeOrder(encodings [][32]byte) bool { return checkOrdersFastest(encodings) }

func checkOrdersPortably(encodings [][32]byte) bool {
	for index := range encodings {
		encoded := (*curve.CompressedEdwardsY)(&encodings[index])
		point, err := new(curve.EdwardsPoint).SetCompressedY(encoded)
		if err != nil || !encoded.IsCanonicalVartime() || point.IsSmallOrder() || !point.IsTorsionFree() {
			return false
		}
	}
	return true
}
