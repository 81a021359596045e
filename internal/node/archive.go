package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/archive"
	"voltra.dev/voltra/internal/atomicfile"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/statement"
	"voltra.dev/voltra/internal/statesync"
	"voltra.dev/voltra/internal/storage"
	"voltra.dev/voltra/internal/storage/disk"
	"voltra.dev/voltra/internal/storage/imagefile"
)

// maxArchiveLag is the number of checkpoints, about a minute, by which a healthy archive can trail its validator.
const maxArchiveLag = 30

// openArchive opens and serves the archive if the validator runs in archive mode. Voting starts once it has opened or failed (R16).
func (n *node) openArchive(accounts *ledger.GenesisAccounts) (closeArchive func() error, err error) {
	directory := n.options.Config.Storage.ArchiveDirectory
	if directory == "" {
		return func() error { return nil }, nil
	}
	var opened *archive.Archive
	options := archive.Options{Directory: directory, Genesis: n.Genesis, Membership: n.Membership, SaveChange: newChangeSaver(n.options.Config), Accounts: accounts, Logger: n.logger}
	options.DefersChanges = true // A change of a discarded history would stop this validator and its peers (R20).
	options.OnOpen = func() {
		token, err := loadOperatorToken(filepath.Join(directory, statement.TokenFileName))
		if err != nil {
			n.logger.Error("the archive has no operator token, so only account keys can read it", "error", err)
		}
		n.server.SetArchive(opened, token)
	}
	opened = archive.New(options)
	n.archive, n.checkpoints = opened, statesync.NewCheckpointFetcher(func() []membership.PeerID { return n.health.view.Load().listOtherPeerIDs() }, n.transport.Send)
	n.health.archive.Store(opened)
	n.server.SetArchive(opened, "")
	go func() { _ = opened.Open() }() // The archive logs its error, and keeps it for the diagnosis.
	return opened.Close, nil
}

// loadOperatorToken creates a random token if path does not exist.
func loadOperatorToken(path string) (string, error) {
	token, err := statement.ReadToken(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return token, err
	}
	token = rand.Text()
	if err := atomicfile.Create(path, 0o600, []byte(token+"\n")); err != nil {
		return "", err
	}
	_ = disk.InheritOwner(path) // A network or FUSE file system can refuse it.
	return token, nil
}

// startArchiving feeds the archive, if there is one, from store and from peers until the returned function is called.
// No vote depends on the archive, so its failure does not stop the validator.
func (n *node) startArchiving(ctx context.Context, store *storage.Store) (stop func()) {
	if n.archive == nil {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	report := func(err error) {
		if err != nil {
			n.logger.Error("archiving has stopped until the next start", "error", err)
		}
	}
	var workers sync.WaitGroup
	workers.Go(func() { report(n.archive.Follow(ctx, archiveSource{node: n, store: store})) })
	workers.Go(func() { report(n.archive.Repair(ctx, n.checkpoints)) })
	return func() {
		cancel()
		workers.Wait()
	}
}

// archiveSource is an archive.Source that is empty once store is closed, because a step of the archive can outlast its session.
type archiveSource struct {
	node  *node
	store *storage.Store
}

func (s archiveSource) readIfOpen(read func()) {
	s.node.readStore(func(current *storage.Store) {
		if current == s.store {
			read()
		}
	})
}

func (s archiveSource) GetStoredNumber() (number uint64) {
	s.readIfOpen(func() { number = s.store.GetStoredNumber() })
	return number
}

func (s archiveSource) GetLatestCertifiedNumber() (number uint64, isKnown bool) {
	s.readIfOpen(func() { number, isKnown = s.store.GetLatestCertifiedNumber() })
	return number, isKnown
}

func (s archiveSource) GetCertifiedHeader(number uint64) (header *ledger.Header, certificate []byte, isKnown bool) {
	s.readIfOpen(func() { header, certificate, isKnown = s.store.GetCertifiedHeader(number) })
	return header, certificate, isKnown
}

func (s archiveSource) ReadCheckpoint(number uint64) (bundle []byte, isStored bool) {
	s.readIfOpen(func() { bundle, isStored = s.store.ReadCheckpoint(number) })
	return bundle, isStored
}

func (s archiveSource) ListImages() (numbers []uint64) {
	s.readIfOpen(func() { numbers = s.store.ListImages() })
	return numbers
}

func (s archiveSource) ReadImageDescriptor(number uint64) (descriptor *imagefile.Descriptor, isStored bool) {
	s.readIfOpen(func() { descriptor, isStored = s.store.ReadImageDescriptor(number) })
	return descriptor, isStored
}

func (s archiveSource) RestoreSnapshot(number uint64) (state *ledger.State, err error) {
	err = fs.ErrClosed
	s.readIfOpen(func() { state, err = s.store.RestoreSnapshot(number) })
	return state, err
}

// syncSource serves peers from the store, and from the archive what the log no longer has.
type syncSource struct {
	*storage.Store
	archive *archive.Archive // can be nil
}

// ReadCheckpointPart implements statesync.ImageSource.
func (s syncSource) ReadCheckpointPart(number uint64, part int) (encoded []byte) {
	switch part {
	case archive.PartContent:
		encoded, _ = s.ReadCheckpoint(number)
	case archive.PartCertificate:
		_, encoded, _ = s.GetCertifiedHeader(number - 1)
	}
	if encoded == nil && s.archive != nil {
		return s.archive.ReadPart(number, part)
	}
	return encoded
}

func countMissingCheckpoints(health *archive.Health) (count uint64) {
	for _, gap := range health.Gaps {
		count += gap.LastCheckpoint - gap.FirstCheckpoint + 1
	}
	return count
}

// diagnoseArchive reports what the archive of a validator at the given checkpoint lacks.
func diagnoseArchive(health archive.Health, checkpoint uint64) (diagnosis api.Diagnosis, hasFault bool) {
	report := func(code, format string, arguments ...any) (api.Diagnosis, bool) {
		return api.Diagnosis{Fault: api.FaultValidator, Code: code, Message: "this validator votes, but " + fmt.Sprintf(format, arguments...)}, true
	}
	switch {
	case health.Failure != nil:
		return report("archive_failed", "its archive has stopped until the next start: %v", health.Failure)
	case health.NeedsRestart:
		return report("archive_disk_full", "the disk of its archive was full at the start; free some space, then start the validator again")
	case health.IsDiskFull:
		return report("archive_disk_full", "its archive pauses at checkpoint %d because its disk is full; it resumes once space is free", health.LastCheckpoint)
	case len(health.Gaps) > 0:
		return report("archive_gap", "its archive lacks %d checkpoints from %d on, and requests them from all peers; GET /v1/archive lists the gaps",
			countMissingCheckpoints(&health), health.Gaps[0].FirstCheckpoint)
	case checkpoint > health.LastCheckpoint+maxArchiveLag:
		return report("archive_behind", "its archive is at checkpoint %d of %d", health.LastCheckpoint, checkpoint)
	}
	return api.Diagnosis{}, false
}

func (o metricOutput) addArchive(health archive.Health, checkpoint uint64) {
	o.addGauge("archive_missing_checkpoints", "Past checkpoints that the archive lacks.", float64(countMissingCheckpoints(&health)))
	o.addGauge("archive_lag", "Applied checkpoints that are not archived yet.", float64(max(checkpoint, health.LastCheckpoint)-health.LastCheckpoint))
	o.addFlag("archive_stopped", "1 if a full disk or a failure has stopped the archive.", health.IsDiskFull || health.NeedsRestart || health.Failure != nil)
}
