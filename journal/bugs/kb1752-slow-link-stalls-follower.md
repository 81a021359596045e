# KB1752: a follower with a backlog delivers nothing on a slow link

**Found by** a model tester, on real processes. At 256 kbit/s, an event of 1,000 payments took over 30 s, and both SDKs requested it again and again.

**Cause.** Only a whole event restarted the timeout. The pages of an export had the same limit.

**Fix.** Each 64 KiB restart it, for up to 5 minutes of one message. An event has at most 100 payments, so that it also fits the archive's timeout for a write.

**Cost.** A checkpoint with over 100 payments of the account repeats its certificate in each event. A faulty archive can hold a follower for 5 minutes with one event.

**Test.** `TestOnlyATransferWithoutProgressTimesOut`, `TestStreamSuitsASlowLinkAndAProxy`, and `history.test.js`.
