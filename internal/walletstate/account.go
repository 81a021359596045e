package walletstate

// An account read has no proof, so it only tells whether to ask for a certified account.

import "time"

const (
	// QueryTimeout limits a task that only asks for existing evidence or claims.
	QueryTimeout = 2 * time.Second
	// certificationTimeout covers the checkpoints between a final payment and the certificate of its account.
	certificationTimeout = 4 * QueryTimeout
)

// accountQueries is volatile.
type accountQueries struct {
	isReading, isProving bool
	latestRead           AccountReadEnded
	// hasCheckedLowRead means that latestRead has had its proof for being below SpentCount. Any number of purchases can share that read.
	hasCheckedLowRead bool
	// currentProof is the latest one with IsCurrent.
	currentProof AccountProofEnded
	// comparisonDueTime is when latestRead is too old for StartComparison.
	comparisonDueTime time.Time
	// readDueTime is when the sequence number is too old for an exact payment from Send.
	readDueTime time.Time
	// currentProofCount counts the proofs with AccountProofEnded.IsCurrent.
	currentProofCount int
	// headerNumber is AccountProofEnded.HeaderNumber of the latest proof task.
	headerNumber uint64
}

func (m *Machine) startAccountRead() {
	if !m.account.isReading {
		m.account.isReading = true
		m.actions.Tasks = append(m.actions.Tasks, Task{Kind: TaskReadAccount, Timeout: QueryTimeout})
	}
}

func (e AccountReadEnded) applyTo(m *Machine) {
	m.account.hasCheckedLowRead = false
	m.account.isReading, m.account.latestRead = false, e
	if e.IsConnected && !e.IsUnfunded && !e.IsWrongNetwork {
		m.account.readDueTime = m.now.Add(DefaultLifetime)
	}
}

func (m *Machine) startAccountProof(minSequence uint64, timeout time.Duration) {
	m.startProofTask(Task{Timeout: timeout, MinSequence: minSequence})
}

func (m *Machine) startProofTask(task Task) {
	if !m.account.isProving {
		m.account.isProving, task.Kind = true, TaskProveAccount
		task.ExpectedCheckpoint = max(m.counters.ProvenCheckpoint, m.counters.HighestEpoch, maxEpochLag) - maxEpochLag
		m.actions.Tasks = append(m.actions.Tasks, task)
	}
}

// ComputeRefutingCheckpoint returns the lowest checkpoint that reaches expectedCheckpoint, or shows that a proof of currentCheckpoint is a replay.
// A gateway can have raised expectedCheckpoint beyond the chain, by the epoch of an outcome.
func ComputeRefutingCheckpoint(currentCheckpoint, expectedCheckpoint uint64) uint64 {
	return min(expectedCheckpoint, currentCheckpoint+maxEpochLag)
}

// proveClosed asks for the evidence that isClosed needs.
func (m *Machine) proveClosed(open *entry, timeout time.Duration) {
	switch {
	case m.isClosed(open):
	case open.Signed.IsRanged():
		m.startAccountProof(0, timeout)
	default:
		m.startAccountProof(open.Signed.Sequence+1, timeout)
	}
}

func (m *Machine) isEmpty() bool { return m.counters == Counters{} && len(m.unresolved) == 0 }

// proveDoubtfulSequence asks for a certified account if a gateway or an uncounted spend contradicts the lower bound,
// or if the read does not support it. An empty file needs the support of two gateways.
func (p *purchase) proveDoubtfulSequence(m *Machine) {
	read := m.account.latestRead
	sequence, _ := m.findFreeSequence()
	if p.passesClaimedSpend(m) {
		sequence = m.counters.SpentCount
	}
	if read.NextSequence <= sequence && !m.counters.mayBeTooLow() && (read.IsAgreed || read.HasClaim && !m.isEmpty()) {
		if read.IsAgreed && read.NextSequence < m.counters.SpentCount && !m.account.hasCheckedLowRead { // The gateways lag, or the network has lost spends.
			m.account.hasCheckedLowRead = true
			m.startAccountProof(0, QueryTimeout)
		}
		return
	}
	if read.IsAgreed {
		m.startAccountProof(read.NextSequence, certificationTimeout)
	} else {
		m.startAccountProof(read.NextSequence, QueryTimeout)
	}
}

func (e AccountProofEnded) applyTo(m *Machine) {
	c := &m.counters
	m.account.isProving, m.account.headerNumber = false, e.HeaderNumber
	if !m.config.TrustsGateways {
		c.dropLostEpochs(&e)
		c.ProvenAtMillis = max(c.ProvenAtMillis, e.TimeMillis)
	}
	c.raiseSpentCount(e.NextSequence)
	c.ProvenCheckpoint = max(c.ProvenCheckpoint, e.Checkpoint)
	if e.IsCurrent {
		m.account.currentProof = e
		m.account.currentProofCount++
		m.markPremature(e.Checkpoint)
	}
	if m.discardForgotten(); e.Checkpoint > 0 && c.AssumedCount > 0 {
		c.AssumedCount = 0
		m.fillGaps()
	}
	if c.precedeCheckpoint(e.Checkpoint) {
		m.dropLostSpends(&e)
		c.ExplainedCount = min(c.ExplainedCount, c.SpentCount)
	}
	m.recordSkippedCoins()
	m.dateSkippedCoins(&e)
}
