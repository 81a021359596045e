package archive

import (
	"fmt"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/storage/changefile"
)

// A restore needs the changes of the membership, also if every data directory is lost. So the archive stores each one before its boundary.

// saveChanges precedes each checkpoint and image. After a failure, the next one tries again.
func (a *Archive) saveChanges() {
	if number := a.membership.GetLatest().Number; number != a.savedConfiguration.Load() && changefile.SaveHistory(a.options.Directory, a.membership) == nil {
		a.savedConfiguration.Store(number)
	}
}

// importChanges extends the membership by the verified changes up to checkpoint lastNumber, the archive's newest. It deletes the later ones:
// a validator that has a change votes only after its boundary (R20), which a network that is restored from this archive must form again.
func (a *Archive) importChanges(lastNumber uint64) error {
	if err := changefile.RemoveLaterChanges(a.options.Directory, a.options.Genesis.NetworkID, lastNumber); err != nil {
		return fmt.Errorf("remove the changes after checkpoint %d: %w", lastNumber, err)
	}
	saveChange := a.options.SaveChange
	if saveChange == nil {
		saveChange = func(*membership.Change) error { return nil }
	}
	if err := changefile.ImportHistory(a.membership, a.options.Directory, saveChange); err != nil {
		a.options.Logger.Error("the archive's changes of the membership are unusable", "error", err)
	}
	return nil
}
