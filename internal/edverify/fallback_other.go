//go:build !amd64

package edverify

func getMinBatchLength() int { return 0 }

func verifyBatch(items []Item) bool { return verifyPortably(items) }

func convertSeeds(seeds [][32]byte) { convertSeedsPortably(seeds) }

func signItems(items []Item, seeds [][32]byte) { signItemsPortably(items, seeds) }
