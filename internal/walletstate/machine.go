// Package walletstate is the state machine of a wallet: it takes events and returns actions. It does no I/O
// and reads no clock. Only the caller's requests and verified evidence sign, cancel or skip anything. A gateway's
// claim can make it wait, decline a purchase, ask for evidence or stop asking. See journal/wallet-state-machine.md.
package walletstate

import (
	"iter"
	"slices"
	"time"

	"voltra.dev/voltra/payment"
)

// Config holds the constants of one Machine.
type Config struct {
	Network payment.NetworkID
	Key     payment.Signer
	// Retention is how long after a skipped coin an exact payment needs the caller's confirmation.
	Retention time.Duration
	// KeepSigned forbids the cancellation and the replacement of a payment that a shop holds.
	KeepSigned bool
	// TrustsGateways accepts a recorded outcome without Record.IsVerified.
	TrustsGateways bool
}

// entry is a record with the volatile state of its tasks.
type entry struct {
	Record
	taskCount, callTaskCount int // All running tasks, and those of calls.
	// awaitedUntil is the time until which calls wait for its latest background task.
	awaitedUntil time.Time
	isForgotten  bool // Its latest task ended with the claim that no gateway knows the outcome any more.
	isDisplaced  bool // It is refused, and its void is refused too.
}

func (e *entry) hasTask() bool { return e.taskCount > 0 }

// Machine is the state of one open wallet. It is not safe for concurrent use.
type Machine struct {
	config                   Config
	counters, storedCounters Counters
	// unresolved holds the entries for which isUnresolved is true, ordered by getMinSequence and then by age.
	unresolved []*entry
	// Among those, unattended holds the entries without a task of a call, and exactCount counts the exact payments.
	// They save the scans of unresolved while all payments are in flight.
	unattended map[*entry]struct{}
	exactCount int
	// sales holds the latest payment of each request with a reference, until DropSettled removes it.
	sales map[SaleKey]*entry
	// refusedFillerExpiry is the latest expiry of a refused filler. Another one with that expiry would be refused too.
	refusedFillerExpiry uint64
	// lostSpentCount is Counters.SpentCount before a restore of the network has lowered it.
	lostSpentCount uint64
	hasWriteFailed bool

	account    accountQueries
	pipeline   pipeline
	calls      map[CallID]call
	tasks      map[TaskID]runningTask
	searches   map[TaskID]*purchase
	lastTaskID TaskID

	now     time.Time // of the current step
	actions Actions   // of the current step
}

// New returns the Machine of a wallet file.
func New(config Config, content Content) *Machine {
	if !config.TrustsGateways {
		content.withdrawTrust()
	}
	m := &Machine{
		config: config, counters: content.Counters, storedCounters: content.Counters,
		unattended: map[*entry]struct{}{}, sales: map[SaleKey]*entry{}, calls: map[CallID]call{}, tasks: map[TaskID]runningTask{},
		searches: map[TaskID]*purchase{}, pipeline: pipeline{inFlight: map[*entry]struct{}{}, waitingCalls: map[CallID]struct{}{}},
	}
	entries := map[payment.Signature]*entry{}
	for _, record := range content.Records {
		record.IsSuperseded = record.IsSuperseded || m.hasReplacedSigner(&record) && !record.isHandedOver()
		if entries[record.Signed.Signature] == nil {
			entries[record.Signed.Signature] = m.addEntry(&record)
		}
		m.setRecord(entries[record.Signed.Signature], record)
	}
	return m
}

// hasReplacedSigner reports whether a payment is pending with the signature of an earlier key. It can only block the later ones, so the wallet cancels it.
func (m *Machine) hasReplacedSigner(record *Record) bool {
	publicKey := m.config.Key.GetPublicKey()
	return record.State == StatePending && publicKey != m.config.Key.GetAddress() && record.Signed.GetSigner() != publicKey
}

// Step applies an event at the device's time now.
func (m *Machine) Step(now time.Time, event Event) Actions {
	m.now, m.actions = now, Actions{}
	event.applyTo(m)
	if m.counters != m.storedCounters {
		m.addWrite(Record{})
	}
	return m.actions
}

func (WriteFailed) applyTo(m *Machine) { m.hasWriteFailed = true }

func (m *Machine) addWrite(record Record) {
	if m.config.TrustsGateways {
		m.counters.recordTrust(m.storedCounters)
	}
	m.actions.Writes, m.storedCounters = append(m.actions.Writes, Write{m.counters, record}), m.counters
}

// addEntry makes the payment of record the latest one of its request. setRecord must follow.
func (m *Machine) addEntry(record *Record) *entry {
	added := &entry{Record: Record{Signed: record.Signed}}
	if key := record.GetSaleKey(); key.HasReference() {
		m.sales[key] = added
	}
	return added
}

func (m *Machine) storeRecord(changed *entry, record Record) {
	m.setRecord(changed, record)
	m.addWrite(record)
}

// storeFlag sets a field of changed on which isUnresolved does not depend.
func (m *Machine) storeFlag(changed *entry, flag *bool, value bool) {
	if *flag != value {
		*flag = value
		m.addWrite(changed.Record)
	}
}

func (m *Machine) setRecord(changed *entry, record Record) {
	wasUnresolved := changed.isUnresolved()
	changed.Record = record
	m.updateUnattended(changed)
	if wasUnresolved == record.isUnresolved() {
		return
	}
	previousCount := len(m.unresolved)
	if wasUnresolved {
		index := slices.Index(m.unresolved, changed)
		m.unresolved = slices.Delete(m.unresolved, index, index+1)
	} else {
		m.unresolved = slices.Insert(m.unresolved, m.countUnresolvedUpTo(record.getMinSequence()), changed)
	}
	if !record.Signed.IsRanged() {
		m.exactCount += len(m.unresolved) - previousCount
	}
}

func (m *Machine) updateUnattended(changed *entry) {
	if changed.isUnresolved() && changed.callTaskCount == 0 {
		m.unattended[changed] = struct{}{}
	} else {
		delete(m.unattended, changed)
	}
}

// ListPending returns the payments without an outcome, by sequence number.
func (m *Machine) ListPending() (records []Record) {
	for _, pending := range m.listPendingEntries() {
		records = append(records, pending.Record)
	}
	return records
}

func (m *Machine) listPendingEntries() []*entry {
	return slices.DeleteFunc(slices.Clone(m.unresolved), func(candidate *entry) bool { return candidate.State != StatePending })
}

// FindSale returns the latest payment of a request, unless DropSettled has removed it.
func (m *Machine) FindSale(key SaleKey) (record Record, isFound bool) {
	if sale := m.sales[key]; sale != nil {
		return sale.Record, true
	}
	return Record{}, false
}

// IterateSales yields each record that FindSale can return, in any order.
func (m *Machine) IterateSales() iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for _, sale := range m.sales {
			if !yield(sale.Record) {
				return
			}
		}
	}
}

// SplitSettled returns the resolved sales, and the shortest file that holds the rest of the durable state.
func (m *Machine) SplitSettled() (content Content, settled []Record) {
	content.Counters = m.counters
	var replacements []Record // The latest payment of a request must be its last one in the file.
	for _, open := range m.unresolved {
		if sale := m.sales[open.GetSaleKey()]; sale == open {
			replacements = append(replacements, open.Record)
		} else if content.Records = append(content.Records, open.Record); sale != nil {
			replacements = append(replacements, sale.Record)
		}
	}
	content.Records = append(content.Records, replacements...)
	for _, sale := range m.sales {
		if !sale.isUnresolved() {
			settled = append(settled, sale.Record)
		}
	}
	return content, settled
}

// DropSettled frees the resolved sales, which the host has stored for StartPurchase.Indexed.
func (m *Machine) DropSettled() {
	retained := map[SaleKey]*entry{}
	retainSale := func(key SaleKey) {
		if sale := m.sales[key]; sale != nil {
			retained[key] = sale
		}
	}
	for _, open := range m.unresolved {
		retainSale(open.GetSaleKey())
	}
	for _, running := range m.calls {
		if current, isPurchase := running.(*purchase); isPurchase {
			retainSale(GetSaleKey(current.Request))
		}
	}
	m.sales = retained
}
