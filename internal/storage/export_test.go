package storage

// HashCopy returns the checksum that the original of a stored test directory had.
func HashCopy(directory string) (string, error) { return hashVotes(getDefaultFileSystem(), directory) }
