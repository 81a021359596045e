# Journal

One entry for each key decision: the problem, the options with their numbers, what failed, and the choice.

| Topic | Entries |
|---|---|
| Voting | [The voting rule](voting-rule.md), [parameters](parameters.md), [round count](round-count.md), [test of the bound](bound-test.md), [preference between rivals](preference-rule.md), [the fast path](fast-path.md), [round pacing](round-pacing.md), [ticks](tick.md), [interim steps](interim-steps.md), [status size](status-size.md), [status counting](status-counting.md), [exceptions under load](exceptions-under-load.md), [settled requests](settled-requests.md), [the choice of a coin](choice-of-a-coin.md) |
| Checkpoints | [Agreement](checkpoint-agreement.md), [proposal size](proposal-size.md), [traffic](checkpoint-traffic.md), [unbalanced lanes](lane-balance.md), [lanes in a congestion](lanes-in-a-congestion.md), [saturated hosts](saturated-hosts.md), [the critical path of a round](round-critical-path.md), [restart](restart.md), [old disks](disk-identity.md), [catch-up](catch-up.md), [vetoes](vetoes.md), [two clocks](clocks.md), [failure detector](failure-detector.md), [pace](checkpoint-pace.md), [stalled rounds](stalled-checkpoints.md), [outages and slow views](outage-costs.md) |
| Network | [Transport](transport.md), [path probing](path-probing.md), [fair limits](fair-limits.md), [broadcast](broadcast.md), [traffic](traffic.md), [budgets of peers](peer-budgets.md), [egress scheduler](egress.md) |
| State | [Account tree](account-tree.md), [state growth](state-growth.md), [the soak](soak.md), [current reads](read-freshness.md), [payment history](payment-history.md), [the back office](back-office.md), [fencing register](fencing-register.md), [damage detection](storage-damage-detection.md), [statement proofs](statement-proofs.md), [archive growth](archive-growth.md), [archive repair](archive-repair.md), [restore from an archive](archive-restore.md), [proven balances](proven-balances.md), [reserves](reserves.md), [key replacement](key-replacement.md) |
| Terminals | [Gateway failover](gateway-failover.md), [silent gateways](silent-gateways.md), [slow links](slow-links.md), [voids](voids.md), [wallet](wallet.md), [refunds, tips and lists](refunds-tips-and-lists.md), [overload](overload.md), [admission](admission.md), [admission by queue delay](queue-delay-admission.md), [client cost](client-cost.md), [API cost](api-cost.md), [the HTTP/2 server](http2-server.md), [turns of connections](connection-turns.md), [slow batchers](slow-batchers.md), [many payments in one request](payment-batches.md), [attestations](attestations.md), [the terminal's proof](terminal-proof.md), [batch certificates](batch-certificates.md), [strict attestations](strict-attestations.md), [terminal page](terminal-page.md), [waiting for a payment](payment-wait.md), [results of a sale](sale-results.md), [the wallet's state machine](wallet-state-machine.md), [the TypeScript wallet](typescript-wallet.md) |
| Cost | [Baseline](baseline.md), [CPU](cpu.md), [batch verifier](batch-verifier.md), [half-aggregation](half-aggregation.md), [work per payment](payment-pipeline.md), [event loop](event-loop.md), [its costs under load](event-loop-costs.md), [wake-ups](wake-ups.md), [process delay](process-delay.md), [slack with AVX2](processor-slack.md), [the highest rate](highest-rate.md), [idle cost](idle-cost.md), [costs of the fast path](fast-path-costs.md), [where the time goes](where-the-time-goes.md) |
| Operations | [What an operator needs daily](operator-tools.md), [changing the validators](membership.md), [keys without a pause](key-handover.md), [governance](governance.md), [the first wire version](genesis-wire-version.md), [their promise checks](membership-scenarios.md), [rolling upgrades](rolling-upgrades.md), [terminals that follow them](terminals-follow-changes.md) |
| Testing | [Earlier reproductions](check-of-earlier-reproductions.md), [the CI](ci-time.md), [simulator](simulator.md), [its processor model](processor-model.md), [checkouts and repeats](checkout-workload.md), [load generator](load-generator.md), [fault testing](fault-testing.md), [safety review](safety-review.md), [full size](full-scale.md), benchmarks [before](earlier-benchmarks.md) the fast path, [with the first one](first-fast-path-benchmarks.md) and [before the event loop's savings](benchmarks-before-the-event-loop-savings.md) |
| Reviews | [Ranged payments](review-ranged-payments.md), [vetoes, clocks and the restore](review-vetoes-clocks-restore.md), [fencing and proofs](review-fencing-and-proofs.md), [stability](review-stability-changes.md), [configurations](review-configurations.md), [suspension and adoption](review-suspension-and-adoption.md), [received batches and the key file](review-received-batches-and-keys.md), [wallets and SDKs](check-of-wallets-and-sdks.md), [retail](check-of-retail.md), [the clients](check-of-the-clients.md), [features in combination](check-of-combined-features.md), [faults and the upgrade](check-of-faults-and-upgrade.md), [certificates, reserves and versions](review-certificates-reserves-versions.md), [the promises of wire version 9](check-of-wire-version-9.md), [released data and programs](check-of-the-release.md), [weakened tests](review-weakened-tests.md) |
| Code structure | [Packages of the replica](replica-packages.md), [packages of a gateway](gateway-packages.md) |

The files in [bugs/](bugs) each describe one bug: how it showed, its cause, the fix or the failed attempts, and its test. All testers and reviewers were models.
[The checks of those fixes](correctness-checks.md) has their cost, and the runs that cover several.
