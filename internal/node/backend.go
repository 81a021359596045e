package node

import (
	"time"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/gateway"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/payment"
)

const submissionQueueLength = 8192

// IsReady implements api.Backend.
func (n *node) IsReady() bool {
	return !n.suspends.hasUnhandledSuspend() && n.health.isReady(time.Now())
}

// GetStatus implements api.Backend.
func (n *node) GetStatus() api.Status { return n.health.getStatus(time.Now()) }

// Submit implements api.Backend.
func (n *node) Submit(submission gateway.Submission) bool {
	return offerValue(n.submissions, submission)
}

// QueryAccount implements api.Backend.
func (n *node) QueryAccount(query api.AccountQuery) bool { return offerValue(n.queries, query) }

// FindPayment implements api.Backend.
func (n *node) FindPayment(id payment.ID) (epoch uint64, isKnown bool) {
	n.searchHistory(func(source history) bool {
		epoch, isKnown = source.FindPayment(id)
		return isKnown
	})
	return epoch, isKnown
}

// ReadSpend implements api.Backend.
func (n *node) ReadSpend(coin payment.Coin) (spend payment.Payment, epoch uint64, isKnown bool) {
	n.readStore(func(store *storage.Store) {
		if id, number, isSpent := store.FindSpend(coin); isSpent {
			spend, isKnown = n.readAppliedPayment(store, id, number)
			epoch = number
		}
	})
	return spend, epoch, isKnown
}

// ReadPayment implements api.Backend.
func (n *node) ReadPayment(id payment.ID) (fields payment.Payment, isKnown bool) {
	n.readStore(func(store *storage.Store) {
		if number, isApplied := store.FindPayment(id); isApplied {
			fields, isKnown = n.readAppliedPayment(store, id, number)
		}
	})
	return fields, isKnown
}

func (n *node) readAppliedPayment(store *storage.Store, id payment.ID, number uint64) (fields payment.Payment, isKnown bool) {
	applied, _ := store.ReadApplied(number, n.storeKeys)
	for _, candidate := range applied {
		if candidate.ID == id {
			return candidate.Payment, true
		}
	}
	return fields, false
}

// FindLeafSequence implements api.Backend.
func (n *node) FindLeafSequence(id payment.ID) (sequence *uint64) {
	n.searchHistory(func(source history) bool {
		sequence = source.FindLeafSequence(id)
		_, isKnown := source.FindPayment(id)
		return isKnown
	})
	return sequence
}

// GetPaymentPath implements api.Backend.
func (n *node) GetPaymentPath(id payment.ID) (epoch uint64, index int, path [][32]byte, isKnown bool) {
	n.searchHistory(func(source history) bool {
		epoch, index, path, isKnown = source.GetPaymentPath(id)
		return isKnown
	})
	return epoch, index, path, isKnown
}

// GetCertifiedHeader implements api.Backend.
func (n *node) GetCertifiedHeader(number uint64) (header *ledger.Header, certificate []byte, isKnown bool) {
	n.searchHistory(func(source history) bool {
		header, certificate, isKnown = source.GetCertifiedHeader(number)
		return isKnown
	})
	return header, certificate, isKnown
}

// GetLatestCertifiedNumber implements api.Backend.
func (n *node) GetLatestCertifiedNumber() (number uint64, isKnown bool) {
	n.readStore(func(store *storage.Store) { number, isKnown = store.GetLatestCertifiedNumber() })
	return number, isKnown
}

// ProveAccount implements api.Backend.
func (n *node) ProveAccount(address payment.Address, number uint64) (header *ledger.Header, proof []byte, appliedNumber uint64) {
	n.readStore(func(*storage.Store) {
		if state := n.storeKeys; state != nil {
			header, proof = state.ProveAccount(&address, number)
			appliedNumber = state.GetHeader().Number
		}
	})
	return header, proof, appliedNumber
}

// history is the record of applied checkpoints that the store keeps for its retention, and an archive for ever.
type history interface {
	FindLeafSequence(id payment.ID) *uint64
	FindPayment(id payment.ID) (epoch uint64, isKnown bool)
	GetPaymentPath(id payment.ID) (epoch uint64, index int, path [][32]byte, isKnown bool)
	GetCertifiedHeader(number uint64) (header *ledger.Header, certificate []byte, isKnown bool)
}

// searchHistory calls find with the store, and then with the archive, whose disk must not delay the closing of the store.
func (n *node) searchHistory(find func(history) (isKnown bool)) {
	isMissing := false
	n.readStore(func(store *storage.Store) { isMissing = !find(store) })
	if isMissing && n.archive != nil { // n.archive is set before the first store.
		find(n.archive)
	}
}

// readStore calls read with the store, unless that is closed.
func (n *node) readStore(read func(*storage.Store)) {
	n.storeMutex.RLock()
	defer n.storeMutex.RUnlock()
	if n.store != nil {
		read(n.store)
	}
}

// setStore returns once nothing reads the previous store.
func (n *node) setStore(store *storage.Store, keys *ledger.State) {
	n.storeMutex.Lock()
	defer n.storeMutex.Unlock()
	n.store, n.storeKeys = store, keys
}

// offerValue sends value if channel has capacity, and reports whether it did.
func offerValue[T any](channel chan<- T, value T) bool {
	select {
	case channel <- value:
		return true
	default:
		return false
	}
}
