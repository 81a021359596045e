//go:build !amd64

package sha256batch

func (h *Hasher) hashInVectors(int) bool { return false }

func prefetchLines(*byte, int) {}

func (*Hasher) hashInPairs(int) int { return 0 }
