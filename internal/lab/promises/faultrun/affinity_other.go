//go:build !linux

package faultrun

import (
	"errors"
	"fmt"
)

var errNoAffinity = fmt.Errorf("sched_setaffinity needs Linux: %w", errors.ErrUnsupported)

func listCores() ([]int, error) { return nil, errNoAffinity }

func setAffinity([]int) error { return errNoAffinity }
