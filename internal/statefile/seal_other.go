//go:build !linux

package statefile

// ReadSeal returns the empty Seal, because a restore can set the creation time on these systems.
func ReadSeal(string) (Seal, error) { return "", nil }
