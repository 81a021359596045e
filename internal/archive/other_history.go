package archive

import (
	"errors"
	"fmt"
	"io/fs"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/storage/disk"
)

// otherHistoryFileName records a difference of roots, because the validator prunes the headers that show it.
const otherHistoryFileName = "other-history"

var errOtherHistory = errors.New("it holds another history than the validator follows; keep it as evidence, and set storage.archive_directory to a new directory")

// compareHistory advances confirmedNumber to the newest snapshot that both the archive and source have certified or passed.
// A header has the previous root, so equal roots confirm all earlier checkpoints too.
func (a *Archive) compareHistory(source Source, spans []span) error {
	certifiedNumber, _ := source.GetLatestCertifiedNumber()
	for _, archived := range spans {
		number := min(certifiedNumber, archived.last)
		if number < archived.first || number <= a.confirmedNumber.Load() {
			continue
		}
		// Without that header, the first checkpoint of the following gap decides.
		if expected, _, isKnown := source.GetCertifiedHeader(number); isKnown {
			if err := a.compareRoot(number, expected.ComputeRoot()); err != nil {
				return err
			}
		}
		a.confirmedNumber.Store(number)
	}
	return nil
}

// compareRoot stops the archive, also for later starts, unless its snapshot number has certifiedRoot.
func (a *Archive) compareRoot(number uint64, certifiedRoot [32]byte) error {
	row, err := a.readSnapshotRow(number)
	if err != nil {
		return err
	}
	manifest, err := ledger.DecodeManifest(a.options.Genesis, a.options.Accounts, row.manifest)
	if err != nil || manifest.GetHeader().ComputeRoot() == certifiedRoot {
		return err
	}
	err = fmt.Errorf("its snapshot %d has the root %x, expected %x: %w", number, manifest.GetHeader().ComputeRoot(), certifiedRoot, errOtherHistory)
	if writeErr := disk.WriteFile(a.files, a.files.PathJoin(a.options.Directory, otherHistoryFileName), fmt.Appendln(nil, err)); writeErr != nil {
		err = errors.Join(err, writeErr)
	}
	a.reportFault(err)
	return err
}

func (a *Archive) checkOtherHistoryFile() error {
	_, err := a.files.Stat(a.files.PathJoin(a.options.Directory, otherHistoryFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%w; if the validator has returned to this history, delete the file %s instead", errOtherHistory, otherHistoryFileName)
}
