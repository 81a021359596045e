package node

import (
	"runtime/debug"
	"sync"
)

// GetBuildVersion returns the module version, which names the commit if the binary was built in a Git clone.
var GetBuildVersion = sync.OnceValue(func() string {
	if build, isAvailable := debug.ReadBuildInfo(); isAvailable {
		return build.Main.Version
	}
	return "unknown"
})
