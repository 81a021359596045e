package peerbudget

const (
	// MaxUploadBytesPerSecond is the highest rate of one Queue.
	MaxUploadBytesPerSecond = 12 << 20
	// MaxBurstBytes is the most that one Queue sends at once after an idle period.
	MaxBurstBytes = 1 << 20
)

// GetUploadShare returns one validator's part of a rate for the whole network, in bytes per second.
func GetUploadShare(networkBytesPerSecond, validatorCount int) int {
	return min(MaxUploadBytesPerSecond, networkBytesPerSecond/validatorCount)
}
