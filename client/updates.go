package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"time"

	"voltra.dev/voltra/internal/trust"
)

// updateTimeout lets a link of 32 kbit/s deliver the changes of a year. A download outlives the request that has started it.
const updateTimeout = 6 * DefaultTimeout

// updateDownloads allows one download of updates for each gateway.
type updateDownloads struct {
	byGateway sync.Map      // from the base URL to its *updateDownload
	lock      chan struct{} // capacity 1; held by the first download, so that others start only as hedges
}

// updateDownload sets err before it closes done.
type updateDownload struct {
	done chan struct{}
	err  error
}

// followConfiguration returns once Config.Network has the configuration that a response of gateway names, or that gateway has failed to prove it.
func (c *Client) followConfiguration(ctx context.Context, gateway string, header http.Header) error {
	values := header[trust.ConfigurationHeader]
	if len(values) == 0 {
		return nil
	}
	number, err := strconv.ParseUint(values[0], 10, 64)
	if err != nil {
		return fmt.Errorf("header %s is %.32q, expected a number", trust.ConfigurationHeader, values[0])
	}
	for c.config.Network.GetConfigurationNumber() < number {
		stored, isRunning := c.updates.byGateway.LoadOrStore(gateway, &updateDownload{done: make(chan struct{})})
		download := stored.(*updateDownload)
		if !isRunning {
			go func() {
				defer close(download.done)
				defer c.updates.byGateway.Delete(gateway)
				if download.err = c.downloadUpdate(gateway); download.err != nil {
					sleepFor(c.lifetime, pollInterval) // This limits the rate of forged updates.
				}
			}()
		}
		select {
		case <-download.done:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if download.err != nil {
			return download.err
		}
	}
	return nil
}

// downloadUpdate returns nil only if Config.Network has advanced.
func (c *Client) downloadUpdate(gateway string) error {
	network, hedgeDelay := c.config.Network, DefaultTimeout
	previousNumber := network.GetConfigurationNumber()
	if c.allowsConcurrentProofs() {
		hedgeDelay = queryHedgeDelay
	}
	select {
	case c.updates.lock <- struct{}{}:
		defer func() { <-c.updates.lock }()
	case <-time.After(hedgeDelay):
	}
	if network.GetConfigurationNumber() > previousNumber {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.lifetime, updateTimeout)
	defer cancel()
	update, err := c.fetchUpdate(ctx, gateway, previousNumber)
	if err == nil {
		err = network.ApplyUpdate(update)
	}
	if err == nil && network.GetConfigurationNumber() == previousNumber {
		return fmt.Errorf("%w: the update has no configuration after %d", ErrUnproven, previousNumber)
	}
	return err
}

func (c *Client) fetchUpdate(ctx context.Context, gateway string, previousNumber uint64) ([]byte, error) {
	var response trust.UpdateResponse
	content, _, err := c.exchangeMessages(ctx, fmt.Sprintf("%s%s?after=%d", gateway, trust.UpdatePath, previousNumber), nil)
	if failure, hasStatus := errors.AsType[*statusError](err); hasStatus { // Its status must not count as that of the caller's request.
		return nil, errors.New("fetch the change of the validators: " + failure.Error())
	} else if err == nil {
		err = decodeJSON(content, &response)
	}
	return response.Update, err
}

// FetchUpdates returns the proofs that lead from the genesis to at least the configuration of Config.Network, or none if that is the genesis.
// Keep them with a receipt: a verifier that has only the genesis passes each to Network.ApplyUpdate first.
func (c *Client) FetchUpdates(ctx context.Context) ([][]byte, error) {
	known := c.config.Network.state.Load()
	if known.GetLatest().Number == 0 {
		return nil, nil
	}
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	return awaitFirstValue(queryWithFanout(ctx, c, 1, func(gateway string) ([][]byte, error) {
		chain, updates, err := known.BuildGenesisChain().FetchUpdates(func(number uint64) ([]byte, error) { return c.fetchUpdate(ctx, gateway, number) })
		if actual, expected := chain.GetLatest().Number, known.GetLatest().Number; err == nil && actual < expected {
			err = fmt.Errorf("the updates end at configuration %d, expected at least %d", actual, expected)
		}
		return updates, err
	}))
}
