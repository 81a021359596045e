package adversary

// FloodedPeerCount is the recipient count of each message of a flood.
const FloodedPeerCount = floodedPeerCount

// IsInHalf reports whether a censor ignores a gateway.
var IsInHalf = isInHalf

// UnfundedKey is the wallet of the flooding liars.
var UnfundedKey = unfundedKey
