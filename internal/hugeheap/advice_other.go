//go:build !linux

package hugeheap

func adviseHugePages([]byte) {}
