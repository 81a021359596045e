//go:build !linux

package transport

import (
	"net"
	"net/netip"
	"syscall"
	"time"
)

const canBatchReads = false

type socketAddress = netip.AddrPort

// datagramSocket is the portable UDP socket, with one system call per datagram.
type datagramSocket struct {
	connection  *net.UDPConn
	readStorage [readBufferBytes]byte
	packets     [1][]byte
	source      netip.AddrPort

	receiveBufferBytes, sendBufferBytes int
}

func listenDatagrams(address string) (*datagramSocket, error) {
	connection, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	s := &datagramSocket{connection: connection.(*net.UDPConn)}
	// BSD kernels refuse a size over their limit instead of capping it.
	for size := SocketBufferBytes; size >= readBufferBytes; size /= 2 {
		if s.connection.SetReadBuffer(size) == nil && s.connection.SetWriteBuffer(size) == nil {
			s.receiveBufferBytes, s.sendBufferBytes = size, size
			break
		}
	}
	return s, nil
}

func (s *datagramSocket) encodeAddress(address netip.AddrPort) *socketAddress {
	unmapped := netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
	return &unmapped
}

// readBatch always blocks, and returns one packet, which is valid until the next call.
func (s *datagramSocket) readBatch(bool) ([][]byte, error) {
	size, source, err := s.connection.ReadFromUDPAddrPort(s.readStorage[:])
	if err != nil {
		return nil, err
	}
	s.packets[0], s.source = s.readStorage[:size], source
	return s.packets[:], nil
}

// getSource returns the sender of the last packet.
func (s *datagramSocket) getSource(int) netip.AddrPort { return s.source }

// getArrivalNanos returns 0, because the time is unknown.
func (s *datagramSocket) getArrivalNanos() int64 { return 0 }

// writeBatch sends a prefix of datagrams. An error belongs to datagrams[sentCount].
func (s *datagramSocket) writeBatch(datagrams []datagram) (sentCount int, err error) {
	for index, outbound := range datagrams {
		if _, err := s.connection.WriteToUDPAddrPort(outbound.data, *outbound.address); err != nil {
			return index, err
		}
	}
	return len(datagrams), nil
}

// interrupt wakes a blocked read or write.
func (s *datagramSocket) interrupt() { _ = s.connection.SetDeadline(time.Unix(1, 0)) }

func (s *datagramSocket) close() error { return s.connection.Close() }

func configureStream(_, _ string, _ syscall.RawConn) error { return nil }
