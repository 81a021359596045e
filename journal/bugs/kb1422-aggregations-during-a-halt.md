# One peer fills an aggregator's memory during a halt

**Found by** a model, as a reviewer, with a unit test. Each request for an unknown batch left an aggregation until the next checkpoint: 2.9 GB an hour from one peer.

**Cause.** The budget limited the rate of requests, and not the state that they leave.

**Fix.** Each lane and epoch has a budget of waiting requests, with a reserved share for each gateway. An answer returns its share. Counting only the created aggregations would have left a waiting request of every faulty gateway in each.

**Test.** `TestRequestsLeaveBoundedStateDuringAHalt`.
