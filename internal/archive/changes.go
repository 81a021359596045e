package archive

import (
	"fmt"

	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/storage/changefile"
)

// A restore needs the changes of the membership, also if every data directory is lost. So the archive stores each one before its boundary,
// and keeps checking the files.

// checkChanges returns an error while the membership lacks a change before the newest archived checkpoint. A peer can still supply that.
func (a *Archive) checkChanges(current *view) error {
	var header *ledger.Header
	if current.keys != nil {
		header = current.keys.GetHeader()
	} else if header, _ = a.readHeader(current.getNewestSpan().last); header == nil {
		return nil // The restore of that snapshot reports the cause.
	}
	if err := changefile.CheckHistory(a.membership, a.options.Directory, header.Number, header.ConfigurationRoot); err != nil {
		return err
	}
	if a.membership.GetConfiguration(header.Number+1).Hash != header.ConfigurationRoot {
		return fmt.Errorf("archived checkpoint %d contradicts the validator's changes of the membership, so one of them is of another history", header.Number)
	}
	return nil
}

// openChanges deletes the changes after checkpoint lastNumber, the archive's newest: a validator that has a change
// votes only after its boundary (R20), which a network that is restored from this archive must form again.
func (a *Archive) openChanges(lastNumber uint64) error {
	if err := changefile.RemoveLaterChanges(a.options.Directory, a.options.Genesis.NetworkID, lastNumber); err != nil {
		return fmt.Errorf("remove the changes after checkpoint %d: %w", lastNumber, err)
	}
	if !a.options.DefersChanges {
		a.importChanges()
	}
	return nil
}

// ImportChanges extends the membership by the verified changes of the archive, and reports whether that has opened.
func (a *Archive) ImportChanges() (isOpen bool) {
	if isOpen = a.isOpen.Load(); isOpen {
		a.importChanges()
	}
	return isOpen
}

func (a *Archive) importChanges() {
	saveChange := a.options.SaveChange
	if saveChange == nil {
		saveChange = func(*membership.Change) error { return nil }
	}
	if err := changefile.ImportHistory(a.membership, a.options.Directory, saveChange); err != nil {
		a.options.Logger.Error("the archive's changes of the membership are unusable", "error", err)
	}
}
