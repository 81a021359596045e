# KB190: no account reads while the rounds stall

**Found** by a model tester. With 45 of 130 validators stopped, payments were final, but every account read and decline was 503. A new wallet file signed nothing, and one unfunded purchase blocked its wallet.

**Cause.** A read started no poll unless the statuses of alpha of the sample were recent, although a poll needs only three fifths of the validators.

**Fix.** Only congestion, which late statuses of half the sample show, now holds the poll back. **Cost:** in an outage, a validator that gets reads sends up to 900 poll requests a second.

**Tests.** `TestAccountsAreServedWhileTheRoundsStall`.
