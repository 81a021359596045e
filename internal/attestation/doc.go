// Package attestation selects and asks attestors by the rules below.
//
// Above 128 validators, package certifier proves most final payments instead.
//
// # Selection
//
// A terminal needs attestations from a threshold of a prefix of its order. The gateway measures how long after its own
// outcome each attestor answers, and asks only the fastest ones that a threshold needs, plus a margin (selection.go).
// Its choice does not affect safety, because the terminal checks the threshold itself. The table shows how many it
// asks.
//
//	Validators  Required            A fifth known faulty  None known  Unmeasured or contested
//	20          6                   10                    10          10
//	64          14                  21                    21          28
//	256         53                  73                    73          96
//	2,000       61 of the first 96  about 77              85          96
//
// The margin lets a fifth of the asked attestors miss, and grows with the share of lost answers, up to the last column.
// The gateway asks the terminal's whole list if the answers stop short of the threshold, or at once if too few of the
// prefix answer at all (collection.go). While an outage stalls the rounds, it asks the validators that have taken part
// in the last checkpoint, with a quarter to spare (outage.go).
//
// # Requests
//
// A request leaves when two rounds remain. It is one datagram for each attestor, and also covers the gateway's younger
// payments. It normally names the entry of a payment. It holds the payment itself if that is contested, has no entry
// yet, or gets another entry that overtakes the named one. Above 768 validators it always holds the payment, and names
// get no answer, so that no gateway can cause much more traffic than it sends (request.go).
//
// A till that waits for a wallet's payment gets its attestations in the same way, from any validator. If a request
// arrives after the outcome, the attestor answers at once, and not in its next round. In a congestion such a request
// waits for the gateway's tick and names the entry, so that a late wait costs no more than a timely one.
package attestation
