// Package certifier makes the batch certificates of a network with partial samples (R23). Their cost depends on the
// number of batches and gateways, and not on the number of terminals. It does no I/O and reads no clock.
//
//	committee of the lane --- signature ---> aggregators of the lane <--- request ---- gateway
//	                                                                 --- signatures -->
//
// # Signers
//
// Each epoch has a committee for each lane, from the certificate that opened the epoch. A member signs a batch once
// all but batchcert.MaxExcludedCount of its entries are final, and again when more of them are (signer.go). A validator
// that has not applied that certificate since its start neither signs nor aggregates, and as a gateway uses attestations.
//
// # Aggregators
//
// A lane has up to 16 aggregators, of which one changes every 64 epochs. Nothing trusts them. An aggregator answers a
// request once a threshold of valid signatures covers one of its entries (aggregator.go).
//
// # Gateways
//
// A gateway asks when it first sees an entry, and then serves all terminals of that batch from the answer. It asks the two
// aggregators that were the first to answer its last request, and a third one for every 16th batch or after a failure (ranking.go).
// Its timeouts count rounds from its own outcome, so they grow when the network slows. After the first it asks other
// aggregators for the missing signatures, and after the second it uses attestations (fetcher.go).
// An incomplete answer shortens the first. It verifies the answers in jobs (answers.go).
package certifier
