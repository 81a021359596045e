package snow

import (
	"crypto/aes"
	"crypto/cipher"
	"slices"

	"voltra.dev/voltra/internal/protocol"
)

// ChainHashSize is the size of a SaltedHash and of a Salt. A sender draws the salt after it holds the chain, so
// a fork with the same SaltedHash is a second preimage, which costs 2^96 operations for each status (R3).
const ChainHashSize = 12

// Salt is the random input of the chain hashes in one status.
type Salt [ChainHashSize]byte

// SaltedHash names a chain in one status.
type SaltedHash [ChainHashSize]byte

// HashChain returns the name, under this salt, of the chain that ends with chainHash.
func (s Salt) HashChain(chainHash protocol.Hash) SaltedHash {
	return newChainHasher(chainHash).hashSalt(s)
}

// chainHasher computes the salted hashes of one chain: a prefix of the AES-256 encryption of the padded salt, with the
// chain hash as the key. A receiver checks each member's salt, and SHA-256 would add half to the cost of a status.
type chainHasher struct {
	cipher cipher.Block
	block  [aes.BlockSize]byte // scratch space
}

func newChainHasher(chainHash protocol.Hash) *chainHasher {
	block, _ := aes.NewCipher(chainHash[:]) // The key size is valid.
	return &chainHasher{cipher: block}
}

func (h *chainHasher) hashSalt(salt Salt) SaltedHash {
	clear(h.block[copy(h.block[:], salt[:]):])
	h.cipher.Encrypt(h.block[:], h.block[:])
	return SaltedHash(h.block[:])
}

// hashChain is salt.HashChain for the chain that ends with the batch.
func (b *batchState) hashChain(salt Salt) SaltedHash {
	if b.answers.hasher == nil {
		b.answers.hasher = newChainHasher(b.Hash)
	}
	return b.answers.hasher.hashSalt(salt)
}

// A chain hash is half of a section, and a receiver needs it only to count votes (R3). A batch gets its first
// vote a tick or more after it arrives, so a chain that grows in every tick needs a hash in every second one.
const (
	hashIntervalTicks = 2
	// hashCopyCount statuses carry the hash of a chain that has stopped growing, so that one can be lost.
	hashCopyCount = 2
	// After that, every hashRefreshCount-th refresh carries it.
	hashRefreshCount = 3
)

// sentHash describes the latest chain hash in this validator's statuses.
type sentHash struct {
	length, tick int
	copyCount    int // statuses with the hash of this length
	refreshCount int // refreshes since
}

// isHashRequired reports whether this tick's section must have the chain hash. The lanes take turns, so that each status has half of the hashes.
func (v *Voter) isHashRequired(chain *laneState, laneIndex int) bool {
	unbound := chain.batches[chain.sentHash.length:]
	return len(unbound) > 0 && ((v.tick+laneIndex)%hashIntervalTicks == 0 || slices.ContainsFunc(unbound, (*batchState).hasVote))
}

// isHashCopyDue reports whether a status with free space repeats the chain hash.
func (v *Voter) isHashCopyDue(chain *laneState) bool {
	sent := &chain.sentHash
	return sent.refreshCount >= hashRefreshCount ||
		(sent.length == len(chain.batches) && sent.copyCount < hashCopyCount && v.tick-sent.tick >= hashIntervalTicks)
}

func (v *Voter) attachHash(chain *laneState, section *LaneStatus, salt Salt) {
	sent, length := &chain.sentHash, len(chain.batches)
	if length > sent.length {
		sent.copyCount = 0
	}
	*sent = sentHash{length: length, tick: v.tick, copyCount: sent.copyCount + 1}
	section.ChainHash, section.OmitsHash = chain.batches[length-1].hashChain(salt), false
}

func (b *batchState) hasVote() bool {
	return (b.confidence >= Voted && len(b.Payments) > 0) ||
		slices.ContainsFunc(b.entries, func(entry *entryState) bool { return entry.confidence >= Voted })
}
