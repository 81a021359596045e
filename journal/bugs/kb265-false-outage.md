# KB265: the page reported an outage of a working network

**Found** by a model tester. With validators 0 and 1 of 10 paused, the warning appeared repeatedly after 60 s.

**Cause.** The network check of a silent gateway expires and is never renewed. Each query and wait then held two of the browser's six connections to it, and the balance timed out.

**Fix.** After a check without a response, the next one waits for the gateway's response to the request that it accompanies. That response ends the state.
In a first version only a completed check ended it. A model reviewer showed that the checks then never recovered with a latency of 1.7 s, because each needed two round trips.

**Cost.** One more round trip for that check. The first check of each client still holds a second connection: a page that was loaded during the pause showed the warning in 1 of 100 samples, at 5 s (one run).

**Tests.** "the network check of a silent gateway …" and "the network check recovers …" in `clients/typescript/test/wait.test.js`.
