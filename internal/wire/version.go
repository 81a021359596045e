package wire

import "fmt"

// VersionRange holds the wire versions from Min to Max. A wire version covers all messages between validators.
// A session uses the highest one that both peers support, and a configuration names the one that its votes use.
type VersionRange struct{ Min, Max uint8 }

// Version9 is the first wire version with configurations. Each later one names the rules that apply from its activation on.
const (
	Version9  = 9
	Version10 = 10
)

// GetSupportedVersions returns the range of this build. docs/contributing.md says how a release changes it.
func GetSupportedVersions() VersionRange { return VersionRange{Min: 9, Max: 10} }

// Contains reports whether version is in r.
func (r VersionRange) Contains(version int) bool {
	return int(r.Min) <= version && version <= int(r.Max)
}

// Negotiate returns the highest version of both ranges, or an error if they have none in common.
func (r VersionRange) Negotiate(remote VersionRange) (uint8, error) {
	version := min(r.Max, remote.Max)
	if version < max(r.Min, remote.Min) {
		return 0, fmt.Errorf("this validator supports %s, and the peer %s", r, remote)
	}
	return version, nil
}

func (r VersionRange) String() string {
	if r.Min == r.Max {
		return fmt.Sprintf("wire version %d", r.Min)
	}
	return fmt.Sprintf("wire versions %d to %d", r.Min, r.Max)
}
