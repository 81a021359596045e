# KB1444: a resumed memory snapshot repeats nonces

**Found by** a model, in an audit. **Fixed** for sessions of wire version 10, which two upgraded validators have before its activation too.

**Cause.** A session's nonce is a counter in memory. Two packets with one AES-GCM nonce reveal the difference of their plaintexts, and the authentication key.

**Fix.** Datagrams and streams use the SIV construction, whose IV is the tag of the nonce and the plaintext. A repeated nonce reveals only whether two packets are equal. Packet sizes are unchanged.
The resumed process can accept a packet again that it got after the snapshot. To it, that is a delayed message.

| Option | CPU for each datagram of 800 bytes, sent and received |
|---|---|
| AES-GCM, as before | 7.7 to 8.2 µs |
| SIV from the standard library's HMAC-SHA256 and AES-CTR, which was chosen | 10.9 to 11.3 µs |
| AES-SIV of Tink 2.9, which expands the key for each message | 16.4 to 16.5 µs |
| Random nonces, or new keys after a detected resume | Not built. The random numbers can repeat too, and packets leave before the detection |

The figures are from `BenchmarkTicks/aligned`, on 3 cores of a busy machine with SHA instructions. `BenchmarkStream` fell from 545 to 347-372 MB/s. The cost was not measured in a network of validators.

**Tests.** `TestResumedSnapshotRepeatsNoKeystream` replaces `TestResumedSnapshotRepeatsNoNonce`, which required different packets for equal plaintexts. Only random numbers give those, and a snapshot can repeat them.
`TestSIVCipherMatchesItsFormatAndRejectsEveryChange` and `TestPeerOfVersion9ExchangesDatagramsAndStreams` check the format.

**On the whole payment path,** this cipher and the other fixes between c38f3cd9 and a899df2c left the p99 at 184 to 189 ms, against 185 to 187 ms. A validator used 1.03 to 1.08 cores instead of 0.97 to 1.07, and ended with 283 to 295 MiB instead of 255 to 261.
That is from three alternating runs of 10 s: 5 validator processes on 32 cores, 100,000 wallets, 15,000 payments/s, no faults, the continental geography and 1,472-byte datagrams. The fixes were not measured one by one.
