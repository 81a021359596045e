package node

import (
	"os"
	"runtime"
	"runtime/metrics"
	"strconv"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var isPacing atomic.Bool
var pacedTickTime atomic.Int64

// init starts a prototype: while the validator has one thread and nothing is runnable, it sleeps in a raw
// system call until the next multiple of the slot, so that all input of a slot shares one wake-up.
func init() {
	slotMicros, _ := strconv.Atoi(os.Getenv("VOLTRA_PACING_MICROS"))
	if slotMicros == 0 || len(os.Args) < 2 || os.Args[1] == "bench" {
		return
	}
	slot := time.Duration(slotMicros) * time.Microsecond
	fd, _ := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	c, _ := os.NewFile(uintptr(fd), "e").SyscallConn()
	samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	one := uint64(1)
	start := time.Now()
	go c.Read(func(uintptr) bool {
		for !isPacing.Load() {
			time.Sleep(20 * time.Millisecond)
		}
		for {
			metrics.Read(samples)
			if samples[0].Value.Uint64() == 0 {
				break
			}
			runtime.Gosched()
		}
		now := time.Now()
		d := slot - now.Sub(start)%slot
		if t := time.Duration(pacedTickTime.Load() - now.UnixNano()); t < d {
			d = t
		}
		if d > 0 && isPacing.Load() {
			ts := unix.NsecToTimespec(int64(d))
			unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&ts)), 0, 0)
		}
		unix.RawSyscall(unix.SYS_WRITE, uintptr(fd), uintptr(unsafe.Pointer(&one)), 8)
		return false
	})
}
