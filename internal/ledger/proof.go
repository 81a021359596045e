package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

const proofVersion = 1

// ProveAccount returns a proof of one account in the snapshot of the manifest, which can be a past one.
// chunkAccounts holds the accounts of chunk index/AccountsPerChunk in that snapshot; the function fails
// if they are wrong. keys is any state at or after that snapshot.
func (m *Manifest) ProveAccount(index uint32, chunkAccounts []Account, keys lane.KeySource) ([]byte, error) {
	if index >= m.header.AccountCount || len(chunkAccounts) > AccountsPerChunk {
		return nil, fmt.Errorf("account %d or a chunk of %d accounts is out of range in snapshot %d", index, len(chunkAccounts), m.header.Number)
	}
	pages := make([]page, divideRoundingUp(len(chunkAccounts), accountsPerPage))
	for offset, account := range chunkAccounts {
		pages[offset/accountsPerPage].setAccount(uint32(offset), account)
	}
	accountPath := computePath(castSlice[[32]byte](pages), m.getAccountHashes(), int(index)*accountSize/32)
	var proof []byte
	if index < m.openingCount {
		proof = encodeProof(index, m.openingCount, foldChunkHashes(m.getKeyHashes()), accountPath, m.opening.getKeyPath(int(index)))
	} else {
		offset := int(index - m.openingCount)
		first, end, _ := m.getChunkRange(m.countAccountChunks() + offset/keysPerChunk)
		chunkKeys := make([][32]byte, end-first)
		for position := range chunkKeys {
			chunkKeys[position] = keys.GetKey(m.openingCount + uint32(first+position))
		}
		proof = encodeProof(index, m.openingCount, m.opening.keysRoot, accountPath, computePath(chunkKeys, m.getKeyHashes(), offset))
	}
	key := keys.GetKey(index)
	if _, _, err := VerifyAccountProof(m.header, &key, proof); err != nil {
		return nil, err
	}
	return proof, nil
}

// encodeProof takes the root of the key tree that does not hold the account.
func encodeProof(index, openingCount uint32, otherKeysRoot protocol.Hash, accountPath, keyPath treePath) []byte {
	prefix := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{proofVersion}, index), openingCount)
	return slices.Concat(prefix, otherKeysRoot[:], castSlice[byte](accountPath[:]), castSlice[byte](keyPath[:]))
}

// GetProvenAccount returns the account in a proof that this process has built, without verifying it.
func GetProvenAccount(proof []byte) Account {
	const accountPathOffset = 1 + 4 + 4 + 32
	return (*page)(proof[accountPathOffset:]).getAccount(binary.BigEndian.Uint32(proof[1:]))
}

// VerifyAccountProof returns the account and the index that proof shows for key in the snapshot of header.
// Indexes are permanent, so the account did not exist in any snapshot whose AccountCount is at most that index.
func VerifyAccountProof(header *Header, key *payment.Address, proof []byte) (Account, uint32, error) {
	reader := wire.NewReader(proof)
	if reader.ReadUint8() != proofVersion {
		reader.Fail()
	}
	index := uint32(readBigEndian(&reader, 4))
	roots := accountRoots{openingCount: uint32(readBigEndian(&reader, 4))}
	keyOffset, keysRoot, otherKeysRoot := int(index), &roots.openingKeys, &roots.createdKeys
	if index >= roots.openingCount {
		keyOffset, keysRoot, otherKeysRoot = int(index-roots.openingCount), otherKeysRoot, keysRoot
	}
	var accountPath, keyPath treePath
	reader.ReadInto(otherKeysRoot[:])
	reader.ReadInto(castSlice[byte](accountPath[:]))
	reader.ReadInto(castSlice[byte](keyPath[:]))
	if err := reader.Finish(); err != nil {
		return Account{}, 0, fmt.Errorf("account proof: %w", err)
	}
	if index >= header.AccountCount || *keyPath[0].getSlot(keyOffset) != *key {
		return Account{}, 0, errors.New("the account proof is for another key")
	}
	var isAccountLinked, isKeyLinked bool
	roots.accounts, isAccountLinked = accountPath.computeRoot(int(index / accountsPerPage))
	*keysRoot, isKeyLinked = keyPath.computeRoot(keyOffset / keysPerPage)
	if !isAccountLinked || !isKeyLinked || roots.computeRoot() != header.AccountsRoot {
		return Account{}, 0, fmt.Errorf("the account proof does not match the accounts root of snapshot %d", header.Number)
	}
	return accountPath[0].getAccount(index), index, nil
}
