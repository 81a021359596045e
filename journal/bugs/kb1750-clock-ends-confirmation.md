# KB1750: a wrong clock ends `confirmation_required`

**Found** by a model as a tester. A second wallet file was declined while its clock was 40 days slow. After the clock was set, it paid an invoice and a refund again, without a question.

**Cause.** The device's clock both dated the skipped coin and ended its 31 days.

**Fix. Invariant: only certified checkpoints date a skipped coin and end its retention.** A coin is undated until an account proof holds it, and gets the time of that checkpoint. The device's clock only tells when to ask for a checkpoint that ends the retention.
The stored field keeps its size, and an earlier release reads both new values correctly.

**Cost.** One account proof to date the coin, and one after the retention. Until a purchase with a connection has fetched that, the wallet still asks.

**Limit.** A time that an earlier release has stored by a slow clock stays too early.

**Test.** `TestWrongClockEndsNoConfirmation`, whose traces the TypeScript wallet replays.
