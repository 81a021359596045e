# A public committee is smaller than a fifth

**Open. Found by** a model, in an audit.

**Cause.** A batch certificate needs at most 122 signers of a committee that was public for an hour. From 605 validators on, that is under a fifth, so the bound needs an adversary that cannot choose its keys in that time.

**Narrowed.** Both SDKs now accept a seed for 4 minutes, and gateways offer one for 2. An attempt with half of those times ended the certificates after a minute without a checkpoint, and failed `TestRequestsLeaveBoundedStateDuringAHalt`.
A terminal whose clock is over 2 minutes off now costs the network attestations, where the limit was 30 minutes.

**No sampled proof closes it.** Let a terminal accept some proof with the signatures of a set S of at most f validators, whose keys are long-lived. A gateway sees S, at the latest in an honest proof.
An adversary that corrupts S while the terminal still accepts it stays within the fifth, and signs another outcome. The way in which S is drawn does not matter. So a design can only change these three things:

| Change | Result |
|---|---|
| A shorter lifetime of S | It narrows the time, to no less than the age of a seed plus the error of a terminal's clock. The bug stays for a faster adversary, and terminals with worse clocks fall back to attestations |
| Over f signers | It closes the bug for certificates, and is no sample. A proof has [26 kB](../batch-certificates.md#the-signers) at 2,000 validators, which takes 3.2 s at 64 kbit/s. Threshold signatures would be small, but need new keys and a key generation in each configuration |
| Secret committees with keys that are erased after one use | It needs another kind of voting key, in the genesis and in both SDKs |

Attestations are no remedy: the first 29 validators of a terminal's order can forge its outcomes, and its gateways see that order for an hour.
The voting has the same limit for a shorter time, because 99 members of a known sample make its validator decide (E1). So assumption 2 stays for as long as the protocol samples.
A receipt is the proof with over f signers, and a shop can require it for a large payment.

**Review.** A model has reviewed the argument, by reading. It holds for sampled proofs, and does not show that the bug has no fix: certificates with over f signers, at least as an option of a terminal, or threshold signatures would close it.

**Attempt, not kept.** A prototype required f+2 signers, with committees of up to 576 and positions of two bytes. The expected failure passed. One run each of
`voltra-lab simulate --validators 1000 --rate 300 --checkout --faulty mixed-basic --seconds 2 --warm-up 1s --timeout 4s --convergence-timeout 5s --seed 4` gave:

| Signers | p50 / p99, ms | Datagrams/s of statements | Of answers | All |
|---|---|---|---|---|
| 122 of 192 | 577 / 641 | 133 | 15 | 2,871 |
| 202 of 404 | 568 / 624 | 280 | 25 | 3,027 |

So it works, and is cheap at that size and load. But it protects no terminal against the adversary of this bug. Every terminal must still accept attestations, which prove refusals and are its fallback, and a gateway can always choose those.
29 keys that it knows for an hour then forge the same outcome. The prototype only makes that adversary choose its terminals.

At 2,000 validators and 15,000 checkouts/s, statements and answers take 457 of 3,246 datagrams a second in a reduced run, whose machines' queues are 90% busy. 402 of 576 would add about 1,000 by calculation, to a network that has [congested](kb23-congested-large-network.md) before.
A reduced run cannot measure that, because it has only 256 validators.

**Second attempt, not kept.** A prototype required f+2 attestations at every size. One run each of
`voltra-lab simulate --attestations-only --validators 1000 --rate 300 --seconds 1 --warm-up 1s --timeout 4s --convergence-timeout 4s --seed 4` gave:

| Attestations | p50 / p99, ms | Datagrams/s of requests | Of attestations | All |
|---|---|---|---|---|
| A threshold of a prefix | 549 / 606 | 18 | 54 | 2,870 |
| 202 | 536 / 605 | 104 | 270 | 3,180 |

It works at that load, with five times the datagrams for each payment. By calculation, a proof at 2,000 validators has at least 32 kB, which takes 4 s at 64 kbit/s, so that terminal would miss the 2 s for every payment.
Both prototypes together, and 2,000 validators at full load, were not run.

**Test.** `TestForgingABatchCertificateTakesOverAFifthOfTheKeys` is expected to fail.
