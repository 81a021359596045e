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
