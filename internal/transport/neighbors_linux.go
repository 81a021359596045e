package transport

import (
	"encoding/binary"
	"net"
	"net/netip"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	neighborCheckInterval = 50 * time.Millisecond
	// The neighbor table is read while 1/backlogDivisor of the send buffer is in use.
	backlogDivisor = 4
	// Without such a backlog, it is read in every neighborRefreshChecks-th check while datagrams are dropped.
	neighborRefreshChecks = 4
)

// neighborFilter drops the datagrams for hosts on a local subnet whose link address is unknown. The kernel would hold
// them for 3 s of ARP or neighbor discovery, and charge them to the send buffer that all peers share.
// Only the goroutine that writes uses it. See journal/bugs/kb510-unresolved-neighbors.md.
type neighborFilter struct {
	// unresolved holds the state of each such host: unix.NUD_INCOMPLETE, or unix.NUD_FAILED once the kernel has given up.
	unresolved map[netip.Addr]uint16
	checkedAt  time.Time
	checkCount int
	hasDropped bool
}

func (s *datagramSocket) checkNeighbors() {
	filter := &s.neighbors
	if time.Since(filter.checkedAt) < neighborCheckInterval {
		return
	}
	filter.checkedAt, filter.checkCount = time.Now(), filter.checkCount+1
	var memory [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(memory))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(s.descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&memory)), uintptr(unsafe.Pointer(&size)), 0) // An error leaves zeros.
	hasBacklog := memory[unix.SK_MEMINFO_WMEM_ALLOC] > memory[unix.SK_MEMINFO_SNDBUF]/backlogDivisor
	if hasBacklog || (filter.hasDropped && filter.checkCount%neighborRefreshChecks == 0) {
		filter.unresolved, filter.hasDropped = readUnresolvedNeighbors(), false
	}
}

func (s *datagramSocket) isUnresolved(address *socketAddress) bool {
	return s.neighbors.unresolved[address.source.Addr()] != 0
}

// dropDatagram has the kernel resolve address again once it has given up. An empty datagram does that, from a socket of its own.
func (s *datagramSocket) dropDatagram(address *socketAddress) {
	filter, host := &s.neighbors, address.source.Addr()
	if filter.hasDropped = true; filter.unresolved[host] != unix.NUD_FAILED {
		return
	}
	filter.unresolved[host] = unix.NUD_INCOMPLETE
	// After an error, the next read of the table causes another attempt.
	if connection, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(address.source)); err == nil {
		_, _ = connection.Write(nil)
		_ = connection.Close()
	}
}

// readUnresolvedNeighbors returns nil if the process may not use netlink.
func readUnresolvedNeighbors() map[netip.Addr]uint16 {
	table, err := syscall.NetlinkRIB(unix.RTM_GETNEIGH, unix.AF_UNSPEC)
	if err != nil {
		return nil
	}
	messages, _ := syscall.ParseNetlinkMessage(table) // NetlinkRIB has parsed them before.
	unresolved := map[netip.Addr]uint16{}
	for _, message := range messages {
		// Each entry is a struct ndmsg, and its first attribute is the host.
		const stateOffset, hostOffset = unsafe.Offsetof(unix.NdMsg{}.State), unix.SizeofNdMsg + unix.SizeofRtAttr
		if entry := message.Data; message.Header.Type == unix.RTM_NEWNEIGH && len(entry) >= hostOffset {
			state, hostEnd := binary.NativeEndian.Uint16(entry[stateOffset:]), unix.SizeofNdMsg+binary.NativeEndian.Uint16(entry[unix.SizeofNdMsg:])
			if host, isIP := netip.AddrFromSlice(entry[hostOffset:hostEnd]); isIP && (state == unix.NUD_INCOMPLETE || state == unix.NUD_FAILED) {
				unresolved[host] = state
			}
		}
	}
	return unresolved
}
