package monitor

import (
	"errors"
	"fmt"
)

// StartConfined calls start on the first coreCount cores, so that the processes that it starts inherit them.
// It then confines this process to the other cores until restore is called.
func StartConfined(coreCount int, start func() error) (restore func(), err error) {
	if coreCount == 0 {
		return func() {}, start()
	}
	cores, err := ListCores()
	if err != nil {
		return func() {}, err
	}
	if coreCount < 0 || coreCount >= len(cores) {
		return func() {}, fmt.Errorf("the validators' core count is %d, expected less than the %d cores of this process", coreCount, len(cores))
	}
	restore = func() { _ = setAffinity(cores) } // The kernel has accepted subsets of these cores.
	if err := setAffinity(cores[:coreCount]); err != nil {
		return restore, err
	}
	return restore, errors.Join(start(), setAffinity(cores[coreCount:]))
}
