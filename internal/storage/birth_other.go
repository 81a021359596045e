//go:build !linux

package storage

// readBirthNanos returns 0, for unknown, because a restore can set the creation time on these systems.
func readBirthNanos(string) uint64 { return 0 }
