# KB521: the repeat of a payable request gets no outcome

**Found** by a model tester, on validator processes. **Fixed** where a gateway is an archive. No request was paid twice.

- In the scenario `archive-small-cap`, 29 signatures of a second device, each at most 8 s after the first payment, stayed `pending` at all gateways, including both archives. That fails `progress`.
- After each of five restores from an archive, a second wallet file exited with 4 for a request that was paid at most 90 s earlier. In the one run that went further, `wallet resume` did the same, and later purchases of that file were final.
  A new `payment wait` for that request also ended without a payment after 8 s. Its cause was not traced.

**Cause.** The settled set says only that the request is paid. `Watcher.lookUpRequest` needs the ID of that payment from the history, which an image does not carry and a small disk cap prunes. An archive has no index by request ([KB12](kb12-late-rival.md)).

**Fix.** The invariant is that a submitted repeat gets a verifiable `duplicate` if one of its gateways has archived the first payment. The archive scans the payer's rows with the request's reference in its 257 payable epochs,
and sends the payment and its receipt to the attestors as a spend proof. They index proven spenders by payer and request, and attest `duplicate`. No format and no client changes.
Returning the receipt to the client instead would need a new verifier in both SDKs.

**Open,** under KB12. Without an archive, the history would have to keep the settlements of payable requests, and state sync would have to transfer them.
Expected failure: `TestRepeatOfAPayableRequestIsADuplicateBeyondTheRetention`. The `payment wait` above is still not traced.

**Tests.** `TestLateRepeatOfAPaidRequestIsADuplicate`, `TestSpendProofOfARangedSpenderCoversOnlyItsPayerAndRequest` and the scenario.
