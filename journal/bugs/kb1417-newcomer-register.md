# KB1417: a newcomer could not create its fencing register

**Found** by a model tester and a model reviewer. The start named `register init`, which failed with "wrong genesis or key".

**Cause.** The command required a stored admission, which only a start fetches. A register needs only the key and the network.

**Fix.** A key with `transport.join_urls` needs no admission for it. It has no cost.

**Test.** `TestEtcdNewcomerCreatesItsRegisterBeforeItsFirstStart`.
