//go:build etcd

package main

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/fencing"
)

// KB1771: the owner writes as soon as it can, so it is always ahead of a standby whose attempts are a round trip apart.
func TestEtcdOwnerYieldsToADistantStandby(t *testing.T) {
	t.Parallel()
	const requestTimeout, roundTrip = 2 * time.Second, 200 * time.Millisecond
	options := fencing.EtcdOptions{Endpoints: startEtcd(t, 1, "http", http.DefaultClient).endpoints, Key: "/test", RequestTimeout: requestTimeout, ConnectTimeout: testTimeout}
	owner, standby := fencing.NewEtcdRegister(options), fencing.NewEtcdRegister(options)
	defer standby.Close()
	ownerResult := make(chan string, 1)
	go func() {
		defer owner.Close()
		for sequence, value := 0, ""; t.Context().Err() == nil; {
			next := fmt.Sprint(sequence)
			if found, err := owner.CompareAndSwap(value, next); err == nil && found != next {
				ownerResult <- found
				return
			} else if err == nil {
				sequence, value = sequence+1, next
			}
		}
	}()

	value := ""
	waitUntil(t, "the owner has written", func() bool { value, _ = standby.LoadValue(); return value != "" })
	for attemptCount := 0; value != "standby"; attemptCount++ {
		require.Less(t, attemptCount, 16)
		time.Sleep(roundTrip)
		if found, err := standby.CompareAndSwap(value, "standby"); err == nil {
			value = found
		}
	}
	require.Equal(t, "standby", <-ownerResult)
}
