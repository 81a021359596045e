package transport

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readWaiter parks a goroutine in the Go network poller until a socket outside that poller is readable.
// The poller watches a private epoll instance, and that watches the socket only during a wait.
// A blocking read would keep the runtime's monitor thread polling for 10 ms; see journal/cpu.md.
type readWaiter struct {
	socket, epoll int
	file          *os.File // owns epoll
	connection    syscall.RawConn
	takeEvent     func(epoll uintptr) (isDone bool) // built once, so that a wait does not allocate
	event         unix.EpollEvent
}

func newReadWaiter(socket int) (*readWaiter, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	// os.NewFile adds only a non-blocking descriptor to the poller.
	setupError := unix.SetNonblock(epoll, true)
	w := &readWaiter{socket: socket, epoll: epoll, file: os.NewFile(uintptr(epoll), "epoll")}
	w.takeEvent = func(epoll uintptr) bool {
		count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, epoll, uintptr(unsafe.Pointer(&w.event)), 1, 0, 0, 0)
		return errno != 0 || count > 0
	}
	w.connection, err = w.file.SyscallConn()
	// SetReadDeadline fails if the poller has refused the descriptor.
	if err = errors.Join(setupError, err, w.file.SetReadDeadline(time.Time{})); err != nil {
		return nil, errors.Join(err, w.close())
	}
	return w, nil
}

// waitUntilReadable can also return nil early. One goroutine calls it.
func (w *readWaiter) waitUntilReadable() error {
	if err := unix.EpollCtl(w.epoll, unix.EPOLL_CTL_ADD, w.socket, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	// Even a disarmed registration costs a callback for each datagram that is sent or received.
	return errors.Join(w.connection.Read(w.takeEvent), os.NewSyscallError("epoll_ctl", unix.EpollCtl(w.epoll, unix.EPOLL_CTL_DEL, w.socket, nil)))
}

// interrupt makes the current wait and all later ones fail.
func (w *readWaiter) interrupt() { _ = w.file.SetReadDeadline(time.Unix(1, 0)) }

func (w *readWaiter) close() error { return w.file.Close() }
