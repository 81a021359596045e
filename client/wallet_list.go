package client

import (
	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

// HasPayment reports whether this file holds a payment that is not refused for any of requests.
func (w *Wallet) HasPayment(requests ...payment.Request) (bool, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.hasPayment(requests...)
}

// hasPayment requires the mutex.
func (w *Wallet) hasPayment(requests ...payment.Request) (bool, error) {
	if w.lifetime.Err() != nil {
		return false, ErrWalletClosed
	}
	for _, request := range requests {
		if record, isFound, err := w.findSale(request); err != nil || isFound && record.State != walletstate.StateRefused {
			return err == nil, err
		}
	}
	return false, nil
}

// FindSimilarPayments shows which of requests can be earlier ones whose references have changed. For the index of each request that
// this file lacks or has refused, it returns any payment with that payee and amount that is not refused, and whose reference none of requests has.
func (w *Wallet) FindSimilarPayments(requests []payment.Request) (map[int]*payment.Signed, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isListed := make(map[walletstate.SaleKey]bool, len(requests))
	for _, request := range requests {
		isListed[walletstate.GetSaleKey(request)] = true
	}
	isSimilar := func(record *walletstate.Record) bool {
		return record.State != walletstate.StateRefused && !record.IsFiller && !isListed[record.GetSaleKey()]
	}
	earlier, similar := map[walletstate.SaleKey]*payment.Signed{}, map[int]*payment.Signed{} // The keys of earlier have no reference.
	for record := range w.machine.IterateSales() {
		if key := record.GetSaleKey(); isSimilar(&record) {
			earlier[walletstate.SaleKey{Payee: key.Payee, Amount: key.Amount}] = &record.Signed
		}
	}
	for index, request := range requests {
		isKnown, err := w.hasPayment(request)
		if isKnown {
			continue
		}
		key := walletstate.SaleKey{Payee: request.Payee, Amount: request.Amount}
		if _, isSearched := earlier[key]; !isSearched && err == nil {
			earlier[key], err = w.log.FindPayment(key.Payee, key.Amount, isSimilar)
		}
		if err != nil {
			return nil, err
		} else if earlier[key] != nil {
			similar[index] = earlier[key]
		}
	}
	return similar, nil
}
