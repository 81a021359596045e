package changefile

import (
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
)

// RecheckInterval is the least time between two checks of a file that a Repairer has checked before.
const RecheckInterval = time.Second

// Repairer keeps an intact file below Parent for each change of History. It is safe for concurrent use.
type Repairer struct {
	Parent  string
	History *membership.History
	Logger  *slog.Logger

	mutex sync.Mutex
	// checkedNumber is the last change that was checked once. recheckedNumber cycles through those up to it.
	checkedNumber, recheckedNumber uint64
	recheckedAt                    time.Time
}

// RepairFiles checks the changes that are new since its last call, and one earlier change. It writes each file that is missing, damaged, or of another history.
func (r *Repairer) RepairFiles() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.checkedNumber > 0 && time.Since(r.recheckedAt) >= RecheckInterval {
		r.recheckedNumber, r.recheckedAt = r.recheckedNumber%r.checkedNumber+1, time.Now()
		if err := r.repairFile(r.recheckedNumber); err != nil {
			return err
		}
	}
	for ; r.checkedNumber < r.History.GetLatest().Number; r.checkedNumber++ {
		if err := r.repairFile(r.checkedNumber + 1); err != nil {
			return err
		}
	}
	return nil
}

func (r *Repairer) repairFile(number uint64) error {
	path := getPath(r.Parent, number)
	encoded, _ := readChange(r.Parent, number)
	if change, err := membership.DecodeChange(r.History.GetLatest().NetworkID, encoded); err == nil && change.Configuration.Hash == r.History.GetChange(number).Configuration.Hash {
		return nil
	}
	if _, err := os.Stat(path); err == nil || number <= r.checkedNumber {
		r.Logger.Warn("a change of the membership is damaged, missing or of another history on disk, and is written again", "path", path)
	}
	if err := SaveChange(r.Parent, r.History.GetChange(number)); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// CheckHistory returns an error if history ends before the configuration with hash, which the header of checkpoint number names.
// The error has the path of the first file below parent that history lacks.
func CheckHistory(history *membership.History, parent string, number uint64, hash protocol.Hash) error {
	if latest := history.GetLatest(); latest.FirstEpoch <= number+1 && latest.Hash != hash {
		return fmt.Errorf("checkpoint %d follows a change of the validators, and %s", number, DescribeMissingFile(history, parent))
	}
	return nil
}

// DescribeMissingFile names the file below parent that follows history, and the remedy.
func DescribeMissingFile(history *membership.History, parent string) string {
	return getPath(parent, history.GetLatest().Number+1) + " is missing or damaged; any data directory or archive of the network has a copy"
}
