# KB160: a stop could wait for a hung disk for ever

**Found by** a model, in a review, and reproduced in tests.

**Cause.** The [timeout of the data directory](kb110-hung-write-at-start.md) covered neither the closing of a file nor the files that are opened read-only. A stop waits for both, the latter if a peer is reading an image.

**Fix.** Both have the timeout, and so has `Store.Close` as a whole.

**Cost.** One timer for each of those operations.

**Tests.** `TestCloseThatDoesNotReturnIsReported`, `TestImageReadThatDoesNotReturnIsReported` in `internal/storage`.
