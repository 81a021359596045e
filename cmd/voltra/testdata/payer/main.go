// Command payer is a user's program that the upgrade test builds with the SDK of a release and with the present one.
//
//	payer GENESIS GATEWAYS PAYEE KEY_FILE...
//
// Each key pays one minor unit each second, until stdin ends. Every second request is ranged. Each final payment is one line of JSON.
package main

import (
	"context"
	"encoding/json"
	"io"
	"log"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/payment"
)

const (
	paymentInterval = time.Second
	requestLifetime = 2 * time.Minute
	paymentTimeout  = 90 * time.Second
	retryInterval   = 100 * time.Millisecond
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// computeLastEpoch repeats its query, which fails at once while no gateway is ready.
func computeLastEpoch(terminal *client.Client) uint64 {
	for deadline := time.Now().Add(paymentTimeout); ; time.Sleep(retryInterval) {
		if lastEpoch, err := terminal.ComputeLastEpoch(context.Background(), requestLifetime); err == nil || time.Now().After(deadline) {
			return requireValue(lastEpoch, err)
		}
	}
}

func main() {
	network := requireValue(client.LoadNetwork(os.Args[1]))
	gateways, payee, keyPaths := strings.Split(os.Args[2], ","), requireValue(payment.ParseAddress(os.Args[3])), os.Args[4:]
	running, stop := context.WithCancel(context.Background())
	var payers sync.WaitGroup
	for index, keyPath := range keyPaths {
		first := index % len(gateways)
		terminal := requireValue(client.New(client.Config{Network: network, Gateways: slices.Concat(gateways[first:], gateways[:first]), Timeout: paymentTimeout}))
		wallet := requireValue(client.OpenWallet(client.WalletConfig{Client: terminal, Key: requireValue(client.LoadKey(keyPath)), Path: keyPath + ".wallet"}))
		payers.Go(func() {
			// The latency counts from the due time, so a stall also counts for the payments that it postpones.
			dueTime := time.Now().Add(paymentInterval * time.Duration(index) / time.Duration(len(keyPaths)))
			for count := 0; count == 0 || running.Err() == nil; count, dueTime = count+1, dueTime.Add(paymentInterval) {
				time.Sleep(time.Until(dueTime))
				request := payment.Request{Payee: payee, Amount: 1, ExpiresAt: uint64(time.Now().Add(requestLifetime).Unix())}
				request.Reference, _ = client.NewReference()
				if count%2 == 1 {
					request.LastEpoch = computeLastEpoch(terminal)
				}
				_, result, err := wallet.Send(context.Background(), request)
				if err != nil {
					log.Fatalf("payment %d of %s: %v", count, keyPath, err)
				}
				line := requireValue(json.Marshal(map[string]any{
					"payer": wallet.GetAddress(), "payment_id": result.PaymentID, "epoch": result.Epoch, "latency_ms": time.Since(dueTime).Milliseconds(),
				}))
				requireValue(os.Stdout.Write(append(line, '\n')))
			}
			if err := wallet.Close(); err != nil {
				log.Fatal(err)
			}
		})
	}
	requireValue(io.Copy(io.Discard, os.Stdin))
	stop()
	payers.Wait()
}
