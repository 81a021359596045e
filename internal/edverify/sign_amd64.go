package edverify

import (
	"encoding/binary"
	"sync"

	modular "github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

var deriverPool = sync.Pool{New: func() any { return new(keyDeriver) }}

func signItems(items []Item, seeds [][32]byte) {
	if !hasVectorSupport || len(items) < laneCount {
		signItemsPortably(items, seeds)
		return
	}
	d := deriverPool.Get().(*keyDeriver)
	defer deriverPool.Put(d)
	for first := 0; first < len(items); first += pointsPerBlock {
		end := min(first+pointsPerBlock, len(items))
		d.signBlock(items[first:end], seeds[first:end])
	}
}

// signBlock follows RFC 8032, section 5.1.6. The conversions of scalars fail only for a wrong length.
func (d *keyDeriver) signBlock(items []Item, seeds [][32]byte) {
	var secrets, nonces [pointsPerBlock]modular.Scalar
	for first := 0; first < len(items); first += laneCount {
		group := items[first:min(first+laneCount, len(items))]
		d.hashSeeds(seeds[first:][:len(group)])
		for lane := range group {
			secret, prefix := encodeScalar(d.getSecretScalar(lane)), encodeScalar(d.getDigestHalf(lane, 1))
			_, _ = secrets[first+lane].SetBytesModOrder(secret[:])
			d.setMessagePart(lane, 0, &prefix)
			d.setMessagePart(lane, 1, &group[lane].Message)
		}
		d.hashMessages(2)
		for lane := range group {
			var encoded [32]byte
			d.reduceDigest(lane, &nonces[first+lane])
			_ = nonces[first+lane].ToBytes(encoded[:])
			d.scalars[first+lane] = decodeWords(&encoded)
		}
	}
	var commitments [pointsPerBlock][32]byte
	d.computePoints(commitments[:len(items)])
	for index := range items {
		copy(items[index].Signature[:], commitments[index][:])
	}
	for index := range items {
		if index%laneCount == 0 {
			d.hashChallenges(items[index:min(index+laneCount, len(items))])
		}
		var response modular.Scalar
		d.reduceDigest(index%laneCount, &response)
		_ = response.Add(response.Mul(&response, &secrets[index]), &nonces[index]).ToBytes(items[index].Signature[32:])
	}
}

func (h *hasher) reduceDigest(lane int, result *modular.Scalar) {
	var digest [64]byte
	for word := range h.digests {
		binary.BigEndian.PutUint64(digest[8*word:], h.digests[word][lane])
	}
	_, _ = result.SetBytesModOrderWide(digest[:])
}

func encodeScalar(value scalar) (encoded [32]byte) {
	for word := range value {
		binary.LittleEndian.PutUint64(encoded[8*word:], value[word])
	}
	return encoded
}
