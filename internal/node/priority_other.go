//go:build !linux

package node

// lowerThreadPriority does nothing, because the nice value belongs to the whole process here.
func lowerThreadPriority() {}
