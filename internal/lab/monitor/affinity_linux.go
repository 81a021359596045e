package monitor

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// ListCores returns the cores that this process may use.
func ListCores() (cores []int, err error) {
	var mask unix.CPUSet
	if err := unix.SchedGetaffinity(0, &mask); err != nil {
		return nil, fmt.Errorf("sched_getaffinity: %w", err)
	}
	for core := 0; len(cores) < mask.Count(); core++ {
		if mask.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, nil
}

// setAffinity confines all threads of this process, and the processes that they start later, to cores.
func setAffinity(cores []int) error {
	var mask unix.CPUSet
	for _, core := range cores {
		mask.Set(core)
	}
	// A thread that starts during one pass can inherit the previous mask, so passes repeat until none is new.
	isConfined := map[string]bool{}
	for previousCount := -1; len(isConfined) > previousCount; {
		previousCount = len(isConfined)
		threads, err := os.ReadDir("/proc/self/task")
		if err != nil {
			return err
		}
		for _, thread := range threads {
			threadID, _ := strconv.Atoi(thread.Name()) // Every name is a number.
			if err := unix.SchedSetaffinity(threadID, &mask); err != nil && !errors.Is(err, unix.ESRCH) {
				return fmt.Errorf("sched_setaffinity of thread %d to the cores %v: %w", threadID, cores, err)
			}
			isConfined[thread.Name()] = true
		}
	}
	return nil
}
