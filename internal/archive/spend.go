package archive

import (
	"cmp"
	"slices"
	"sort"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/statement"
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
	selected := selectByAccount(account)
	selected.matchesRow = func(row *paymentRow) bool { return row.fields.GetCoin() == coin }
	found, err := a.findFirst(current.keys, selected, newPosition(epoch, 0), newPosition(epoch, maxLeafIndex))
	return found.fields, epoch, !a.reportReadError(err) && found.isKnown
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

// FindPayableCoins returns the sequence numbers, from first to before end, that the payer of ranged has spent while its request was payable.
func (a *Archive) FindPayableCoins(ranged *payment.Payment) (first, end uint64, isKnown bool) {
	bounds, err := runGuarded(a.lifetime, a, func() (bounds []uint64, err error) {
		current := a.view.Load()
		if current.keys == nil {
			return nil, nil
		}
		account, exists := current.keys.FindIndex(&ranged.Payer)
		for _, number := range []uint64{ledger.GetFirstPayableEpoch(ranged.GetRequestKey()) - 1, ranged.LastEpoch} {
			isCovered := slices.ContainsFunc(current.getCoverage().Ranges, func(covered statement.Range) bool {
				return covered.FirstCheckpoint <= number && number <= covered.LastCheckpoint
			})
			var nextSequence uint64
			if !exists || !isCovered && number > 0 {
				return nil, nil
			} else if number > 0 {
				if nextSequence, err = a.readNextSequence(account, number); err != nil {
					return nil, err
				}
			}
			bounds = append(bounds, nextSequence)
		}
		return bounds, nil
	})
	if a.reportReadError(err) || bounds == nil {
		return 0, 0, false
	}
	return bounds[0], bounds[1], true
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
	selected, requestKey := selectByReference(account, ranged.Reference), ranged.GetRequestKey()
	selected.matchesRow = func(row *paymentRow) bool {
		fields := &row.fields
		return !fields.IsVoid() && fields.Payer == ranged.Payer && fields.GetRequestKey() == requestKey
	}
	return a.findFirst(keys, selected, newPosition(ledger.GetFirstPayableEpoch(requestKey), 0), newPosition(ranged.LastEpoch, maxLeafIndex))
}
