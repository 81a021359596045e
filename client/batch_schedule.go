package client

import (
	"cmp"
	"errors"
	"slices"

	"voltra.dev/voltra/payment"
)

// batchPayment is one valid entry of a batch.
type batchPayment struct {
	*submission
	output *BatchResult
	// order is its index in the batch, after the payments of each payer have been sorted among their own indexes.
	order        int
	payer, payee *batchAccount
	// isAlone means that it has a submission of its own, and isSettled that it has its result.
	isInGroup, isAlone, isSettled bool
	// isOrderStrict means that it was in a cycle of waits, so that it now waits only for the credits that precede it.
	isOrderStrict bool
	// isDeferred means that it is ranged, and is not sent before the credits that precede it are settled.
	isDeferred bool
	// ignoresCredits means that its payer's account has shown it to be funded without the open credits, or unfunded with them.
	ignoresCredits bool
	// isTooSmall means that its last decline was for the first deposit of its payee.
	isTooSmall bool
	// These are the settledCreditCount of its payer and of its payee when it was last sent.
	knownCreditCount, knownDepositCount int
}

// batchAccount holds what a batch does with one account.
type batchAccount struct {
	// debits and credits are sorted by order. findUnsettled removes their settled prefixes.
	debits, credits    []*batchPayment
	settledCreditCount int
	allCredits         []*batchPayment // keeps the settled prefix
	// deposits is credits without a prefix of those that are settled or too small.
	deposits []*batchPayment
	// blocker is nil, or the debit for which the later ones wait in held. It can wait there for credits itself.
	blocker *batchPayment
	held    []*batchPayment
	// hasGap means that a debit has waited for an earlier sequence number or an unknown credit until its timeout.
	hasGap bool
	// hasUnknownCredit means that a credit has ended without an outcome, so a repeat of the batch can still apply it.
	hasUnknownCredit bool
	// defersNothing means that its balance covers all debits, or that the batch has stalled behind a deferred one, which can fund the credits.
	defersNothing bool
}

// batchSchedule decides when each payment of a batch is sent. clients/typescript/src/batch_schedule.ts does the same. It keeps these rules:
//
//   - Only a submission of its own can void a payment, and that starts after the credits of its payer are settled,
//     and those that can create its payee if it is too small for that. It sends no void if one of those has no outcome.
//     The credits do not count if the payer's account shows that they cannot change the outcome.
//   - A ranged payment can overtake its payer's earlier ones, so it waits for the credits that precede it.
//   - The payments behind a blocked one are in no request, so they delay no other payer.
type batchSchedule struct {
	queue          []*batchPayment // the next one is last
	accounts       map[payment.Address]*batchAccount
	unsettledCount int
	// waiting holds the accounts with a debit that waits for credits.
	waiting map[*batchAccount]bool
}

func compareSequences(first, second *batchPayment) int {
	return payment.CompareBySequence(&first.signed.Payment, &second.signed.Payment)
}

func newBatchSchedule(payments []*batchPayment) *batchSchedule {
	s := &batchSchedule{queue: slices.SortedStableFunc(slices.Values(payments), compareSequences), accounts: map[payment.Address]*batchAccount{}, unsettledCount: len(payments)}
	s.waiting = map[*batchAccount]bool{}
	slices.Reverse(s.queue)
	for _, queued := range slices.Backward(s.queue) {
		queued.payer, queued.payee = s.getAccount(queued.signed.Payer), s.getAccount(queued.signed.Payee)
		queued.payer.debits = append(queued.payer.debits, queued)
	}
	orderedCounts := map[*batchAccount]int{}
	for index, listed := range payments {
		ordered := listed.payer.debits[orderedCounts[listed.payer]]
		orderedCounts[listed.payer]++
		if ordered.order = index; ordered.payee != ordered.payer {
			ordered.payee.credits = append(ordered.payee.credits, ordered)
			ordered.payee.deposits, ordered.payee.allCredits = ordered.payee.credits, ordered.payee.credits
		}
	}
	return s
}

func (s *batchSchedule) getAccount(address payment.Address) *batchAccount {
	if s.accounts[address] == nil {
		s.accounts[address] = &batchAccount{}
	}
	return s.accounts[address]
}

// findUnsettled returns the first unsettled one of payments, or nil.
func findUnsettled(payments *[]*batchPayment) *batchPayment {
	for ; len(*payments) > 0; *payments = (*payments)[1:] {
		if first := (*payments)[0]; !first.isSettled {
			return first
		}
	}
	return nil
}

// takeGroup removes up to size payments that can be sent from the queue, and those that are behind a gap.
func (s *batchSchedule) takeGroup(size int) (group, behindGap []*batchPayment) {
	for ; len(s.queue) > 0 && len(group) < size; s.queue = s.queue[:len(s.queue)-1] {
		if next := s.queue[len(s.queue)-1]; next.payer.hasGap {
			behindGap = append(behindGap, next)
		} else if !next.holdIfBlocked() && !s.deferPayment(next) {
			next.isInGroup, group = true, append(group, next)
			next.knownCreditCount, next.knownDepositCount = next.payer.settledCreditCount, next.payee.settledCreditCount
		}
	}
	return group, behindGap
}

func (s *batchSchedule) deferPayment(next *batchPayment) (isDeferred bool) {
	payer, credit, first := next.payer, findUnsettled(&next.payer.credits), findUnsettled(&next.payer.debits)
	canOvertake := next.signed.IsRanged() && !payer.defersNothing && first != next
	if next.isDeferred = canOvertake && credit != nil && credit.order < next.order; next.isDeferred {
		s.holdForCredits(next)
	} else if canOvertake && payer.hasUnknownCredit {
		payer.blocker = first
		return next.holdIfBlocked()
	}
	return next.isDeferred
}

func (s *batchSchedule) holdForCredits(debit *batchPayment) {
	debit.payer.blocker, debit.payer.held = debit, append(debit.payer.held, debit)
	s.waiting[debit.payer] = true
}

func (p *batchPayment) holdIfBlocked() bool {
	isBlocked := p.payer.blocker != nil && p.payer.blocker.order < p.order
	if isBlocked {
		p.isInGroup, p.payer.held = false, append(p.payer.held, p)
	}
	return isBlocked
}

// findAwaited returns the entry whose result p needs before its void, or nil.
func (p *batchPayment) findAwaited() *batchPayment {
	isAwaited := func(credit *batchPayment) bool { return credit.order < p.order || !p.isOrderStrict && !p.isDeferred }
	if credit := findUnsettled(&p.payer.credits); credit != nil && isAwaited(credit) && (!p.ignoresCredits || p.isDeferred) {
		return credit
	}
	for payee := p.payee; p.isTooSmall && len(payee.deposits) > 0; payee.deposits = payee.deposits[1:] {
		if deposit := payee.deposits[0]; deposit.isSettled || deposit.isTooSmall {
			continue
		} else if isAwaited(deposit) {
			return deposit
		}
		break
	}
	return nil
}

// canSucceed reports whether an entry that was settled after the last sending of p can have removed the cause of its decline.
func (p *batchPayment) canSucceed() bool {
	return p.knownCreditCount < p.payer.settledCreditCount || p.isTooSmall && p.knownDepositCount < p.payee.settledCreditCount
}

// separatePayment takes a payment out of its group. It sets isAlone unless it holds the payment.
func (s *batchSchedule) separatePayment(left *batchPayment) {
	if left.isInGroup = false; left.holdIfBlocked() {
		return
	}
	if left.isAlone = left.findAwaited() == nil; !left.isAlone {
		s.holdForCredits(left)
	} else {
		left.omitsVoid = left.payer.hasUnknownCredit && !left.ignoresCredits || left.isTooSmall && left.payee.hasUnknownCredit
	}
}

// recordGap takes a payment that a gateway reports behind a gap, and reports whether it leaves its group.
// It stays while its predecessor is in a group too.
func (s *batchSchedule) recordGap(blocked *batchPayment) (hasLeft bool) {
	first := findUnsettled(&blocked.payer.debits)
	if first == blocked {
		s.separatePayment(blocked)
	}
	if !first.isInGroup {
		blocked.payer.blocker = first
	}
	return first == blocked || blocked.holdIfBlocked()
}

// settlePayment records that a payment has its result. hasGap means that this is unknown because of a gap.
func (s *batchSchedule) settlePayment(settled *batchPayment, hasGap bool) {
	settled.isSettled = true
	s.unsettledCount--
	settled.payee.settledCreditCount++
	if settled.result.Evidence == "" && settled.payee != settled.payer && !errors.Is(settled.cause, payment.ErrInvalidSignature) {
		settled.payee.hasUnknownCredit = true
	}
	if payer := settled.payer; payer.blocker == settled {
		payer.hasGap = hasGap || settled.omitsVoid && settled.result.Evidence == ""
		s.releaseHeld(payer)
	}
	s.releaseIfFunded(settled.payee)
}

// breakCycles ends the waits for later credits in each cycle of waiting accounts that no running submission can fund.
// The caller has nothing left to send, and no open group. A debit that a credit can have funded since its decline is sent again first.
func (s *batchSchedule) breakCycles() {
	for account := range s.waiting {
		if !account.blocker.isAlone && !account.blocker.isDeferred && account.blocker.canSucceed() {
			s.releaseHeld(account)
		}
		s.releaseIfFunded(account)
	}
	if len(s.queue) > 0 {
		return
	}
	visited := map[*batchAccount]bool{}
	for account := range s.waiting {
		var path []*batchAccount
		for ; s.waiting[account] && !visited[account] && account.blocker.findAwaited() != nil; account = account.blocker.findAwaited().payer {
			visited[account], path = true, append(path, account)
		}
		if start := slices.Index(path, account); start >= 0 && !account.awaitsSubmission() {
			cycle := path[start:]
			if index := slices.IndexFunc(cycle, func(member *batchAccount) bool { return member.blocker.isDeferred }); index >= 0 {
				cycle[index].defersNothing = true
				s.releaseHeld(cycle[index])
				continue
			}
			s.releaseFirstMember(cycle)
		}
	}
}

// releaseFirstMember ends the wait of only one debit of cycle, because its outcome can let later entries fund the others.
func (s *batchSchedule) releaseFirstMember(cycle []*batchAccount) {
	slices.SortFunc(cycle, func(first, second *batchAccount) int { return cmp.Compare(first.blocker.order, second.blocker.order) })
	for _, member := range cycle {
		member.blocker.isOrderStrict = true
		if s.releaseIfFunded(member); !s.waiting[member] {
			return
		}
	}
}

// awaitsSubmission reports whether an unsettled credit depends, through any accounts, on a payment with a submission of its own.
func (a *batchAccount) awaitsSubmission() bool {
	reached := map[*batchAccount]bool{a: true}
	for stack := []*batchAccount{a}; len(stack) > 0; {
		account := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; account.blocker == nil || account.blocker.isAlone {
			return true
		}
		credits := account.credits
		if account.blocker.isTooSmall {
			credits = slices.Concat(credits, account.blocker.payee.deposits)
		}
		for _, credit := range credits {
			if credit.isSettled {
				continue
			} else if credit.isAlone {
				return true
			} else if !reached[credit.payer] {
				reached[credit.payer], stack = true, append(stack, credit.payer)
			}
		}
	}
	return false
}

func (s *batchSchedule) releaseIfFunded(account *batchAccount) {
	if blocker := account.blocker; blocker != nil && !blocker.isAlone && blocker.findAwaited() == nil {
		s.releaseHeld(account)
	}
}

// releaseHeld queues the held payments ahead of their payer's later ones.
func (s *batchSchedule) releaseHeld(account *batchAccount) {
	slices.SortFunc(account.held, func(first, second *batchPayment) int { return cmp.Compare(second.order, first.order) })
	s.queue, account.blocker, account.held = append(s.queue, account.held...), nil, nil
	delete(s.waiting, account)
}
