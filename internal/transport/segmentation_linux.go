package transport

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// With UDP segmentation offload, consecutive datagrams for one peer pass the kernel's network stack as one message.
// They are still separate datagrams on the link. See journal/wake-ups.md.

// segmentControl is the control message UDP_SEGMENT.
type segmentControl struct {
	header       unix.Cmsghdr
	segmentBytes uint16
}

// attachControl makes the kernel cut the message of header into datagrams of segmentBytes.
func (c *segmentControl) attachControl(header *unix.Msghdr, segmentBytes int) {
	*c = segmentControl{header: unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}, segmentBytes: uint16(segmentBytes)}
	c.header.SetLen(unix.CmsgLen(int(unsafe.Sizeof(c.segmentBytes))))
	header.Control = (*byte)(unsafe.Pointer(c))
	header.SetControllen(int(unsafe.Sizeof(*c)))
}

// supportsSegmentation is false for a kernel that would ignore the control message and send one large datagram.
func supportsSegmentation(descriptor int) bool {
	_, err := unix.GetsockoptInt(descriptor, unix.SOL_UDP, unix.UDP_SEGMENT)
	return err == nil
}

// isSegmentationError reports whether errno can mean that a route lacks checksum offload, or that a segment exceeds its MTU.
func isSegmentationError(errno unix.Errno) bool {
	return errno == unix.EIO || errno == unix.EINVAL || errno == unix.EMSGSIZE
}

// countSegments returns how many of the first datagrams can form one message: they have one address
// and one size, except that the last can be smaller.
func countSegments(datagrams []datagram) int {
	first, count := datagrams[0], 1
	for count < len(datagrams) && (count+1)*len(first.data) <= maxDatagramBytes && len(datagrams[count-1].data) == len(first.data) &&
		datagrams[count].address == first.address && len(datagrams[count].data) <= len(first.data) {
		count++
	}
	return count
}
