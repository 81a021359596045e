//go:build !linux

package monitor

import (
	"errors"
	"fmt"
)

var errNoAffinity = fmt.Errorf("sched_setaffinity needs Linux: %w", errors.ErrUnsupported)

func ListCores() ([]int, error) { return nil, errNoAffinity }

func setAffinity([]int) error { return errNoAffinity }
