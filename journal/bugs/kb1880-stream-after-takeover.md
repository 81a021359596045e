# KB1880: streams stayed with the first host after a DNS takeover

**Found** by a model tester on real processes. A validator had just caught up, so each peer had a stream to it. It lost etcd or was paused, a standby started, and the DNS name moved. The standby stayed at checkpoint 0 for the 100 s observed, with a false `inbound_tcp_blocked`.

**Cause.** A sender replaced a stream only if it led to a dropped alternate. One that was dialed to a record survived a change of the address in use, and the standby's requests kept it from becoming idle. So the replies went to the first host.

**Fix.** A stream stores the address that was in use at its dial, and the next message after a change opens a new one. The connection's own address is not compared: after a failed dial it can be another record of a healthy peer, which would then be dialed for every message.
In four runs of the same case, one with a pause, the standby voted 13 s after the move.

**Cost.** One TCP handshake for each change of the address in use. Messages that the earlier stream has not delivered can be lost, as after any redial.

**Tests.** `TestStreamFollowsTheAddressInUse`, `TestStreamToAnotherRecordIsNotRedialed`.
