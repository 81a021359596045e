// Package catchup downloads bundles by the rules below. docs/reference/storage.md has the upload limits.
//
// # Steps
//
// A validator that is behind downloads up to eight bundles at once. The network ID fixes 12 providers for each
// validator, and a hash of the highest certificate number adds 8 backups.
//
//   - The validator asks its providers for their progress, and requests each bundle from one that has replied and holds
//     it.
//   - A peer announces a bundle with a datagram, and then sends it on the stream.
//   - Without that notice, the validator soon requests the lowest missing bundle from another peer. With it, the
//     timeout follows the last measured rate and the size, up to eight times that of the other bundles or of a live
//     epoch. It doubles with each further copy in transit, because every copy slows the rest (bundles.go). A late
//     answer is always accepted.
//   - A provider that had a timeout is asked last for a while. If no other is left, the backups are asked too.
//   - If no member announces the next bundle, or no certificate forms, the peers without a seat are asked too (non_members.go).
//   - After 10 s without a certificate, an answer that the bundle is pruned makes the validator ask another one in each
//     tick, until one announces the bundle or 12 have pruned it.
package catchup
