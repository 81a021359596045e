package archive

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/storage/imagefile"
	"voltra.dev/voltra/payment"
)

// keysPerChunk is the number of created keys in a chunk of an image. A key has the size of two accounts.
const keysPerChunk = ledger.AccountsPerChunk / 2

func (a *Archive) readSnapshotRow(number uint64) (snapshotRow, error) {
	value, err := a.readGuardedValue(newNumberKey(tableSnapshots, number))
	if err != nil {
		return snapshotRow{}, fmt.Errorf("read snapshot %d: %w", number, err)
	}
	return decodeSnapshotRow(value)
}

// newChunkIterator returns an iterator over the rows of chunk up to checkpoint number.
func (a *Archive) newChunkIterator(chunk int, number uint64) (*pebble.Iterator, error) {
	return a.database.NewIter(&pebble.IterOptions{LowerBound: newChunkKey(chunk, 0), UpperBound: newChunkKey(chunk, number+1)})
}

func isChunkBase(value []byte) bool { return len(value) > 0 && value[0]&^chunkIndirect == chunkBase }

// hasDeltas reports whether chunk has changed since its last base, as of checkpoint number.
func (a *Archive) hasDeltas(chunk int, number uint64) (bool, error) {
	iterator, err := a.newChunkIterator(chunk, number)
	if err != nil {
		return false, err
	}
	hasDeltas := iterator.Last() && !isChunkBase(iterator.Value())
	return hasDeltas, iterator.Close()
}

// readChunk returns the accounts of chunk in the snapshot of header: its latest base, then the later deltas.
// A chunk that was created within a span has no base at first.
func (a *Archive) readChunk(header *ledger.Header, chunk int) ([]ledger.Account, error) {
	iterator, err := a.newChunkIterator(chunk, header.Number)
	if err != nil {
		return nil, err
	}
	isValid := iterator.Last()
	for isValid && !isChunkBase(iterator.Value()) {
		isValid = iterator.Prev()
	}
	if !isValid && iterator.Error() == nil {
		isValid = iterator.First()
	}
	accounts := make([]ledger.Account, min(ledger.AccountsPerChunk, int(header.AccountCount)-chunk*ledger.AccountsPerChunk))
	log := a.newLogReader()
	defer log.closeFile()
	for ; isValid && err == nil; isValid = iterator.Next() {
		value := iterator.Value()
		if len(value) > 0 && value[0]&chunkIndirect != 0 {
			value, err = log.readIndirectValue(value[1:])
		}
		if err == nil {
			err = applyChunkValue(accounts, value)
		}
	}
	if err = errors.Join(err, iterator.Close()); err != nil {
		return nil, fmt.Errorf("read chunk %d of snapshot %d: %w", chunk, header.Number, err)
	}
	return accounts, nil
}

// restoreImage rebuilds a snapshot, and verifies every chunk against its root.
func (a *Archive) restoreImage(number uint64) (*ledger.State, error) {
	row, err := a.readSnapshotRow(number)
	if err != nil {
		return nil, err
	}
	restorer, err := ledger.NewRestorer(a.options.Genesis, a.options.Accounts, row.manifest)
	if err != nil {
		return nil, err
	}
	for chunk := range restorer.CountChunks() {
		encoded, err := a.readImageChunk(restorer.Manifest, chunk)
		if err == nil {
			err = restorer.AddChunk(chunk, encoded)
		}
		if err != nil {
			return nil, err
		}
	}
	return restorer.Finish()
}

// readImageChunk returns a chunk of the snapshot of manifest, which must start a span or be its replay base.
func (a *Archive) readImageChunk(manifest *ledger.Manifest, chunk int) ([]byte, error) {
	header := manifest.GetHeader()
	return runGuarded(a.lifetime, a, func() ([]byte, error) {
		switch {
		case chunk < countChunks(header):
			return a.encodeAccountChunk(header, chunk)
		case chunk < manifest.CountTreeChunks():
			return a.encodeKeyChunk(header, chunk-countChunks(header))
		}
		return a.readReplayValue(newExtraChunkKey(header.Number, chunk))
	})
}

func (a *Archive) encodeAccountChunk(header *ledger.Header, chunk int) ([]byte, error) {
	accounts, err := a.readChunk(header, chunk)
	buffer := make([]byte, 0, 5*len(accounts))
	for _, account := range accounts {
		buffer = appendAccount(buffer, account)
	}
	return buffer, err
}

func (a *Archive) encodeKeyChunk(header *ledger.Header, keyChunk int) (buffer []byte, _ error) {
	first := a.options.Accounts.CountAccounts() + uint32(keyChunk*keysPerChunk)
	end := min(first+keysPerChunk, header.AccountCount)
	err := a.scanRows(appendIndexPrefix(nil, tableCreatedKeys, first), appendIndexPrefix(nil, tableCreatedKeys, end), func(_, value []byte) (bool, error) {
		buffer = append(buffer, value...)
		return true, nil
	})
	return buffer, err
}

// readCertifiedManifest returns the manifest and the certificates of snapshot number, for which hasSnapshot must hold.
func (a *Archive) readCertifiedManifest(number uint64) (*ledger.Manifest, *imagefile.Descriptor, error) {
	row, rowErr := a.readSnapshotRow(number)
	nextRow, nextErr := a.readSnapshotRow(number + 1)
	if len(nextRow.certificate) == 0 && slices.Contains(a.view.Load().certifiedEnds, number) {
		nextRow.certificate, nextErr = a.readGuardedValue(newNumberKey(tableEndCertificates, number))
	}
	if err := errors.Join(rowErr, nextErr); err != nil {
		return nil, nil, err
	}
	manifest, err := ledger.DecodeManifest(a.options.Genesis, a.options.Accounts, row.manifest)
	return manifest, &imagefile.Descriptor{Manifest: row.manifest, Certificate: row.certificate, NextCertificate: nextRow.certificate}, err
}

// ProveBalance returns the account in snapshot number, with the evidence that a client verifies against the genesis.
func (a *Archive) ProveBalance(address payment.Address, number uint64) (*statement.BalanceProof, error) {
	return runGuarded(a.lifetime, a, func() (*statement.BalanceProof, error) { return a.buildBalanceProof(address, number) })
}

func (a *Archive) buildBalanceProof(address payment.Address, number uint64) (*statement.BalanceProof, error) {
	current := a.view.Load()
	if !current.hasSnapshot(number) {
		return nil, fmt.Errorf("%w: snapshot %d; %s", statement.ErrNotCovered, number, current.getCoverage())
	}
	if current.keys == nil {
		return nil, ErrLoading
	} else if !a.confirmations.isConfirmed(number) {
		return nil, ErrUncompared
	}
	manifest, descriptor, err := a.readCertifiedManifest(number)
	if err != nil {
		return nil, err
	}
	header := manifest.GetHeader()
	result := &statement.BalanceProof{CertifiedHeader: statement.CertifiedHeader{Header: header.Encode(), Certificate: descriptor.NextCertificate}}
	index, exists := current.keys.FindIndex(&address)
	if !exists || index >= header.AccountCount {
		return result, nil
	}
	accounts, err := a.readChunk(header, int(index/ledger.AccountsPerChunk))
	if err != nil {
		return nil, err
	}
	account := accounts[index%ledger.AccountsPerChunk]
	result.Account = payment.Account{Balance: account.Balance, NextSequence: account.NextSequence}
	if result.Proof, err = manifest.ProveAccount(index, accounts, current.keys); err != nil {
		return nil, err
	}
	return result, nil
}
