package archive

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/payment"
)

// FindSpend returns the payment or the void entry that spent coin in a covered checkpoint, and that checkpoint.
// It bisects the payer's sequence numbers in the snapshots, because the list of an account can hold any number of credits.
func (a *Archive) FindSpend(coin payment.Coin) (spend payment.Payment, epoch uint64, isKnown bool) {
	found, _ := runGuarded(a.lifetime, a, func() (found lookupResult, _ error) { // reportFault has logged any error.
		found.fields, found.number, found.isKnown = a.searchSpend(coin)
		return found, nil
	})
	return found.fields, found.number, found.isKnown && a.confirmations.isConfirmed(found.number)
}

func (a *Archive) searchSpend(coin payment.Coin) (spend payment.Payment, epoch uint64, isKnown bool) {
	current := a.view.Load()
	if current.keys == nil {
		return spend, 0, false
	}
	account, exists := current.keys.FindIndex(&coin.Payer)
	if !exists {
		return spend, 0, false
	}
	var err error
	isSpentIn := func(number uint64) bool {
		nextSequence, readErr := a.readNextSequence(account, number)
		err = cmp.Or(err, readErr)
		return nextSequence > coin.Sequence
	}
	for _, covered := range current.getCoverage().Ranges {
		if isSpentIn(covered.LastCheckpoint) {
			count := int(covered.LastCheckpoint - covered.FirstCheckpoint)
			epoch = covered.FirstCheckpoint + uint64(sort.Search(count, func(offset int) bool { return isSpentIn(covered.FirstCheckpoint + uint64(offset)) }))
			break
		}
	}
	if a.reportReadError(err) || epoch == 0 {
		return spend, 0, false
	}
	// The checkpoint lacks the row if the coin was spent in the gap before it.
	prefix := appendIndexPrefix(nil, tablePayments, account)
	err = a.scanRows(appendPosition(slices.Clone(prefix), epoch, 0), appendPosition(prefix, epoch+1, 0), func(_, value []byte) (bool, error) {
		row, err := decodePaymentRow(value)
		if isKnown = err == nil && row.roles&rolePayer != 0 && row.fields.Sequence == coin.Sequence; isKnown {
			spend, err = row.getFields(current.keys, account)
		}
		return !isKnown, err
	})
	return spend, epoch, !a.reportReadError(err) && isKnown
}

// readNextSequence returns 0 if snapshot number does not have the account yet.
func (a *Archive) readNextSequence(account uint32, number uint64) (uint64, error) {
	manifest, _, err := a.readCertifiedManifest(number)
	if err != nil || account >= manifest.GetHeader().AccountCount {
		return 0, err
	}
	accounts, err := a.readChunk(manifest.GetHeader(), int(account/ledger.AccountsPerChunk))
	if err != nil {
		return 0, err
	}
	return accounts[account%ledger.AccountsPerChunk].NextSequence, nil
}

// FindRequestPayment returns the payment by which the payer of ranged has paid its request in a covered checkpoint, and that checkpoint.
func (a *Archive) FindRequestPayment(ranged *payment.Payment) (paid payment.Payment, epoch uint64, isKnown bool) {
	found, err := runGuarded(a.lifetime, a, func() (lookupResult, error) { return a.searchRequestPayment(ranged) })
	return found.fields, found.number, !a.reportReadError(err) && found.isKnown && a.confirmations.isConfirmed(found.number)
}

// searchRequestPayment scans the payer's rows with the reference of ranged, in the epochs in which its request is payable.
func (a *Archive) searchRequestPayment(ranged *payment.Payment) (found lookupResult, err error) {
	keys := a.view.Load().keys
	if keys == nil {
		return found, nil
	}
	account, exists := keys.FindIndex(&ranged.Payer)
	if !exists {
		return found, nil
	}
	prefix, requestKey := append(appendIndexPrefix(nil, tableReferences, account), ranged.Reference[:]...), ranged.GetRequestKey()
	start, end := appendPosition(nil, ledger.GetFirstPayableEpoch(requestKey), 0), appendPosition(nil, ranged.LastEpoch, math.MaxUint32)
	err = a.scanRows(slices.Concat(prefix, start), slices.Concat(prefix, end), func(key, _ []byte) (bool, error) {
		position := key[len(prefix):]
		value, err := a.readValue(slices.Concat([]byte{tableLeaves}, position))
		if err != nil {
			return false, err
		}
		fields, err := decodeLeaf(keys, value)
		if err == nil && fields.Payer == ranged.Payer && fields.GetRequestKey() == requestKey {
			found = lookupResult{fields: fields, number: binary.BigEndian.Uint64(position), isKnown: true}
		}
		return !found.isKnown, err
	})
	return found, err
}
