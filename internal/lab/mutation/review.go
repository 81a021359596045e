package main

func init() {
	mutations = append(mutations, []mutation{
		{"R8 a proposal that requires locks excludes locked entries", "checkpoint/recount.go", "", "(count.locks > 0 || !d.RequiresLocks)", "!d.RequiresLocks"},
		{"R12 a stored proposal closes a lane", "checkpoint/schedule.go", "", "if proposal.ClosesLanes {", "if true {"},

		{"R15 a prepare vote needs no check", "checkpoint/follower.go", "replica", "!c.acceptProvisional(held, view) || ", ""},
		{"R15 a prepare vote precedes the freeze", "checkpoint/review.go", "", "if c.report == nil {", "if false {"},
		{"R15 a batch is not verified", "checkpoint/review.go", "replica", "err == nil && batch.VerifySignatures()", "err == nil && batch != nil"},
		{"R15 a batch can hold an expired payment", "checkpoint/review.go", "replica", "rules.DecodeBatch(sealed, c.config.Keys)", "sealed.Decode(rules.NetworkID, c.config.Keys, rules.AccountCount)"},
		{"R15 a batch has the rules of the open epoch", "checkpoint/review.go", "replica", "c.config.Previous, 0)", "c.config.Previous, 1)"},
		{"R15 a batch needs no batcher", "checkpoint/review.go", "replica", "return isKnown && c.config", "return isKnown || c.config"},
		{"R15 the payments have no limit", "checkpoint/provisional.go", "", " || paymentCount > maxProvisionalPayments", ""},
		{"R15 a locked rival is ignored", "replica/review.go", "", "if locks.IsRivalLocked(spend) {", "if false {"},
		{"R15 a later view opens a closed rival", "snow/provisional.go", "replica", "		id = payment.ID{}\n", ""},
		{"R15 a present rival can rise", "snow/provisional.go", "replica", "			v.closeIfRival(batch, index)\n", "			_ = index\n"},
		{"R15 a later rival can rise", "snow/voter.go", "replica", "			v.closeIfRival(state, index)\n", ""},
		{"R15 a rival can rise after a restart", "snow/provisional.go", "replica", "wire.RecordProvisional, payload)", "wire.RecordStart, payload)"},
		{"R15 the checkpoint drops the record", "snow/provisional.go", "replica", "AppendRecord(epoch.number,", "AppendRecord(epoch.number-1,"},
		{"R15 a funded payment can be voided", "finality/provisional.go", "replica", "requiredBalance > applied.Balance", "requiredBalance >= applied.Balance"},
		{"R15 a payment to the payer itself is a debit", "finality/audit.go", "replica", "; isCredit(previous) {", "; true {"},
		{"R15 an earlier payment creates no payee", "finality/provisional.go", "replica", "!c.hasEarlierDeposit(target) && ", ""},
		{"R15 the credits that others have locked do not count", "finality/provisional.go", "replica", "(shortfall-1)/c.creditWeight", "shortfall-1"},
		{"R15 the weight of credits is rounded down", "finality/provisional.go", "replica", "(p.Quorum + minLockCount - 1)", "p.Quorum"},

		{"R16 a reversal gets a prepare vote", "checkpoint/follower.go", "replica", " || !c.keepsFinalPayments(held, view)", ""},
		{"R16 a reversal gets a commit vote", "checkpoint/follower.go", "replica", "held != nil && c.keepsFinalPayments(held, view)", "held != nil"},
		{"R16 a missing payment is no reversal", "finality/audit.go", "replica", "spender == nil && offset == 0", "spender == nil && offset < 0"},
		{"R16 a rival is no reversal", "finality/audit.go", "replica", "spender != nil && spender.ID != spend.ID", "false"},
		{"R16 an unfunded rival is a reversal", "finality/audit.go", "replica", "			a.checkedCounts, a.reversals = [2]int{}, nil\n", ""},
		{"R16 a conflicting checkpoint is stored", "replica/apply.go", "", "	if r.detectConflict(bundle) {\n", "	if false {\n"},
		{"R16 a rival of a checkpoint that is being stored becomes final", "finality/tracker.go", "replica", "t.getCertifiedAudit != nil &&", "false &&"},
		{"R16 another root is no conflict", "replica/conflict.go", "", "if ownRoot == certifiedRoot {", "if true {"},
		{"R16 a restart forgets the conflict", "replica/replica.go", "", " conflict: config.Conflict,", ""},
		{"R16 an image precedes the live epochs", "replica/catchup.go", "", "number += uint64(len(r.epochs))", "number += 0"},
	}...)
}
