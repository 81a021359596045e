//go:build !amd64

package edverify

type keyTable struct{}

func verifyFastest(items []Item, _ *KeyCache) bool { return verifyPortably(items) }

func verifyBatch(items []Item) bool { return verifyPortably(items) }

func checkFastest(e *equation) bool { return e.checkPortably() }

func convertSeeds(seeds [][32]byte) { convertSeedsPortably(seeds) }

func signItems(items []Item, seeds [][32]byte) { signItemsPortably(items, seeds) }

func checkOrdersFastest(encodings [][32]byte) bool { return checkOrdersPortably(encodings) }
