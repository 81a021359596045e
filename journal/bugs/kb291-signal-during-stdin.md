# KB291: a command that read stdin survived the first signal

**Found by** a model tester, with `payment submit -` and SIGTERM. **Fixed.**

**Cause.** The signal cancels a context, which the read ignored.

**Fix.** Every command's stdin ends with that context. A named pipe as a file argument still needs the second signal.

**Test.** `TestSignalEndsAReadOfStdin`.
