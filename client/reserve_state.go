package client

// The content of a ReserveFile, and the rules by which only one file signs for a reserve. docs/formats/reserve.md#reserve-file has the argument.

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"voltra.dev/voltra/internal/statefile"
	"voltra.dev/voltra/payment"
)

const (
	reserveFileFormat = "voltra/reserve-file/2"
	// firstReserveFileFormat has no checksum, and records no lock before its outcome.
	firstReserveFileFormat = "voltra/reserve-file/1"
	// claimLifetime is how long the first lock of a file excludes other files. It bounds the wait after a contested claim.
	claimLifetime           = 2 * time.Minute
	maxEarlierDeadlineCount = 32
)

type reserveState struct {
	Format  string            `json:"format"`
	Network payment.NetworkID `json:"network_id"`
	Reserve payment.Reserve   `json:"reserve"`
	// Seal is that of the file to which this state was written.
	Seal statefile.Seal `json:"seal,omitempty"`
	// Balance is that of Checkpoint.
	Checkpoint payment.Checkpoint `json:"checkpoint"`
	Balance    uint64             `json:"balance,string"`
	// GraceEndsAt is 0, or the end of a payment.CaptureGrace that Checkpoint or a later one has.
	GraceEndsAt uint64 `json:"grace_ends_at,omitempty"`
	// Deadline is that of the latest lock of this file, which signs only vouchers that expire by then. It is 0 while another file can sign.
	Deadline    uint64               `json:"deadline"`
	Endorsement *payment.Endorsement `json:"endorsement,omitempty"`
	// EarlierDeadlines holds those of the previous locks of this file, to one of which a restore of the network can return.
	EarlierDeadlines []uint64 `json:"earlier_deadlines,omitempty"`
	// EarlierEndorsements holds those of Vouchers with other expiries.
	EarlierEndorsements []payment.Endorsement `json:"earlier_endorsements,omitempty"`
	// Deposit and Lock are recorded before they are sent, and until Checkpoint reflects their outcomes.
	Deposit *pendingDeposit `json:"deposit,omitempty"`
	Lock    *pendingLock    `json:"lock,omitempty"`
	// Vouchers holds all that have not expired by Checkpoint.
	Vouchers  []voucherRecord  `json:"vouchers"`
	Registers []registerRecord `json:"registers"`
	// isReadOnly marks a copy with a lock. It is not written, so that ReserveFile.ConfirmMove still finds that, until a checkpoint has passed readOnlyUntil.
	isReadOnly    bool
	readOnlyUntil uint64
}

type voucherRecord struct {
	Number    uint16            `json:"number"`
	Amount    uint64            `json:"amount,string"`
	ExpiresAt uint64            `json:"expires_at"`
	Reference payment.Reference `json:"reference"`
	// IsCaptured means that the voucher cannot lower the balance any more.
	IsCaptured bool `json:"captured,omitempty"`
}

// registerRecord counts the numbers of one register that are signed with its latest expiry.
type registerRecord struct {
	ExpiresAt uint64 `json:"expires_at"`
	UsedCount int    `json:"used_count"`
}

// pendingDeposit is a whole request, so the ledger settles it once, whichever wallet file repeats it.
type pendingDeposit struct {
	Amount    uint64            `json:"amount,string"`
	Reference payment.Reference `json:"reference"`
	ExpiresAt uint64            `json:"expires_at"`
	LastEpoch uint64            `json:"last_epoch"`
	// TargetBalance is the balance with the deposit. A proof of it replaces the outcome.
	TargetBalance uint64 `json:"target_balance,string"`
}

type pendingLock struct {
	Deadline  uint64            `json:"deadline"`
	Reference payment.Reference `json:"reference"`
	LastEpoch uint64            `json:"last_epoch"`
	// IsClaim means that no earlier lock of this file excludes other files until this one applies.
	IsClaim bool `json:"claim,omitempty"`
	// MaxSequence is the highest next sequence of the reserve that this lock and the proven captures of this file's vouchers explain.
	MaxSequence uint64 `json:"max_sequence,string"`
	// Balance precedes the lock, less those captures.
	Balance uint64 `json:"balance,string"`
	// CountsCaptures means that the next sequence before the lock had no capture that the file did not know.
	CountsCaptures bool `json:"counts_captures,omitempty"`
}

// reserveEvidence is a reserve in the ledger. The registers of vouchers are read before the account, so its balance holds
// their captures. The deadline is read after it, so it reflects each lock that the next sequence counts.
type reserveEvidence struct {
	registers map[int]uint64
	// hasOlderRegister means that account can hold a capture that registers lacks: one is of an earlier checkpoint, or has vouchers and no proof.
	hasOlderRegister bool
	account          Account
	deadline         uint64
	// grace is read last, and only if a deadline has passed.
	grace payment.CaptureGrace
}

// decodeReserveState migrates a file of the first format.
func decodeReserveState(content []byte) (*reserveState, error) {
	var stored reserveState
	hasChecksum, err := statefile.DecodeObject(content, &stored)
	switch {
	case errors.Is(err, statefile.ErrChecksum) || err == nil && stored.Format == reserveFileFormat && !hasChecksum:
		return nil, fmt.Errorf("%w; it signs nothing, so open a new reserve file after the deadline", statefile.ErrChecksum)
	case err != nil || stored.Format != reserveFileFormat && stored.Format != firstReserveFileFormat:
		return nil, fmt.Errorf("it is damaged, or is not a reserve file of the format %s", reserveFileFormat)
	}
	stored.Format = reserveFileFormat
	return &stored, nil
}

// sumUncaptured returns the number and the amount of the vouchers that can still lower Balance.
func (s *reserveState) sumUncaptured() (count, amount uint64) {
	for _, voucher := range s.Vouchers {
		if !voucher.IsCaptured {
			count, amount = count+1, amount+voucher.Amount
		}
	}
	return count, amount
}

func (s *reserveState) getStatus() ReserveStatus {
	_, uncaptured := s.sumUncaptured()
	return ReserveStatus{Reserve: s.Reserve, Address: s.Reserve.ComputeAddress(), Available: s.Balance - min(s.Balance, uncaptured), Deadline: time.Unix(int64(s.Deadline), 0).UTC()}
}

// computeDeposit returns what makes amount available. The uncaptured vouchers can exceed Balance after a release.
func (s *reserveState) computeDeposit(amount uint64) uint64 {
	if s.getStatus().Available >= amount {
		return 0
	}
	_, uncaptured := s.sumUncaptured()
	return amount + uncaptured - s.Balance
}

// hasPassed reports whether Checkpoint holds every capture of a voucher with that expiry.
func (s *reserveState) hasPassed(expiresAt uint64) bool {
	return s.Checkpoint.Cutoff.Add(-checkpointTimeMargin).Unix() > int64(max(expiresAt, s.GraceEndsAt))
}

// takeNumber returns an unused voucher number. It reuses a register only after its vouchers have expired (R25).
func (s *reserveState) takeNumber(expiresAt uint64) (uint16, error) {
	index := slices.IndexFunc(s.Registers, func(register registerRecord) bool {
		return register.ExpiresAt == expiresAt && register.UsedCount < payment.VouchersPerRegister || register.ExpiresAt < expiresAt && s.hasPassed(register.ExpiresAt)
	})
	if index < 0 && len(s.Registers) == payment.VoucherRegisterCount {
		return 0, fmt.Errorf("%w: all %d voucher numbers are in use until their deadlines", ErrReserveExhausted, payment.VoucherRegisterCount*payment.VouchersPerRegister)
	} else if index < 0 {
		index, s.Registers = len(s.Registers), append(s.Registers, registerRecord{})
	}
	if s.Registers[index].ExpiresAt != expiresAt {
		s.Registers[index] = registerRecord{ExpiresAt: expiresAt}
	}
	s.Registers[index].UsedCount++
	return uint16(index*payment.VouchersPerRegister + s.Registers[index].UsedCount - 1), nil
}

// findEndorsement returns nil if the file has none with that deadline.
func (s *reserveState) findEndorsement(deadline uint64) *payment.Endorsement {
	if s.Endorsement != nil && s.Endorsement.Deadline == deadline {
		return s.Endorsement
	}
	if index := slices.IndexFunc(s.EarlierEndorsements, func(earlier payment.Endorsement) bool { return earlier.Deadline == deadline }); index >= 0 {
		return &s.EarlierEndorsements[index]
	}
	return nil
}

// replaceEndorsement keeps the earlier ones that a repeated request needs. next can be nil.
func (s *reserveState) replaceEndorsement(next *payment.Endorsement) {
	if s.Endorsement != nil {
		s.EarlierEndorsements = append(s.EarlierEndorsements, *s.Endorsement)
	}
	s.Endorsement, s.EarlierEndorsements = next, slices.DeleteFunc(s.EarlierEndorsements, func(earlier payment.Endorsement) bool {
		return next != nil && earlier.Deadline == next.Deadline || !slices.ContainsFunc(s.Vouchers, func(voucher voucherRecord) bool { return voucher.ExpiresAt == earlier.Deadline })
	})
}

// listRegisters returns the indexes of the registers with uncaptured vouchers. includesUnused adds those in which a later copy of the file would have continued.
func (s *reserveState) listRegisters(includesUnused bool) (indexes []int) {
	for _, voucher := range s.Vouchers {
		if !voucher.IsCaptured {
			indexes = append(indexes, int(voucher.Number/payment.VouchersPerRegister))
		}
	}
	for index := 0; includesUnused && index < min(len(s.Registers)+1, payment.VoucherRegisterCount); index++ {
		if index == len(s.Registers) || s.Registers[index].UsedCount < payment.VouchersPerRegister || s.hasPassed(s.Registers[index].ExpiresAt) {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

// beginLock returns the next lock toward deadline. Unless an own lock lasts until that one has ended, it is a short claim.
func (s *reserveState) beginLock(deadline, lastEpoch uint64, evidence *reserveEvidence, now time.Time) *pendingLock {
	account := &evidence.account
	if account.Checkpoint.Cutoff.After(now) {
		now = account.Checkpoint.Cutoff
	}
	lock := &pendingLock{Deadline: deadline, LastEpoch: lastEpoch, MaxSequence: account.NextSequence + 1, Balance: account.Balance}
	lock.Reference, _ = NewReference() // The locks of two files must be different payments.
	if lock.IsClaim = int64(s.Deadline) < now.Add(checkpointTimeMargin).Unix(); lock.IsClaim {
		lock.Deadline = min(deadline, uint64(now.Add(claimLifetime).Unix()))
	} else {
		lock.CountsCaptures = !evidence.hasOlderRegister
	}
	return lock
}

// endLock removes Lock, whose outcome evidence reflects, and adopts its deadline unless another file can own that.
// status is pending if the validators have forgotten the outcome.
func (s *reserveState) endLock(status payment.Status, evidence *reserveEvidence) {
	lock, account := s.Lock, &evidence.account
	defer func() { s.Lock = nil }()
	if status == payment.StatusRefused || evidence.deadline < lock.Deadline {
		return
	}
	s.recordCaptures(evidence)
	maxSequence := lock.MaxSequence
	if account.Balance < lock.Balance { // One of the payments is no lock, such as a late release.
		maxSequence++
	}
	isFinal, isUncontested := status == payment.StatusFinal, account.NextSequence <= maxSequence
	if account.Checkpoint.Cutoff.Unix() < int64(s.Deadline) || isFinal && isUncontested || !lock.IsClaim && (isFinal || isUncontested) {
		if s.Deadline > 0 && s.Deadline < lock.Deadline {
			s.EarlierDeadlines = append(s.EarlierDeadlines[max(len(s.EarlierDeadlines)+1-maxEarlierDeadlineCount, 0):], s.Deadline)
		}
		s.Deadline = max(s.Deadline, lock.Deadline)
	}
}

// recordCaptures marks the vouchers that cannot be captured any more. Only one whose number the ledger shows explains a payment of the reserve.
func (s *reserveState) recordCaptures(evidence *reserveEvidence) {
	for index := range s.Vouchers {
		record := &s.Vouchers[index]
		voucher, register := payment.Voucher{Number: record.Number, ExpiresAt: record.ExpiresAt}, evidence.registers[int(record.Number/payment.VouchersPerRegister)]
		if record.IsCaptured || voucher.IsCapturable(register) {
			continue
		}
		if record.IsCaptured = true; s.Lock != nil && s.Lock.CountsCaptures && register>>payment.VouchersPerRegister == record.ExpiresAt {
			s.Lock.MaxSequence++
			s.Lock.Balance -= min(s.Lock.Balance, record.Amount)
		}
	}
}

// applyEvidence updates the balance and the vouchers. It returns true, and stops the file's signing, if another file can have unexpired vouchers.
func (s *reserveState) applyEvidence(evidence *reserveEvidence, now time.Time) (hasOtherSigner bool) {
	if !evidence.account.IsVerified {
		return false
	}
	if evidence.account.Checkpoint.Number >= s.Checkpoint.Number {
		s.Checkpoint, s.Balance, s.GraceEndsAt = evidence.account.Checkpoint, evidence.account.Balance, evidence.grace.EndsAt
	}
	if s.Deposit != nil && s.Balance >= s.Deposit.TargetBalance {
		s.Deposit = nil
	}
	s.recordCaptures(evidence)
	s.Vouchers = slices.DeleteFunc(s.Vouchers, func(record voucherRecord) bool { return s.hasPassed(record.ExpiresAt) })
	if hasOtherSigner = s.Lock == nil && (s.hasForeignLock(evidence, now) || s.hasForeignCapture(evidence)); hasOtherSigner {
		s.stopSigning()
	}
	return hasOtherSigner
}

// stopSigning makes each lock in the ledger that of another file.
func (s *reserveState) stopSigning() {
	s.Deadline, s.EarlierDeadlines, s.Lock = 0, nil, nil
	s.replaceEndorsement(nil)
}

// applySeal stops the signing of a copy, because its original can have signed further vouchers.
func (s *reserveState) applySeal(actual statefile.Seal) (isCopy bool) {
	if isCopy = s.Seal != "" && s.Seal != actual; isCopy {
		if s.readOnlyUntil = s.Deadline; s.Lock != nil {
			s.readOnlyUntil = max(s.Deadline, s.Lock.Deadline)
		}
		s.isReadOnly = s.readOnlyUntil > 0
		s.stopSigning()
	}
	return isCopy
}

// hasForeignLock ignores the claim of a file that has lost against this one.
func (s *reserveState) hasForeignLock(evidence *reserveEvidence, now time.Time) bool {
	isLostClaim := int64(s.Deadline) > now.Unix() && int64(evidence.deadline) <= now.Add(claimLifetime+maxCheckpointAge).Unix()
	return evidence.deadline > s.Deadline && evidence.deadline >= evidence.grace.GetCaptureTime(uint64(evidence.account.Checkpoint.Cutoff.Unix())) && !isLostClaim
}

// hasForeignCapture reports whether a register has an unexpired number that this file has not signed.
func (s *reserveState) hasForeignCapture(evidence *reserveEvidence) bool {
	for index, value := range evidence.registers {
		var own registerRecord
		if index < len(s.Registers) {
			own = s.Registers[index]
		}
		expiresAt, bits := value>>payment.VouchersPerRegister, uint32(value)
		if int64(expiresAt) > evidence.account.Checkpoint.Cutoff.Unix() && (expiresAt > own.ExpiresAt || expiresAt == own.ExpiresAt && bits>>own.UsedCount != 0) {
			return true
		}
	}
	return false
}
