// Package statesync downloads an image by the rules below. docs/reference/storage.md has the upload limits.
//
// # When a validator downloads an image
//
// A validator downloads an image if its peers' logs do not reach back to its disk, or if it starts more than an image
// interval behind. One that falls as far behind while it runs does so only if its replay would take over a minute, the
// image is smaller, the others form checkpoints without it, and a bare quorum could confirm its disk. In a network
// without a quorum, one peer's answer that it has pruned its log suffices after 22 s.
//
// # Steps
//
//   - The validator asks 24 random peers for their newest image, and picks the one a third of the way down from the
//     newest offer at a multiple of the interval. If three rounds bring no such offer, it tries any other offer once,
//     because a restore from an archive can leave such an image. While over a fifth of the validators lack the image,
//     its holders can all be faulty, so the validator asks again after 10 s, or after 0.5 s if all of those have pruned
//     it.
//   - It verifies the two certificates, and the chunk hashes against the certified root.
//   - It fetches chunks of 65,536 accounts from up to 16 peers at once, and verifies each before it stores it. It does
//     not ask a peer again that has sent an invalid chunk, and requests a chunk that is late at the end from another
//     peer. On a slow link the timeouts grow, and it asks as few as 2 peers.
//   - The complete chunks of created keys come first. They are most of the bytes, and every later image has them too.
//     The validator then asks for offers again, and fetches the other chunks of the newest image.
//   - It installs the image, and catches up from the peers' logs.
//
// After a restart or a change of the image, the download keeps each chunk whose hash is unchanged.
// The peers keep the image for 2 minutes after its last request.
package statesync
