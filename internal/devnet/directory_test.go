package devnet

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/config"
)

// A write in place would change the content of the hard link, and a power loss could leave it empty.
func TestConfigurationIsReplacedAtomically(t *testing.T) {
	d := &Devnet{directory: t.TempDir()}
	linkPath := d.getValidatorPath(0, "link")
	require.NoError(t, os.Mkdir(d.getValidatorPath(0, ""), 0o755))
	require.NoError(t, os.WriteFile(linkPath, nil, 0o644))
	require.NoError(t, os.Link(linkPath, d.getValidatorPath(0, config.FileName)))
	_, err := d.createValidatorFiles(0, config.GetDefault())
	require.NoError(t, err)
	content, err := os.ReadFile(linkPath)
	require.NoError(t, err)
	require.Empty(t, content)
}
