# Fair limits for streams and API clients

Three limits were first come, first served. The options that were not chosen were compared by reasoning, not built.

## Stream storage

A stream message over 2 MiB reserved its announced size from 512 MiB. With 24 peers that announced 64 MiB and sent nothing,
a 3 MiB bundle did not arrive in 60 s. Any kind could also be 64 MiB, so padded statuses were retained.

| Option | Verdict |
|---|---|
| An equal share per peer | 256 KiB at 2,000 validators, and a bundle can have 64 MiB |
| Evict the largest message | 400 peers with 1.3 MiB each evict every larger honest message |
| Accept only requested messages | Reports are large and not requested |
| Count received bytes; evict unrequested messages first, then by bytes times age | Chosen. The bundle arrives within the 2 s that the reproduction allows |

The first table of kinds lacked the kind that the lab's faulty validators exchange, which disabled their split of rivals.
The simulator found it because it applies the same table. It does so at the receiver, since a faulty sender checks nothing.

## API connections

Each address could hold half of the connections, so two held all. A smaller share only raises the number of addresses
needed, and hurts shops behind one NAT. A shorter idle timeout is defeated by one request per timeout. Now a full table
evicts an idle connection of the client with the most, so a newcomer always gets in. With one real validator,
`max_connections = 4000` and two addresses that each open 2,500 connections, a third address got 0 of 5 answers before, and 5 of 5 after.

## API rates and waiting requests

Two addresses could also take all of these. A waiting request cannot be evicted cheaply, so a client's share is now taken
of what the others leave, like dynamic thresholds in a switch's buffer. One client gets 50% as before, and k clients
leave 1/(k+1). Token buckets could not express this: a client that sends exactly its share has a full bucket, like an idle one.
Decaying counts replace them. In `client_test.go`, nine clients offer ten times the limit, and every request of a tenth is admitted.
