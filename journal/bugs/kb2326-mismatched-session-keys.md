# KB2326: a pair stayed relayed without a cut link

**Found by** a model, in two of four starts of 130 processes with routes on saturated cores. The sum of `connectivity.relayed` stayed 2 for over a minute. **Fixed.**

**Cause,** by reading, and shown by the test. A handshake takes the direct path and the route, so its initiation arrives twice. If an answer at the configured address drops the unconfirmed session between the copies, the second gets new keys under the same session ID.
The initiator's packets then name a known session and fail to decrypt. That requested no handshake, and neither does an unanswered check of a peer with a route.

**Fix.** A packet that an unconfirmed session cannot decrypt requests a handshake, as one of an unknown session does, within the same rate limit.

**Test.** `TestSessionOfARepeatedInitiationIsReplaced`.
