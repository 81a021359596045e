package ledger

import "golang.org/x/sys/unix"

// mapMemory returns zeroed anonymous memory, in huge pages if it is large and the kernel has them, or nil on failure.
func mapMemory(size int) []byte {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil
	}
	if size >= minRegionBytes {
		_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // A failure only costs speed.
	}
	return memory
}

func unmapMemory(memory []byte) { _ = unix.Munmap(memory) }
