# The terminal page keeps its sales

## Problem

The page held one sale in a variable. A reload or "New sale" forgot a payment whose outcome was unknown, Pay charged the
amount from before an edit, and the test customers cycled through wallets that included the shop's.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where sales live | IndexedDB with strict durability. One transaction attaches a payment, so two tabs cannot pay one sale twice | `localStorage` has no transactions and no confirmation of a write |
| What the page shows | A function of the stored sale, the clock and the selected reference | Event handlers that each set the status, which caused the old Final |
| Test customers | A new key per sale, funded by a key of the browser's own | Leasing test wallets from the server: it cannot know which ones a command uses. The price is a funding payment before each test sale |
| The origin | The devnet keeps its page port | A free port per run, which hid the stored sales after a restart |
| A decline without a refusal | The sale stays unconfirmed, and the cashier can cancel | The first version cancelled by itself. A lying gateway could then cancel a funded payment on a slow network |
| A payment that a wallet submits | A warning with the balance that matches no sale | Matching it to its sale needs a lookup by payee and reference, which validators lack |

The SDK's first version also ended a submission early once every gateway had rejected it, and sent the void to all
gateways after one decline. Both were dropped, so that it follows the same rules as the Go SDK.

## Measured

The TypeScript SDK in Node.js against `voltra devnet` (5 real validators, 1,000 wallets, loopback, no faults, one payment at a
time, a busy shared 32-core machine), five payments each:

| Case | Notice | Verified outcome |
|---|---|---|
| Insufficient funds | 1,035 to 1,094 ms | 1,354 to 1,600 ms |
| Cancelled by the payee | | 244 to 999 ms |
| The loser of two rivals | 103 to 104 ms | 189 to 203 ms |

The winner of two rivals got no notice in these runs. A payer without an account got the notice after 1,045 ms and
no outcome within the 10 s timeout, because there is no sequence number to void.
