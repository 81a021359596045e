package segment

import (
	"errors"
	"syscall"
)

// blockSize is the unit in which a file system returns read errors.
const blockSize = 4096

// zeroUnreadableBlocks replaces each unreadable block that Append can reach. The kernel reads a block before
// it changes a part of it, so only a write of the whole block succeeds.
func (f *File) zeroUnreadableBlocks() error {
	block := make([]byte, blockSize)
	for offset := f.end - f.end%blockSize; offset < f.size; offset += blockSize {
		err := f.readAt(block[:min(blockSize, f.size-offset)], offset)
		if errors.Is(err, syscall.EIO) {
			clear(block)
			err = f.writeAt(block, offset)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
