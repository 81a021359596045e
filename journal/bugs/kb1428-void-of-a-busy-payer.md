# KB1428: the refusals of a busy payer took over 5 s

**Found by** a model tester, on real processes with 70 ms on each link and no fault. One payer made 150 ranged payments/s, and shops cancelled two a second.

**Causes.** A gateway sent a void to another lane every 250 ms, which is less than the time to its entry. That lane gave it a coin that the payer's sequencer gave to a payment.
And in the sequencer, a payment that was selected while the void was being verified took the void's coin, so the void had to start again.

**Fix.** A ranged void stays with the sequencer for the timeout that a payment has, and one more forward. Ranged payments leave the coin of a void that is being verified.

| Version | Refusals over 5 s, of 48 | The payer's payments over 2 s, of about 4,500 |
|---|---|---|
| Before | 7, up to 9.4 s | 367 |
| The first change | 2, up to 7.1 s | 0 |
| Both, three runs | 0 | 0 |

With five unfunded payments of one payer at once, 3 of 1,000 refusals took over 5 s before, and none after (at most 3.7 s).

**Cost.** A faulty sequencer holds a void for 1 s or more instead of 250 ms.

**Tests.** `TestRangedVoidStaysWithTheSequencerUntilItsTimeout`, `TestRangedPaymentLeavesTheCoinOfAVoidThatIsBeingVerified`.
