# KB1903: a late wait costs the attestors more than a timely one

**Found by** a model, as a remainder of [KB23](kb23-congested-large-network.md#the-windows). In the simulator, 4 s after a cut, late waits caused 8,730 messages a second with a whole payment each, against about 50 before it. Retries and renewals caused 382.

**Cause.** A request after the outcome held the payment instead of the name of its entry. It left at once, in datagrams of its own, unless that gateway itself was overloaded. But the attestors are saturated first.

**Fix.** While the gateway is overloaded, the lanes are full, or over a third of them are nearly without credits, such a request joins the named entries of the next tick.
It still holds the payment if the entry's epoch is frozen, if the outcome is a refusal, and above 768 validators.

**Tests.** `TestLateObservationsShareOneRequestWhileCreditsAreScarce`. `TestLateObservationWaitsForATickInAnOverload` now expects the name.
