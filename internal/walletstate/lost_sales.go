package walletstate

// A restore of the network can lose a payment that this file has verified as paid. Only a certified account or a verified refusal marks a record as lost.
// A purchase then treats it as pending, so it signs another payment only after the verified refusal of that one.

import (
	"bytes"
	"iter"
	"slices"
	"time"
)

// precedeCheckpoint reports whether an account of checkpoint reflects every resolved payment.
func (c *Counters) precedeCheckpoint(checkpoint uint64) bool {
	return checkpoint > 0 && checkpoint >= max(c.HighestEpoch, c.ProvenCheckpoint)
}

// listLostSales returns the records that an account with nextSequence lacks, ordered by their signatures.
// A ranged payment does not show its coin, so it counts if it is as recent as a lost payment or as highestEpoch.
func listLostSales(nextSequence, highestEpoch uint64, sources ...iter.Seq[Record]) (lost []Record) {
	hasUnspentCoin := func(record *Record) bool {
		return record.IsVerified && record.State == StateFinal && record.getMinSequence() >= nextSequence
	}
	firstEpoch := highestEpoch
	for _, records := range sources {
		for record := range records {
			if hasUnspentCoin(&record) {
				firstEpoch = min(firstEpoch, record.Epoch)
			}
		}
	}
	for _, records := range sources {
		for record := range records {
			if hasUnspentCoin(&record) || record.IsVerifiedAsPaid() && record.Signed.IsRanged() && record.Epoch >= firstEpoch {
				lost = append(lost, record)
			}
		}
	}
	slices.SortFunc(lost, func(a, b Record) int { return bytes.Compare(a.Signed.Signature[:], b.Signed.Signature[:]) })
	return lost
}

// LoadLostSales precedes the Step of proof. If that shows lost spends, it takes back the affected ones of the records that DropSettled has removed.
func (m *Machine) LoadLostSales(proof *AccountProofEnded, indexed iter.Seq[Record]) {
	counters := m.counters
	counters.dropLostEpochs(proof)
	if !counters.precedeCheckpoint(proof.Checkpoint) || !m.lacksSpends(proof) {
		return
	}
	for _, record := range listLostSales(proof.NextSequence, counters.HighestEpoch, m.IterateSales(), indexed) {
		if m.sales[record.GetSaleKey()] == nil {
			m.setRecord(m.addEntry(&record), record)
		}
	}
}

func (m *Machine) markLostSales(nextSequence uint64) {
	for _, record := range listLostSales(nextSequence, m.counters.HighestEpoch, m.IterateSales()) {
		m.markLostSale(m.sales[record.GetSaleKey()])
	}
}

func (m *Machine) markLostSale(sale *entry) {
	record := sale.Record
	record.State, record.IsVerified, record.Epoch = StateDeclined, false, max(record.Epoch, 1)
	m.storeRecord(sale, record)
}

// MayHaveRespentCoins reports whether another file can have spent the coin of a lost payment, and the latest account read has found a connection.
func (m *Machine) MayHaveRespentCoins() bool {
	return m.counters.SkippedAtMillis > 0 && m.account.latestRead.IsConnected
}

// applyTo also counts a coin as skipped: the account can have the expected sequence number, because another file has spent the lost coins.
func (e SaleRefuted) applyTo(m *Machine) {
	if m.sales[e.Record.GetSaleKey()] == nil {
		m.setRecord(m.addEntry(&e.Record), e.Record)
	}
	if sale := m.sales[e.Record.GetSaleKey()]; sale.Record == e.Record {
		if !m.hasLowerRead() { // Otherwise dropLostSpends counts them.
			m.counters.SkippedAtMillis = undatedMillis
		}
		m.markLostSale(sale)
	}
}

// reopenLostSale supersedes the payment, as dropLostSpends does with a pending one: another file can have paid its request since.
func (m *Machine) reopenLostSale(sale *entry) {
	record := sale.Record
	record.State, record.IsSuperseded, record.Epoch, record.PaidAtMillis = StatePending, true, 0, 0
	m.storeRecord(sale, record)
}

// comparison reads the account, and asks for proofs while the read contradicts record. Without a connection, the record stands.
type comparison struct {
	record Record
	stage  stage
	// initialProofCount is accountQueries.currentProofCount at the start of the call.
	initialProofCount int
}

func (e StartComparison) applyTo(m *Machine) {
	current := &comparison{record: e.Record, initialProofCount: m.account.currentProofCount}
	if m.config.TrustsGateways || m.now.Before(m.account.comparisonDueTime) && !current.isDoubtful(m) {
		m.actions.Reply = Reply{IsDone: true}
		return
	}
	m.startCall(e.Call, current)
}

func (m *Machine) hasLowerRead() bool {
	return m.account.latestRead.HasClaim && m.account.latestRead.NextSequence < m.counters.SpentCount
}

// isAbsent reports whether an account with nextSequence lacks the payment, or its chain the epoch.
func (c *comparison) isAbsent(m *Machine, nextSequence uint64) bool {
	proof := &m.account.currentProof
	return nextSequence <= c.record.getMinSequence() || proof.IsCurrent && c.record.Epoch > proof.Checkpoint+maxEpochLag
}

func (c *comparison) isDoubtful(m *Machine) bool {
	return m.hasLowerRead() && c.isAbsent(m, m.account.latestRead.NextSequence)
}

func (c *comparison) advance(m *Machine, isInterrupted bool) Reply {
	account := &m.account
	isContradicted := c.isDoubtful(m) && account.currentProofCount > c.initialProofCount && c.isAbsent(m, account.currentProof.NextSequence)
	switch {
	case isInterrupted && isContradicted:
		return Reply{IsDone: true, Failure: FailureContradicted, Record: c.record}
	case isInterrupted:
		return Reply{IsDone: true}
	case c.stage == stageRead && account.isReading, c.stage == stageProof && account.isProving:
	case c.stage == stageStart, c.stage == stageProof && isContradicted:
		c.stage = stageRead
		m.startAccountRead()
	case c.stage == stageRead && m.hasLowerRead():
		task := Task{Timeout: QueryTimeout}
		if c.stage = stageProof; isContradicted {
			task.MinCheckpoint = account.currentProof.Checkpoint + 1
		}
		m.startProofTask(task)
	default:
		if account.comparisonDueTime = m.now.Add(certificationTimeout); account.latestRead.NextSequence != m.counters.SpentCount {
			account.readDueTime = time.Time{} // Only its own read makes a purchase ask for a proof.
		}
		return Reply{IsDone: true}
	}
	return m.awaitTask()
}
