package segment

import (
	"encoding/binary"
	"errors"

	"voltra.dev/voltra/internal/storage/disk"
)

// salvageBlockBytes is the unit in which a disk fails to read.
const salvageBlockBytes = 4096

// SkipDamage continues after Scan has failed, in a file whose tags are consecutive. lostTag is that of the invalid frame,
// and endTag exceeds every tag. It returns a lost Frame for each tag before the next valid frame, and then that frame,
// after which it positions the file. Without a valid frame it returns none.
func (f *File) SkipDamage(lostTag, endTag uint64) (frames []Frame, err error) {
	start, end := f.end, min(f.header.syncedEnd, f.size)
	content := make([]byte, max(end-start, 0))
	for offset := start; offset < end; {
		blockEnd := min(offset-offset%salvageBlockBytes+salvageBlockBytes, end)
		if err := f.readAt(content[offset-start:blockEnd-start], offset); err != nil && !errors.Is(err, disk.ErrDamaged) {
			return nil, err
		}
		offset = blockEnd
	}
	for offset := start + frameHeaderSize; offset+frameHeaderSize < end; offset++ {
		found, chain := decodeUnchainedFrame(content[offset-start:], offset)
		if found.Tag <= lostTag || found.Tag >= endTag || !f.isIntactFrame(found, chain, content[offset-start+frameHeaderSize:]) {
			continue
		}
		for tag := lostTag; tag < found.Tag; tag++ {
			frames = append(frames, Frame{Tag: tag, offset: start, previousChain: f.chain})
		}
		f.end, f.chain = found.getEnd(), chain
		return append(frames, found), nil
	}
	return nil, nil
}

// decodeUnchainedFrame also returns the stored header checksum, which it cannot verify without the previous one.
func decodeUnchainedFrame(encoded []byte, offset int64) (frame Frame, chain uint32) {
	frame, _, _ = decodeFrame((*[frameHeaderSize]byte)(encoded), offset, 0)
	return frame, binary.LittleEndian.Uint32(encoded[frameHeaderSize-4:])
}

// isIntactFrame verifies the payload of frame, with which content starts, and that a frame with the seed chain or the synced end follows.
func (f *File) isIntactFrame(frame Frame, chain uint32, content []byte) bool {
	if frame.IsLost() || int64(frame.size) > int64(len(content)) {
		return false
	}
	hasSuccessor := frame.getEnd() == f.header.syncedEnd
	if following := content[frame.size:]; len(following) >= frameHeaderSize {
		_, _, hasSuccessor = decodeFrame((*[frameHeaderSize]byte)(following), frame.getEnd(), chain)
	}
	return hasSuccessor && ComputeChecksum(0, content[:frame.size]) == frame.payloadChecksum
}

// IsLost reports whether SkipDamage has returned f in place of a damaged frame. Rewind then positions the file at the
// start of that damage. A caller that discards the frame after lost ones must discard those too.
func (f Frame) IsLost() bool { return f.size == 0 }
