package node

import "testing"

func TestGCHeadroomIgnoresPointerFreeHeap(t *testing.T) {
	const scannableBytes = 20 << 20
	for _, liveBytes := range []uint64{30 << 20, 200 << 20, 700 << 20, 2 << 30} {
		headroomBytes := liveBytes * uint64(computeGCPercent(liveBytes, scannableBytes, 0)) / 100
		if headroomBytes < baseHeadroomBytes || headroomBytes > baseHeadroomBytes+(1+extraHeadroomFactor)*scannableBytes {
			t.Errorf("a live heap of %d MiB gets a headroom of %d MiB", liveBytes>>20, headroomBytes>>20)
		}
	}
}

func TestExtraGCHeadroomIsLimited(t *testing.T) {
	const liveBytes = 1 << 30
	if headroomBytes := liveBytes / 100 * computeGCPercent(liveBytes, liveBytes, 0); headroomBytes > baseHeadroomBytes+liveBytes+maxExtraHeadroomBytes {
		t.Errorf("a scannable heap of 1 GiB gets a headroom of %d MiB", headroomBytes>>20)
	}
}

func TestMemoryOfClientsGetsNoExtraGCHeadroom(t *testing.T) {
	const liveBytes = 256 << 20
	if headroomBytes := liveBytes / 100 * computeGCPercent(liveBytes, liveBytes, liveBytes); headroomBytes > baseHeadroomBytes+liveBytes {
		t.Errorf("256 MiB of held requests get a headroom of %d MiB", headroomBytes>>20)
	}
}

func TestSmallHeapFillsTheResidentSizeAndALargeOneGetsNoMore(t *testing.T) {
	for _, liveBytes := range []uint64{runtimeMinHeapBytes, 30 << 20, 300 << 20} {
		if goalBytes := liveBytes + liveBytes*uint64(computeFillPercent(liveBytes, residentHeapBytes))/100; goalBytes > residentHeapBytes || goalBytes < residentHeapBytes/100*99 {
			t.Errorf("a live heap of %d MiB gets a goal of %d MiB", liveBytes>>20, goalBytes>>20)
		}
	}
	if percent := computeFillPercent(2*residentHeapBytes, residentHeapBytes); percent != 0 {
		t.Errorf("a heap above the resident size gets %d%%, expected 0", percent)
	}
}

func TestOnlyALargeNetworkHasAResidentHeapByDefault(t *testing.T) {
	for _, test := range []struct{ configuredMiB, validatorCount, expectedBytes int }{{0, 256, 0}, {0, 257, 512 << 20}, {256, 5, 256 << 20}, {1, 2000, 1 << 20}} {
		if actual := chooseResidentHeapBytes(test.configuredMiB, test.validatorCount); actual != test.expectedBytes {
			t.Errorf("%+v: the resident heap has %d bytes", test, actual)
		}
	}
}
