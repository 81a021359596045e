package transport

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const canBatchReads = true

// socketAddress is a struct sockaddr_in or sockaddr_in6.
type socketAddress struct {
	storage [unix.SizeofSockaddrInet6]byte
	size    uint32
	source  netip.AddrPort
}

func (a *socketAddress) String() string { return a.source.String() }

// multiMessageHeader is struct mmsghdr.
type multiMessageHeader struct {
	header unix.Msghdr
	size   uint32
}

// datagramSocket is a blocking UDP socket outside the Go network poller. The poller would wake
// a thread for every datagram, even while the receiver sleeps (journal/transport.md).
// Calls that cannot block are raw, because any other system call wakes the runtime's monitor
// thread (journal/cpu.md). One goroutine reads and one writes.
type datagramSocket struct {
	descriptor         int
	isIPv6             bool
	waiter             *readWaiter
	receiveBufferBytes int
	sendBufferBytes    int

	readStorage []byte // an anonymous mapping: only the pages that datagrams touch become resident
	readHeaders [readBatchSize]multiMessageHeader
	readVectors [readBatchSize]unix.Iovec
	readSources [readBatchSize][unix.SizeofSockaddrInet6]byte
	packets     [readBatchSize][]byte
	// arrival is the control message of the first packet of a read.
	arrival struct {
		header unix.Cmsghdr
		time   unix.Timespec
	}

	neighbors    neighborFilter
	writeHeaders [maxBatchDatagrams]multiMessageHeader
	writeVectors [maxBatchDatagrams]unix.Iovec
}

func listenDatagrams(address string) (*datagramSocket, error) {
	descriptor, err := bindDetachedSocket(address)
	if err != nil {
		return nil, err
	}
	s := &datagramSocket{descriptor: descriptor}
	domain, domainError := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DOMAIN)
	s.isIPv6 = domain == unix.AF_INET6
	s.readStorage, err = unix.Mmap(-1, 0, readBatchSize*readBufferBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err = errors.Join(err, domainError, unix.SetNonblock(descriptor, false)); err != nil {
		return nil, errors.Join(err, s.close())
	}
	if s.waiter, err = newReadWaiter(descriptor); err != nil {
		return nil, errors.Join(err, s.close())
	}
	// The FORCE options need CAP_NET_ADMIN. The plain ones are capped by net.core.rmem_max and wmem_max.
	for _, options := range [][2]int{{unix.SO_RCVBUFFORCE, unix.SO_RCVBUF}, {unix.SO_SNDBUFFORCE, unix.SO_SNDBUF}} {
		if unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, options[0], SocketBufferBytes) != nil {
			_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, options[1], SocketBufferBytes)
		}
	}
	// Linux reports twice the granted size.
	doubledBytes, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	s.receiveBufferBytes = doubledBytes / 2
	doubledBytes, _ = unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF)
	s.sendBufferBytes = doubledBytes / 2
	// The kernel neither fragments nor trusts ICMP, so probes measure the path. An IPv6 socket also carries IPv4.
	_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	if s.isIPv6 {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_DONTFRAG, 1)
	}
	// The timeout bounds Close on a kernel where shutdown does not interrupt a blocked call.
	_ = unix.SetsockoptTimeval(descriptor, unix.SOL_SOCKET, unix.SO_SNDTIMEO, &unix.Timeval{Sec: 1})
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	s.readHeaders[0].header.Control = (*byte)(unsafe.Pointer(&s.arrival))
	for index := range s.readHeaders {
		s.readVectors[index].Base = &s.readStorage[index*readBufferBytes]
		s.readVectors[index].SetLen(readBufferBytes)
		s.readHeaders[index].header.Iov = &s.readVectors[index]
		s.readHeaders[index].header.SetIovlen(1)
		s.readHeaders[index].header.Name, s.readHeaders[index].header.Namelen = &s.readSources[index][0], unix.SizeofSockaddrInet6
	}
	return s, nil
}

// bindDetachedSocket returns a duplicate of a socket of package net, and closes the original.
func bindDetachedSocket(address string) (descriptor int, err error) {
	connection, err := net.ListenPacket("udp", address)
	if err != nil {
		return 0, err
	}
	defer func() { _ = connection.Close() }()
	raw, err := connection.(*net.UDPConn).SyscallConn()
	if err != nil {
		return 0, err
	}
	controlError := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return descriptor, errors.Join(controlError, err)
}

func (s *datagramSocket) encodeAddress(address netip.AddrPort) *socketAddress {
	ip := address.Addr().Unmap()
	encoded := &socketAddress{source: netip.AddrPortFrom(ip, address.Port())}
	binary.BigEndian.PutUint16(encoded.storage[2:], address.Port())
	if ip.Is4() && !s.isIPv6 {
		binary.NativeEndian.PutUint16(encoded.storage[:], unix.AF_INET)
		*(*[4]byte)(encoded.storage[4:]), encoded.size = ip.As4(), unix.SizeofSockaddrInet4
	} else {
		binary.NativeEndian.PutUint16(encoded.storage[:], unix.AF_INET6)
		*(*[16]byte)(encoded.storage[8:]), encoded.size = ip.As16(), unix.SizeofSockaddrInet6
	}
	return encoded
}

// readBatch returns up to readBatchSize packets, which are valid until the next call. It can return none.
func (s *datagramSocket) readBatch(shouldBlock bool) ([][]byte, error) {
	s.arrival.time = unix.Timespec{}
	s.readHeaders[0].header.SetControllen(int(unsafe.Sizeof(s.arrival)))
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(s.descriptor), uintptr(unsafe.Pointer(&s.readHeaders)), readBatchSize, unix.MSG_DONTWAIT, 0, 0)
	if errno == unix.EAGAIN && shouldBlock {
		if err := s.waiter.waitUntilReadable(); err != nil {
			return nil, err
		}
		return s.readBatch(false)
	}
	if errno == unix.EAGAIN || errno == unix.EINTR {
		return nil, nil
	}
	if errno != 0 {
		return nil, os.NewSyscallError("recvmmsg", errno)
	}
	for index := range int(count) {
		s.packets[index] = s.readStorage[index*readBufferBytes:][:s.readHeaders[index].size]
	}
	return s.packets[:count], nil
}

// getSource returns the sender of the packet at index of the last read.
func (s *datagramSocket) getSource(index int) netip.AddrPort {
	source := &s.readSources[index]
	ip := netip.AddrFrom4([4]byte(source[4:]))
	if s.isIPv6 {
		ip = netip.AddrFrom16([16]byte(source[8:]))
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(source[2:]))
}

// getArrivalNanos returns the Unix time at which the kernel received the first packet of the last read, or 0.
func (s *datagramSocket) getArrivalNanos() int64 { return s.arrival.time.Nano() }

// writeBatch sends a prefix of at most maxBatchDatagrams datagrams. An error belongs to datagrams[sentCount].
func (s *datagramSocket) writeBatch(datagrams []datagram) (sentCount int, err error) {
	if s.checkNeighbors(); s.isUnresolved(datagrams[0].address) {
		s.dropDatagram(datagrams[0].address)
		return 0, unix.EHOSTUNREACH
	}
	for index, outbound := range datagrams {
		if s.isUnresolved(outbound.address) {
			datagrams = datagrams[:index]
			break
		}
		s.writeVectors[index].Base = &outbound.data[0]
		s.writeVectors[index].SetLen(len(outbound.data))
		header := &s.writeHeaders[index].header
		header.Name, header.Namelen, header.Iov = &outbound.address.storage[0], outbound.address.size, &s.writeVectors[index]
		header.SetIovlen(1)
	}
	result, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(s.descriptor), uintptr(unsafe.Pointer(&s.writeHeaders)), uintptr(len(datagrams)), unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT, 0, 0)
	if errno == unix.EAGAIN {
		result, _, errno = unix.Syscall6(unix.SYS_SENDMMSG, uintptr(s.descriptor), uintptr(unsafe.Pointer(&s.writeHeaders)), uintptr(len(datagrams)), unix.MSG_NOSIGNAL, 0, 0)
	}
	switch errno {
	case 0:
		return int(result), nil
	case unix.EINTR:
		return 0, nil
	default:
		return 0, os.NewSyscallError("sendmmsg", errno)
	}
}

// interrupt wakes a blocked read or write. shutdown does that although it returns ENOTCONN.
func (s *datagramSocket) interrupt() {
	s.waiter.interrupt()
	_ = unix.Shutdown(s.descriptor, unix.SHUT_RDWR)
}

// close must not be called during a read or write.
func (s *datagramSocket) close() error {
	var unmapError, waiterError error
	if s.waiter != nil {
		waiterError = s.waiter.close()
	}
	if s.readStorage != nil {
		unmapError = unix.Munmap(s.readStorage)
	}
	return errors.Join(unmapError, waiterError, unix.Close(s.descriptor))
}

// configureStream makes a stream fail once its data is unacknowledged for streamTimeout. Otherwise the
// retransmission backoff would stall the stream long after a partition has healed.
func configureStream(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(streamTimeout.Milliseconds()))
	})
}
