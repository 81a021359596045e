package fastpath

import (
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/edverify"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
)

// A signature costs less the more are verified together. So a job verifies all batches that are queued when it
// starts as one group, and never waits for more. A verdict does not depend on the group.
//
// If a group fails, each of its batches is verified again. That marks a source as faulty,
// whose later batches are verified singly, so the repetitions do not grow with the time that it stays faulty.

// maxGroupPayments bounds the time that the first batch of a backlog waits for the others.
const maxGroupPayments = 4000

// batchCheck is a batch that waits for its verification.
type batchCheck struct {
	// key determines the verdict.
	key    protocol.Hash
	rules  lane.Rules
	sealed *lane.Sealed
	// signed is the batcher's signature.
	signed protocol.SignedDigest
	// isSuspect means that the source of the batch is known to be faulty.
	isSuspect bool
	queuedAt  time.Time
	// handleVerdict runs on the event loop. It runs twice if the batch is adopted while a job verifies it.
	handleVerdict func(batchVerdict)
}

type batchVerdict struct {
	isSigned bool
	// isForged means that the batch is signed and decodes, and that a signature of its payments is invalid.
	isForged bool
	// batch is nil if the batch is invalid.
	batch *lane.Batch
}

// CountPayments tells a protocol.Cache that charges for processor time how many signatures the verdict covers.
func (v batchVerdict) CountPayments() int {
	if v.batch == nil {
		return 0
	}
	return len(v.batch.Payments)
}

// checkQueue passes batches from the event loop to the jobs. Its length is at most that of all liveLane.verifying and liveLane.received.
type checkQueue struct {
	mutex  sync.Mutex
	checks []*batchCheck
	// hasWaitingJob means that a job has yet to call takeGroup.
	hasWaitingJob bool
}

// startJob starts a job if a check would otherwise wait for none.
func (q *checkQueue) startJob(config *Config) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.checks) > 0 && !q.hasWaitingJob {
		q.hasWaitingJob = true
		config.Actions.StartJob(protocol.JobVoting, func() protocol.Completion { return q.verifyNextGroup(config) })
	}
}

// addCheck must be followed by startJob.
func (q *checkQueue) addCheck(check *batchCheck) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.checks = append(q.checks, check)
}

// removeCheck has no effect once a job has taken check.
func (q *checkQueue) removeCheck(check *batchCheck) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.checks = slices.DeleteFunc(q.checks, func(queued *batchCheck) bool { return queued == check })
}

// takeGroup removes the oldest check and, unless that is suspect, the later ones that fit and are not suspect.
func (q *checkQueue) takeGroup() (group []*batchCheck) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.hasWaitingJob = false
	paymentCount := 0
	q.checks = slices.DeleteFunc(q.checks, func(check *batchCheck) bool {
		if !check.isSuspect {
			paymentCount += check.sealed.PaymentCount
		}
		if len(group) > 0 && (group[0].isSuspect || check.isSuspect || paymentCount > maxGroupPayments) {
			return false
		}
		group = append(group, check)
		return true
	})
	return group
}

// verifyNextGroup is a protocol.Job. It returns nil if adoptions have emptied the queue.
func (q *checkQueue) verifyNextGroup(config *Config) protocol.Completion {
	group := q.takeGroup()
	if len(group) == 0 {
		return nil
	}
	getVerdicts := sync.OnceValue(func() []batchVerdict { return computeVerdicts(config, group) })
	verdicts := make([]batchVerdict, len(group))
	for index := range group {
		verdicts[index] = protocol.Memoize(config.Cache, "batch",
			func() protocol.Hash { return group[index].key }, func() batchVerdict { return getVerdicts()[index] })
	}
	return func(time.Time) {
		for index, verdict := range verdicts {
			group[index].handleVerdict(verdict)
		}
		q.startJob(config)
	}
}

// itemKeyring is a protocol.Keyring with Ed25519 signatures, which can share a verification with the payers'.
type itemKeyring interface {
	GetSignatureItem(protocol.SignedDigest) edverify.Item
}

var signatureGroupPool = sync.Pool{New: func() any { return new(edverify.Group) }}

// computeVerdicts checks each batch and its batcher's signature.
func computeVerdicts(config *Config, group []*batchCheck) []batchVerdict {
	signatures := signatureGroupPool.Get().(*edverify.Group)
	defer signatureGroupPool.Put(signatures)
	signatures.Reset()
	keyring, hasItems := protocol.GetCurrentKeyring(config.Keyring).(itemKeyring)
	verdicts, decodedCount := make([]batchVerdict, len(group)), 0
	for index, check := range group {
		if isForged := !hasItems && !config.Keyring.Verify(check.signed); isForged {
			verdicts[index] = batchVerdict{}
		} else if batch, err := check.rules.DecodeBatch(check.sealed, config.Ledger); err != nil {
			verdicts[index] = batchVerdict{isSigned: config.Keyring.Verify(check.signed)}
		} else {
			verdicts[index], decodedCount = batchVerdict{isSigned: true, batch: batch}, decodedCount+1
			if batch.CollectSignatures(signatures); hasItems {
				signatures.AddSignatures(keyring.GetSignatureItem(check.signed))
			}
		}
	}
	if signatures.Verify() {
		return verdicts
	}
	for index, verdict := range verdicts {
		if verdict.batch == nil {
			continue
		}
		if isSigned := config.Keyring.Verify(group[index].signed); !isSigned || decodedCount == 1 || !verdict.batch.VerifySignatures() {
			verdicts[index] = batchVerdict{isSigned: isSigned, isForged: isSigned}
		}
	}
	return verdicts
}
