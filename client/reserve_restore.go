package client

// A restore of the network can lose the checkpoint, the deposits, the locks and the captures that a reserve file has recorded.

import (
	"context"
	"slices"

	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/internal/walletstate"
	"voltra.dev/voltra/payment"
)

// dropLostHistory makes the file read the reserve anew if a certificate contradicts it. A claimed absence does not, because it would cause a second deposit.
func (o *reserveOpening) dropLostHistory(ctx context.Context) error {
	c, known, knownDeadline := o.client, o.state.Checkpoint, o.state.Deadline
	if known.Number == 0 {
		return nil
	}
	address := payment.ComputeRegisterAddress(o.state.Reserve.ComputeAddress(), payment.DeadlineRegister)
	latestNumber, isLost := o.compareHistory(ctx, address)
	if !isLost {
		return nil
	}
	register, err := c.readAccountOrAbsence(ctx, address, latestNumber)
	if err != nil {
		return err
	}
	return o.editState(func(state *reserveState) {
		if state.Checkpoint.Number == known.Number && state.Deadline == knownDeadline { // Otherwise a concurrent call has done it.
			state.resetHistory(register.NextSequence, latestNumber)
		}
	})
}

// compareHistory reports whether the certified chain lacks the checkpoint or the lock of the file. Without an answer, the later reads report the error.
func (o *reserveOpening) compareHistory(ctx context.Context, deadlineRegister payment.Address) (latestNumber uint64, isLost bool) {
	ctx, cancel := context.WithTimeout(ctx, forgottenOutcomeTimeout)
	defer cancel()
	c, known := o.client, o.state.Checkpoint
	latest, err := c.fetchHeader(ctx, nil)
	if err != nil {
		return 0, false
	} else if latest.Number < known.Number {
		return latest.Number, isRecent(latest) && receipt.DescribeCheckpoint(latest).Cutoff.After(known.Cutoff)
	}
	if register, err := c.GetCertifiedAccount(ctx, deadlineRegister, known.Number); err == nil && register.IsVerified && register.NextSequence < o.state.Deadline {
		return latest.Number, true
	}
	ctx, cancel = context.WithTimeout(ctx, walletstate.QueryTimeout) // Beyond the retention, only an archive has that header.
	defer cancel()
	header, err := c.fetchHeader(ctx, &known.Number)
	return latest.Number, err == nil && !receipt.DescribeCheckpoint(header).Cutoff.Equal(known.Cutoff)
}

// resetHistory keeps the vouchers and their numbers. The file owns deadline, which the ledger has now, only if it has set it: another file can have locked the reserve since.
func (s *reserveState) resetHistory(deadline, latestNumber uint64) {
	s.Checkpoint, s.Balance, s.GraceEndsAt, s.Lock = payment.Checkpoint{}, 0, 0, nil
	if s.Deposit != nil && s.Deposit.LastEpoch > latestNumber+payment.MaxLifetimeEpochs {
		s.Deposit = nil
	}
	for index := range s.Vouchers {
		s.Vouchers[index].IsCaptured = false
	}
	if deadline < s.Deadline {
		s.replaceEndorsement(nil)
		if s.Deadline = deadline; !slices.Contains(s.EarlierDeadlines, deadline) {
			s.Deadline = 0
		}
		s.EarlierDeadlines = slices.DeleteFunc(s.EarlierDeadlines, func(earlier uint64) bool { return earlier >= s.Deadline })
	}
}
