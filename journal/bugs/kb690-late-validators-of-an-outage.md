# KB690: the last validators of an outage waited 10 s

**Found by** a model, in the scenario `random` on ten processes. It failed three runs of three at one commit, and none of three at an earlier one.

**Cause.** After SIGKILL of all, two or three validators got their first replies 0.4 s after the others. Those had resumed by then, so the late ones saw a voting quorum and chose the normal path.
That quorum included two liars, and formed no checkpoint. Payments resumed after 10.7 s, or after 15.8 s where one certificate restarted the timeout. The rule is older than the failure; why those replies are late was not traced.

**Invariant.** Whether a validator takes the stalled path does not depend on the order in which the validators of one outage start.

**Fix.** A progress reply tells that its sender has taken the stalled path and has seen no certificate since. It then counts as the follower that it was a moment earlier.
A liar gains nothing, because it could already reply as a follower. Four runs of four passed, with 1.8 to 3.7 s to a final payment, and once 6.2 s.

**Cost.** A rolled-back disk that starts between a resumption and its first certificate takes the stalled path, as one that started a second earlier always did.

**Not covered.** A validator that starts after that certificate still waits 10 s if the quorum then fails without it.

**Tests.** `replica/restart_order_test.go`. `TestRecoveryTimeDoesNotGrowWithDowntimeOfStaleHolder` required further views 4.5 s after the holder's return. It now also accepts that the checkpoint has formed by then.
