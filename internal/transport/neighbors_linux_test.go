package transport

import (
	"bytes"
	"net/netip"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// enterEmptySubnet moves the test's thread to a new network namespace, in whose subnets no host answers. The thread ends with the test.
func enterEmptySubnet(t *testing.T) {
	runtime.LockOSThread()
	if _, err := exec.LookPath("ip"); err != nil || unix.Unshare(unix.CLONE_NEWNET) != nil {
		t.Skip("requires the command ip and the capability to create a network namespace")
	}
	runIPCommands(t, "link add near type veth peer name far", "link set near up", "link set far up",
		"address add 192.0.2.1/24 dev near", "address add 2001:db8::1/64 dev near nodad")
}

func runIPCommands(t *testing.T, lines ...string) string {
	command := exec.CommandContext(t.Context(), "ip", "-batch", "-")
	command.Stdin = bytes.NewBufferString(strings.Join(lines, "\n"))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestUnresolvedNeighborsDoNotBlockTheSocket(t *testing.T) {
	for _, ownAddress := range []string{"192.0.2.1:1", "[2001:db8::1]:1"} {
		t.Run(ownAddress, func(t *testing.T) {
			t.Parallel()
			enterEmptySubnet(t)
			socket, err := listenDatagrams(ownAddress)
			require.NoError(t, err)
			defer func() { require.NoError(t, socket.close()) }()
			const sendBufferBytes = 212_992 // the usual net.core.wmem_max
			require.NoError(t, unix.SetsockoptInt(socket.descriptor, unix.SOL_SOCKET, unix.SO_SNDBUF, sendBufferBytes))
			var datagrams []datagram
			for host := netip.MustParseAddrPort(ownAddress).Addr().Next(); len(datagrams) < 5; host = host.Next() {
				datagrams = append(datagrams, datagram{socket.encodeAddress(netip.AddrPortFrom(host, 1)), make([]byte, 1400)})
			}
			sendFor := func(duration time.Duration) {
				for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
					for next := range slices.Chunk(datagrams, 1) {
						if _, err := socket.writeBatch(next); err != nil {
							require.ErrorIs(t, err, unix.EHOSTUNREACH)
						}
					}
					queuedBytes, err := unix.IoctlGetInt(socket.descriptor, unix.SIOCOUTQ)
					require.NoError(t, err)
					require.Less(t, queuedBytes, 2*sendBufferBytes)
				}
			}
			sendFor(time.Second)

			first := datagrams[0].address
			entry := first.source.Addr().String() + " dev near"
			runIPCommands(t, "neighbor replace "+entry+" nud failed")
			sendFor(time.Second)
			require.Contains(t, runIPCommands(t, "neighbor show "+entry), "INCOMPLETE", "the kernel resolves a failed host again")
			runIPCommands(t, "neighbor replace "+entry+" lladdr 02:00:00:00:00:01")
			sendFor(time.Second)
			require.False(t, socket.isUnresolved(first), "a host that has returned")
		})
	}
}

func TestOnlyTheDatagramForAnUnresolvedNeighborIsDropped(t *testing.T) {
	address := reserveAddress(t)
	socket, err := listenDatagrams(address)
	require.NoError(t, err)
	defer func() { require.NoError(t, socket.close()) }()
	own := netip.MustParseAddrPort(address)
	resolved, unresolved := datagram{socket.encodeAddress(own), []byte{1}}, datagram{socket.encodeAddress(netip.AddrPortFrom(own.Addr().Next(), own.Port())), []byte{1}}
	socket.neighbors.unresolved = map[netip.Addr]uint16{own.Addr().Next(): unix.NUD_INCOMPLETE}
	datagrams := []datagram{resolved, resolved, unresolved, resolved}
	sentCount, err := socket.writeBatch(datagrams)
	require.NoError(t, err)
	require.Equal(t, 2, sentCount)
	sentCount, err = socket.writeBatch(datagrams[2:])
	require.ErrorIs(t, err, unix.EHOSTUNREACH)
	require.Zero(t, sentCount)
}
