# KB280: one gateway's responses exhausted a client's memory or processor

**Found** by a model tester. One of three gateways answered each wait with 2 MiB, of empty payments for Go and of attestations for TypeScript.

**Cause.** The only limit was the size of one response. The SDKs decoded all elements before they checked any, and each open wait repeated that four times a second.

**Fix.** Both SDKs have [limits](../../docs/reference/clients.md#limits-on-responses) on the elements of a response, on the rate of large responses, and on the rate of forged attestations.
TypeScript also bounds the length of attestations and of a certificate's fields. Go's own transport accepts 64 KiB of headers instead of 10 MiB.

| With 30 open waits, in single runs | Before | After |
|---|---|---|
| Peak memory in Go | Over 4 GiB | 146 MiB |
| Peak memory in TypeScript | 506 MiB | 227 MiB |
| Median submission in TypeScript | 1,072 ms | 197 ms |
| Cores that TypeScript uses for forged attestations of a mock with 200 validators, without and with their pacing | 1.5 | 0.8 |

**Rejected.** A lower size limit: with 160 attestors, a valid response of 16 payments can have 2 MB.

**Cost.** The rate limit also applies to the receipts of a network of 2,000 validators or more. A faulty gateway still costs each wait up to 128 KiB per request.

**Later fixes.** One page of an archive decoded to 200,000 entries, so both SDKs now count its elements too.
Forged receipts without attestations are paced like forged attestations: 30 waits had fetched 1,237 in 10 s in Go, and 374 in 3 s in TypeScript.

**Still open.** A model reviewer's gateway answered 100 waits in chunks of one byte, and TypeScript's submissions took up to 4.2 s. A limit of 4,096 chunks was built and undone, because they still took 4.3 and 5.4 s. The cost is inside `fetch`: Node.js 20 took 26 to 123 ms for 100,000 such chunks, and passed them on as 10 to 13, so the SDK cannot recognize them.
With 100 loops of such requests, five timers of 20 ms were late by a median of 1.5 s. If each body was cancelled after its first part, that was 0.27 s, but honest responses have several parts too.
Pauses of up to 10 s between the requests gave 0.09 s, and still 2.6 s for the first ones (one run each).
The reviewer saw no honest response refused or slowed, with 5 or 130 validators.

**Tests.** `client/response_limits_test.go` and `TestArchivePageWithManyElementsIsNotDecoded`; in `clients/typescript/test`, those about elements, throttling and pacing in `faulty_gateway.test.js`, `history.test.js`, `receipt.test.js` and `wait.test.js`.
"waits read few useless bytes of a gateway" is expected to fail.
