package statesync

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/membership"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/storage/storagetest"
)

// syncAfterDeparture runs the client of validator 1 with history. The holders have an image from after the departure of validator 0.
func syncAfterDeparture(t *testing.T, getHistory func(*storagetest.Chain) *membership.History, holders ...protocol.ValidatorIndex) (client *Client, err error) {
	const self = 1
	chain := storagetest.NewChain(t, storagetest.Options{ValidatorCount: 7, WalletCount: 100, PaymentCount: 1, ImageInterval: 2}, 1)
	chain.RemoveValidator(t)
	source := captureImage(t, chain)
	synctest.Test(t, func(t *testing.T) {
		store, _ := storagetest.OpenStore(t, chain.GetOptions(storagetest.NewFormattedFiles(t)))
		servers := map[protocol.ValidatorIndex]*Server{}
		client = NewClient(ClientConfig{Store: store, Genesis: chain.Genesis, Membership: getHistory(chain), Self: self, Send: func(messages []protocol.Message) {
			for _, to := range messages[0].To {
				if servers[to] != nil {
					servers[to].HandleMessage(self, messages[0].Payload)
				}
			}
		}})
		for _, holder := range holders {
			servers[holder] = NewServer(source, len(chain.Keyrings), false, newFastScheduler(), func(messages []protocol.Message) {
				client.HandleMessage(holder, messages[0].Payload)
			})
			defer servers[holder].Close()
		}
		err = client.Run(t.Context())
	})
	return client, err
}

// KB1424.
func TestOfferOfALaterConfigurationBansNoPeer(t *testing.T) {
	client, err := syncAfterDeparture(t, func(chain *storagetest.Chain) *membership.History { return membership.NewHistory(chain.Genesis) }, 2, 3, 4, 5, 6)
	require.ErrorIs(t, err, ErrNoImage)
	require.NotContains(t, client.isBanned, true)
}

// KB1403.
func TestImageComesFromARetiredValidator(t *testing.T) {
	_, err := syncAfterDeparture(t, func(chain *storagetest.Chain) *membership.History { return chain.Membership }, 0)
	require.NoError(t, err)
}
