package imagefile

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/storage/disk"
)

// ErrNotCertified reports an image whose certificates are invalid or certify another root.
var ErrNotCertified = errors.New("the snapshot is not certified")

// Verify checks the image at path against the genesis and its verified changes: the certificates, every account against the
// certified root, and the total supply. A failed check is ErrNotCertified or disk.ErrDamaged.
func Verify(fileSystem vfs.FS, path string, network *genesis.Genesis, history *membership.History, accounts *ledger.GenesisAccounts) (header *ledger.Header, err error) {
	file, err := Open(fileSystem, path, network.NetworkID)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	descriptor, err := file.ReadDescriptor()
	if err != nil {
		return nil, err
	}
	manifest, err := ledger.DecodeManifest(network, accounts, descriptor.Manifest)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", err, disk.ErrDamaged)
	}
	// The certificates come first, because the account count of the header sizes an allocation.
	if err := descriptor.VerifyCertificates(history, manifest.GetHeader()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotCertified, err)
	}
	state, _, err := file.RestoreState(network, accounts, NewKeyFile(fileSystem, fileSystem.PathJoin(fileSystem.PathDir(path), KeyFileName)))
	if err != nil {
		return nil, err
	}
	return state.GetHeader(), nil
}
