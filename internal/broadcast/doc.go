// Package broadcast selects the route of a batch by the size of the network.
//
// # Routes
//
//   - Up to 32 validators, the batcher sends the batch directly to everyone.
//   - Up to 128, it sends each relay one Reed-Solomon shard, which the relay forwards at once to a share of the
//     validators.
//   - In a larger network, each relay adds its shard to its next status (sample.go).
//
// A large network is limited by its count of datagrams, and the last route adds almost none. With 2,000 validators, a
// validator already gets a status from each of its 196 members in every round. Each member serves it one lane, so about
// 24 members bring shards of a batch, and any 13 of those decode it.
//
// The payloads of a checkpoint take one of the first two routes at every size. docs/formats/shard.md has the details.
package broadcast
