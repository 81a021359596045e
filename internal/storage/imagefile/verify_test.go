package imagefile_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/agreement"
	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/imagefile"
	"voltra.dev/voltra/internal/storage/storagetest"
)

type content struct {
	descriptor imagefile.Descriptor
	chunks     [][]byte
}

func captureImage(state *ledger.State) content {
	image := state.BeginImage()
	defer image.Release()
	captured := content{descriptor: imagefile.Descriptor{Manifest: image.GetManifest()}}
	for index := range image.CountChunks() {
		captured.chunks = append(captured.chunks, image.EncodeChunk(index))
	}
	return captured
}

// The forgeries have valid checksums, so only the cryptographic checks can reject them.
func TestVerifyRejectsForgeries(t *testing.T) {
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 4, WalletCount: 40, PaymentCount: 10}, 2)
	fork := chain.State.Clone()
	fork.Commit(fork.Prepare(ledger.Input{}))
	chain.AppendCheckpoint(t)
	valid := captureImage(chain.State)
	chain.AppendCheckpoint(t)
	valid.descriptor.Certificate, valid.descriptor.NextCertificate = chain.Checkpoints[3].Certificate, chain.Checkpoints[4].Certificate

	verifyEdited := func(edit func(*content)) error {
		edited, files := content{valid.descriptor, slices.Clone(valid.chunks)}, vfs.NewMem()
		edit(&edited)
		file, err := imagefile.Create(files, "/image", chain.Genesis.NetworkID)
		require.NoError(t, err)
		for index, chunk := range edited.chunks {
			require.NoError(t, file.AppendChunk(index, chunk))
		}
		require.NoError(t, errors.Join(file.AppendDescriptor(&edited.descriptor), file.Sync(), file.Close()))
		_, err = imagefile.Verify(files, "/image", chain.Genesis, membership.NewHistory(chain.Genesis), chain.Accounts)
		return err
	}
	require.NoError(t, verifyEdited(func(*content) {}))

	for name, edit := range map[string]func(*content){
		"consistent but uncertified snapshot": func(c *content) {
			forked := captureImage(fork)
			c.descriptor.Manifest, c.chunks = forked.descriptor.Manifest, forked.chunks
		},
		"certificate of another checkpoint": func(c *content) { c.descriptor.NextCertificate = c.descriptor.Certificate },
		"one signer less than a quorum": func(c *content) {
			certificate, err := agreement.DecodeCertificate(c.descriptor.NextCertificate)
			require.NoError(t, err)
			certificate.Signers, certificate.Signatures = certificate.Signers[1:], certificate.Signatures[1:]
			c.descriptor.NextCertificate = certificate.Encode()
		},
	} {
		if err := verifyEdited(edit); !errors.Is(err, imagefile.ErrNotCertified) {
			t.Errorf("%s: Verify returned %v, expected ErrNotCertified", name, err)
		}
	}
	if err := verifyEdited(func(c *content) { c.chunks = c.chunks[:1] }); !errors.Is(err, disk.ErrDamaged) {
		t.Errorf("missing chunk: Verify returned %v, expected ErrDamaged", err)
	}
	for index, chunk := range valid.chunks {
		for offset := range chunk {
			if err := verifyEdited(func(c *content) { c.chunks[index] = slices.Clone(chunk); c.chunks[index][offset] ^= 1 }); !errors.Is(err, disk.ErrDamaged) {
				t.Errorf("byte %d of chunk %d changed: Verify returned %v, expected ErrDamaged", offset, index, err)
			}
		}
	}
}

func TestHeaderNeedsItsOwnConfiguration(t *testing.T) {
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 6, WalletCount: 40, PaymentCount: 1}, 0)
	chain.RemoveValidator(t)
	header, earlier := chain.State.GetHeader(), membership.NewHistory(chain.Genesis)
	chain.AppendCheckpoint(t)
	require.NoError(t, imagefile.VerifyHeader(chain.Membership, header, chain.Checkpoints[header.Number+1].Certificate))

	encoded, err := storagetest.EncodeBundle(chain.Genesis, earlier.GetLatest(), chain.Keyrings, header, nil)
	require.NoError(t, err)
	forged, err := checkpoint.DecodeBundle(earlier.GetLatest(), nil, encoded)
	require.NoError(t, err)
	require.Error(t, imagefile.VerifyHeader(chain.Membership, header, forged.Certificate.Encode()))
	require.Error(t, imagefile.VerifyHeader(earlier, header, forged.Certificate.Encode()))
}
