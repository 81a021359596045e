package catchup

import (
	"maps"

	"voltra.dev/voltra/internal/checkpoint"
	"voltra.dev/voltra/internal/membership"
)

// R20. A handover keeps most keys. So a certificate of a later epoch can be valid with the old keys, and invalid with the new ones.

// followChanges drops what was verified before the history had the configuration of its epoch. The highest number stays, since a quorum of the seats has signed it.
func (d *Downloader) followChanges() {
	history := d.config.Membership
	latestNumber := history.GetLatest().Number
	if latestNumber == d.configurationNumber {
		return
	}
	firstEpoch := history.GetChange(d.configurationNumber + 1).Configuration.FirstEpoch
	d.configurationNumber = latestNumber
	maps.DeleteFunc(d.bundles, func(number uint64, _ *checkpoint.Bundle) bool { return number >= firstEpoch })
	maps.DeleteFunc(d.pulls, func(number uint64, _ *bundlePull) bool { return number >= firstEpoch })
	if d.highest.Number >= firstEpoch {
		d.highest.Certificate, d.highestMessage = nil, nil
	}
}

// hasOtherSigners reports whether a change has voided a verification with the keys of members.
func (d *Downloader) hasOtherSigners(members *membership.Configuration, epoch uint64) bool {
	return members.Number != d.config.Membership.GetConfiguration(epoch).Number
}
