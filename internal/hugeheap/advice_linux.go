package hugeheap

import "golang.org/x/sys/unix"

func adviseHugePages(chunk []byte) {
	_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE) // The memory works without the advice.
}
