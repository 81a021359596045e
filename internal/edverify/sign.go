package edverify

import "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

// SignWithPublicSeeds sets the Signature of each item, whose PublicKey must be that of its seed.
// Its timing can depend on the seeds, so it is only for seeds that are public, such as those of test wallets.
func SignWithPublicSeeds(items []Item, seeds [][32]byte) { signItems(items, seeds) }

func signItemsPortably(items []Item, seeds [][32]byte) {
	for index := range items {
		// An Ed25519 private key is the seed followed by the public key, so this derives nothing.
		item := &items[index]
		item.Signature = [64]byte(ed25519.Sign(append(seeds[index][:], item.PublicKey[:]...), item.Message[:]))
	}
}
