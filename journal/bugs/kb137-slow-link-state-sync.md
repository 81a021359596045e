# KB137: a state sync collapses on a slow link

**Found by** a model tester, with 48 real validators. Over 5 Mbit/s, an image of 8 MB was unfinished after 200 s and 124 MB.

**Cause.** The client asked 16 more peers after each timeout of 4 s, while the earlier ones still sent. The transport ended a message that was 10 s behind a rate of 1 MiB/s, so no chunk arrived once enough streams shared the link.

**Fix.**

| Part | Change |
|---|---|
| Chunks | The client starts with 8 peers and adapts that count. Its timeouts follow the median delivery time, and double while nothing arrives. It repeats a chunk only after it has requested all |
| Transport | A requested message, such as a chunk or a bundle, needs only 64 KiB in each 10 s. Eviction still bounds the storage |
| Offers | One that arrives in a later round counts |
| An archive's search for a checkpoint | The timeout doubles after each group that gave no reply |

Bundle downloads already doubled their timeouts. A first version started with 16 peers, and failed in over half of the test's runs at 1 Mbit/s, where the first chunk took about a minute.

The tester's validator is now ready after 20 s and 11 MB.

**Cost.** If no peer answers at all, an attempt ends after 64 s instead of 20 s.

**Tests.** `TestImageArrivesOverASlowLinkWithFewCopies`, in which an image of 20 s and 80 s takes 21 s and 83 s; `TestRequestedMessageCanOutlastTheStreamTimeout`; `TestSilentGroupsSlowTheSearchForACheckpoint`.
