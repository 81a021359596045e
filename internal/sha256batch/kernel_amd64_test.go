package sha256batch

import "testing"

func TestDigestsMatchWithoutAVX512(t *testing.T) {
	defer func(previous bool) { hasVectorSupport = previous }(hasVectorSupport)
	hasVectorSupport = false
	TestDigestsMatchStandardLibrary(t)
}
