# KB521: the repeat of a payable request gets no outcome

**Found** by a model tester, on validator processes. **Open.** No request was paid twice.

- In the scenario `archive-small-cap`, 29 signatures of a second device, each at most 8 s after the first payment, stayed `pending` at all gateways, including both archives. That fails `progress`.
- After each of five restores from an archive, a second wallet file exited with 4 for a request that was paid at most 90 s earlier. In the one run that went further, `wallet resume` did the same, and later purchases of that file were final.
  A new `payment wait` for that request also ended without a payment after 8 s. Its cause was not traced.

**Cause.** The settled set says only that the request is paid. `Watcher.lookUpRequest` needs the ID of that payment from the history, which an image does not carry and a small disk cap prunes. An archive has no index by request ([KB12](kb12-late-rival.md)).

**Proposed fix.** An archive lists an account's payments by reference, so it can find the payment in the epochs of the request, and prove `duplicate` by its receipt.
Without an archive, the history would have to keep the settlements of payable requests, and state sync would have to transfer them.

**Test.** Expected failure: `TestRepeatOfAPayableRequestIsADuplicateBeyondTheRetention`, which has no archive. The scenario covers archives. A test with a restore on processes reproduced it too, but took 69 s.
