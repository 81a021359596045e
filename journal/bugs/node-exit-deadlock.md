# Test processes of the TypeScript SDK hung

**Found** by models, in two runs of `npm test` on a busy machine. Three different test files stayed idle for ever. In two of them the main thread waited on a futex, outside its event loop.

**Probable cause.** Node.js 20 can deadlock at its exit while a compiler thread waits for a garbage collection (nodejs/node#54918).

**Change.** The tests run without concurrent compilation. The hang is too rare to show that this ends it.
