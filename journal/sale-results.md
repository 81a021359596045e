# What a till learns about a sale

## Completeness

**Problem.** A wait promised "all payments that are final by then", and kept that with three timers and a count of gateways. One liar of three still hid a second payment if the honest two took 500 ms.
A proof that took over 5 s was omitted ([KB285](bugs/kb285-slow-proofs.md)), and an invented payment delayed the result by 5 s ([KB198](bugs/kb198-third-gateway-ignored.md)).

**Invariant.** A result is proven, is marked as unproven, or is an error.

| Option | Verdict |
|---|---|
| Longer timers | Each value moves the failure to a slower link, and a liar gets that much delay |
| Attest the list of payers as of a checkpoint | The settled set is keyed by payer and lacks version 1, and the index of sales is incomplete after a state sync. Honest attestors would sign short lists |
| Return at the first verified payment, and mark the list | Chosen. Another payer can pay 1 ms later anyway. A watch reports each payment, and a statement proves completeness |

## Other amounts

**Problem.** 4.00 paid with the reference of a 3.50 request was invisible, because the index hashed the amount. It did so on purpose: otherwise payments of 0.01 bury the real one, and make each query walk all of them under a mutex.

| Option | Bytes for each payment |
|---|---|
| A second record without the amount | About 18 more |
| A second chain through each record | 6 more, and a second table of heads |
| The bucket of the reference until it has 16 records, then that of reference and amount. Chosen | 2 more. The count fits into the spare bits of the head |

So a query for an amount finds every such payment, and the notice of other amounts finds the first 16 of a generation. With the fields of version 2 a record has about 24 bytes, by calculation, and the index grew from 88 to 117 MiB.

| `BenchmarkSaleTable`, three alternating runs on a busy machine | One payment | The search of a new wait |
|---|---|---|
| By amount only | 161, 189, 160 ns | 16, 17, 18 µs |
| With other amounts | 245, 299, 279 ns | 53, 68, 63 µs |
| With a Bloom filter of 6 bits in each head | 260, 264, 282 ns | 27, 29, 28 µs |

A profile put 80% of the search in cache misses on the records of other references, which the filter skips. A request with `other_amounts` searches twice.

An open wait kept its first 32 payments, so a printed code that was watched without a break went blind after them. It keeps the newest now.

## Repeats

**Problem.** A wait for a printed code returned the previous customer's payment. To the network, that call equals the late wait of a till that has reconnected, so only the till can tell them apart.

| Option | Verdict |
|---|---|
| The gateway's `age_ms` | Exact and free, but a claim. It stays as an unverified mark, and decides nothing |
| A start time, compared with certified headers | Headers resolve 2 to 4 s, so a repeat within seconds passes. A till whose clock is ahead rejects real payments |
| A time in each attestation | It changes the leaf that released verifiers hash, and has the same problem with the till's clock |
| The till stores every accepted ID | Exact, but a replaced or second device starts empty |
| A handshake: the newest certified checkpoint n, and the later payments that are provable already | Chosen. It costs a certificate, so a till with a new reference for each sale skips it |

Certificate n+1 exists at the start, so every later payment has an epoch of at least n+2, and no clock can cause a false repeat.
The clock only bounds how old a liar's checkpoint can be. Nothing else can: a recording of an old network looks like the present one.

A wrong first assumption was that the attested epoch could be compared as it is. A verifier accepts attestations of any epoch up to the claimed one, so a gateway could claim a new epoch for an old payment.
With a start, only attestations from n+2 on count for such a claim. If faulty attestors sign lower epochs and the rest miss the threshold, the receipt decides, a few seconds later.

The first version listed recent payments only by reference. On five real validators, a fare with the zero reference then passed a second time within the same epoch.
`BeginSaleFor` asks for the outcome of that payment instead. It omits the signature, so no gateway can cause the repeat that it reports.

A start is not the default, because a late wait and a repeated submission are documented to succeed.

## A start without trust in two lists

**Problem.** A [review](review-fencing-and-proofs.md) showed that a start took one page of 16 payments for all (KB500), and that one liar won if the second list took over 300 ms (KB490).

**Invariant.** The speed of gateways decides when a sale begins, and never which earlier payments its start covers.

| Option | Verdict, by reasoning |
|---|---|
| A wait from the measured round trip | A liar with a shorter link still wins |
| Further pages | A gateway keeps only the newest 32 matches |
| Require the lists of all gateways | One silent gateway stops all sales |
| Always wait for a checkpoint n from after the call | Its reports follow the call, so every earlier payment has an epoch of at most n+1, and no list is needed. But each sale takes seconds, and relies on the till's clock |
| **All lists, or else that checkpoint** | Chosen. A full page counts as no list. A timeout only selects the slower proof |

The cost is the 3 s of clock tolerance and one to two epochs for each sale, while any listed gateway is down or lies.

That left KB505. A till whose clock is d behind cannot tell the network from its recording of d ago, and an honest list lacks a payment that its gateway has not indexed.

## A start with a nonce

**Invariant (R24).** Every payment that was final before the call is a repeat, whatever the gateways and the till's clock do.

| Option | Verdict, by reasoning |
|---|---|
| The till stores accepted IDs | A second or replaced device starts empty |
| Attestors sign their position with a nonce | Wrong, although it was the proposal: an attestation has only one honest signer, and the adversary picks one that lags |
| A quorum signs it | 1,200 signatures for each sale at 2,000 validators, from a new kind of collection |
| An attestor waits until a certified proposal holds a report that it signed after the probe | No read poll, but about one more epoch |
| **An attestor first gets the evidence of a current read** | Chosen. The probe is an expired payment that nobody can sign, so no route, message or verifier is new |

The first draft began the sale at header A+1. But an earlier payment can have a second entry in the next epoch, which an honest attestor can decide first. So one epoch stays between them, which the lists had overlooked too.
A gateway takes no attestation of a probe beyond its own checkpoint. With the tolerance of other refusals, one liar would add four epochs to each start.

The lists, `EarlierKeys`, `BeginSaleFor` and the clock check are deleted. The cost is that every start takes two to three epochs, where it took a few round trips with honest gateways. Six starts on an idle devnet of five processes took 3.9 to 4.7 s. A till hides that by beginning each sale when the previous one ends.
The four tests of the lists and the one of an old checkpoint became `TestLyingGatewaysNeitherAdvanceNorDelayAStart` and `TestSaleBeginsOnlyAtTheCertificateOfItsCheckpoint`.

## Replaced tests

Eleven tests in `client/wait_test.go` and `known_delays_test.go`, and five in `wait.test.js`, required that `WaitForPayments` returns a second payment, or that a liar delays only one wait.
`TestNoGatewayHidesAPaymentFromAWatch` and its TypeScript twin require both payments from a watch, with those gateways and with delays up to 800 ms and proofs after 6 s. `TestUnprovenClaimDelaysNoWait` allows 250 ms where they allowed 5.2 s.
`TestWaitIsQuickThroughFaultyGateways` requires only the first payment from a wait beside a gateway that hides the second.
Two browser tests made unmatched money with another amount, which the page now shows with its sale, so they use another reference. A third invalidates a signature by the expiry, because version 2 has no `sequence`.
