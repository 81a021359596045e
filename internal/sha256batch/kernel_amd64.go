package sha256batch

import (
	"crypto/sha256"

	"github.com/klauspost/cpuid/v2"
	"golang.org/x/sys/cpu"
)

// minVectorCount messages take about as long one by one as all lanes take in vectors.
const minVectorCount = 5

var hasVectorSupport = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL

// hashMessages hashes 16 consecutive padded messages of blockCount blocks each. tools/asmgen generates it.
//
//go:noescape
func hashMessages(digests *[LaneCount][sha256.Size]byte, state *[8][LaneCount]uint32, messages *byte, blockCount int)

// hashInVectors fills h.digests, or returns false if that is impossible or slower.
func (h *Hasher) hashInVectors(count int) bool {
	if !hasVectorSupport || count < minVectorCount {
		return false
	}
	var state [8][LaneCount]uint32
	hashMessages(&h.digests, &state, &h.padded[0], h.paddedSize/sha256.BlockSize)
	return true
}

var hasSHAExtensions = cpu.X86.HasAVX && cpuid.CPU.Has(cpuid.SHA)

// hashPair is hashMessages for 2 messages, with the SHA extensions. tools/asmgen generates it.
//
//go:noescape
func hashPair(digests *[2][sha256.Size]byte, messages *byte, blockCount int)

// hashInPairs fills h.digests before the returned lane.
func (h *Hasher) hashInPairs(count int) (lane int) {
	for ; hasSHAExtensions && lane+1 < count; lane += 2 {
		hashPair((*[2][sha256.Size]byte)(h.digests[lane:]), &h.padded[lane*h.paddedSize], h.paddedSize/sha256.BlockSize)
	}
	return lane
}

// prefetchLines starts to load count cache lines, at least 1. tools/asmgen generates it.
//
//go:noescape
func prefetchLines(address *byte, count int)
