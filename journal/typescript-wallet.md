# The TypeScript wallet

**Problem.** Only Go programs had a wallet. A browser or a phone had to keep sequence numbers, abandoned sales and repeats itself, which is where most losses of the project were found.

| Question | Options | Choice |
|---|---|---|
| One state machine or two | The Go one as WebAssembly. A smaller wallet for ranged payments only. A port | A port. Go's runtime would add megabytes to a page, and a smaller wallet could not pay a fare or a request of an earlier till |
| How the two stay equal | Stored traces. Traces that the Go model test writes in each run | The second, which cannot be outdated and needs no large file. Every write, task and reply must match |
| Signing is asynchronous | Record unsigned fields and sign later. Make each step asynchronous | The second. A payment whose signer had failed would otherwise be charged later |
| Storage | A file with a lock for Node.js. An interface, and IndexedDB | The second. Node.js has no portable file lock, and a server has a database |
| Old sales | An index on disk, as in Go. Memory | Memory. A phone has some thousand in 31 days; a bank should use the Go wallet |

The port matched the traces at its first run, and then 292,950 steps of 200 seeds. The traces cover the state machine, but not the two hosts, which have their own tests on a devnet.
On five validator processes on loopback, 100 concurrent purchases of one account, half of them exact, took 1.3 s in one run on a busy machine.

**Not ported:** refunds, reserves and the replacement of keys from the wallet, and the shortcut that takes a void's outcome from a rival's receipt.
