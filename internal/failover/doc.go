// Package failover selects the gateways of a payment by the rules below. The TypeScript SDK has the same policy, and
// terminal.go has the constants.
//
// # Hedging
//
// A payment normally goes to the best gateway alone. The exceptions are these:
//
//   - Without an answer within the hedge delay, the payment goes to one more gateway, and again at doubling intervals,
//     to up to four at once.
//   - It goes to three at once if no gateway has delivered a verified outcome yet, or if the best two are overdue.
//   - It goes to two at once if the best one is overdue, or if the client was idle for 5 minutes.
//   - Every 32nd payment goes to the best gateway and a random one.
//   - After a decline that the void does not settle, the payment goes to the next gateway.
//   - After the answer that a gateway has forgotten it, it goes to an untried one at once and without budget, to find an archive.
//
// The hedge delay is just above the p95 of the client's recent latencies. It starts at 700 ms, and never exceeds 3 s.
// The latency of a payment that got a 429 counts from its successful request. A
// gateway is overdue from a request that takes longer until one that does not. An overdue gateway may also answer no
// later request, and nothing for half of the hedge delay, as after a power loss. All waiting payments then go to two
// other gateways. So does a payment that has itself waited for half of the hedge delay behind that request. These
// requests have a reserve beside the budget.
//
// # Ranking
//
// A gateway moves to the last rank when it fails, is unavailable, makes an unproven claim, declines a payment that then
// gets an outcome, or answers clearly later than another. The first gateway also does if it had a payment alone until
// the hedge, or if its last 16 payments took clearly longer than one that also went to another gateway. In Go, a
// gateway that answers clearly earlier than the first takes its rank. A gateway that has been delivering and answers 429
// moves only behind the other such gateways, and to the last rank once another one delivers that payment.
//
// # Budget
//
// Every request after a payment's first draws on a budget, which prompt payments refill, so hedges become rare when the
// whole network is slow. Without budget, a payment has one request at a time, and at most one a second, or after a 429
// one whenever its age has doubled. After a 429 or 503
// it then also waits for Retry-After, up to 4 s, except that a 503 keeps it from no other gateway that has been
// delivering. A payment that has drawn 8 requests, in all of its submissions, leaves half of the initial budget and
// reserve to the others. While both are empty, one new payment a second still leaves a silent gateway.
//
// Once three gateways have answered 429, requests after a payment's first wait while the payers that were declined or
// repeated in the last second outnumber the verified payments. A gateway that has answered no 429 still gets those
// requests while it shows spare capacity, or while the budget lasts and no silence suggests full links. Once three
// gateways have taken over 250 ms for a 429 or 503, the links are full, and those exceptions end.
//
// Hedges, and retries after 2 s, have a low priority, which a gateway near its limit declines first.
package failover
