package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/api"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/keyring"
	"voltra.dev/voltra/internal/receipt"
	"voltra.dev/voltra/payment"
)

// finalPayment is a payment that a gateway has reported as final in epoch.
type finalPayment struct {
	id              payment.ID
	payerIndex      int
	sequence, epoch uint64
}

// startPayers makes each of the first payerCount wallets pay one minor unit after another to payeeIndex.
func (f *networkFixture) startPayers(payerCount, payeeIndex int) (stopPayers func() []finalPayment) {
	ctx, cancel := context.WithCancel(f.t.Context())
	finals := make([][]finalPayment, payerCount)
	var payers sync.WaitGroup
	for payerIndex := range payerCount {
		payers.Go(func() {
			for sequence := uint64(0); ctx.Err() == nil; sequence++ {
				body, id := f.signPayment(payerIndex, newTestPayment(sequence, payeeIndex, 1))
				for ctx.Err() == nil {
					if answer := f.postPayment(payerIndex%2, body, 5000); answer.isFinal() {
						finals[payerIndex] = append(finals[payerIndex], finalPayment{id, payerIndex, sequence, answer.Epoch})
						break
					}
				}
			}
		})
	}
	return func() []finalPayment {
		cancel()
		payers.Wait()
		return slices.Concat(finals...)
	}
}

// readArchivedNumber returns the last checkpoint in the archive of validator 0, which must be stopped.
func (f *networkFixture) readArchivedNumber() uint64 {
	opened, err := openConfiguredArchive(newArchiveCommand(), f.GetManifest().Validators[0].ConfigPath)
	require.NoError(f.t, err)
	defer func() { require.NoError(f.t, opened.Close()) }()
	return opened.GetHealth().LastCheckpoint
}

// vouchAtCheckpoint waits until the given validators are stale and have checkpoint minNumber, and restarts them with lost votes.
func (f *networkFixture) vouchAtCheckpoint(minNumber uint64, indexes []int) {
	for _, index := range indexes {
		waitUntil(f.t, fmt.Sprintf("validator %d is stale and has checkpoint %d", index, minNumber), func() bool {
			status, err := api.FetchStatus(f.t.Context(), http.DefaultClient, f.urls[index])
			return err == nil && status.IsStale && status.Checkpoint >= minNumber
		})
	}
	f.KillValidators(indexes...)
	for _, index := range indexes {
		arguments := []string{"node", "vouch", "--config", f.GetManifest().Validators[index].ConfigPath, "--accept-lost-votes"}
		if minNumber == 0 { // The operator ignores the manual, so only the other validators' answers protect their checkpoints.
			arguments = append(arguments, "--restart-from-genesis", "--skip-offline")
		}
		result := runVoltra(f.t, arguments...)
		require.Zero(f.t, result.exitCode, result.stderr)
	}
	require.NoError(f.t, f.StartValidators(indexes...))
}

// KB192: the steps are those of "Restore from an archive" in docs/operations.md.
func TestNetworkRestoresFromAnArchive(t *testing.T) {
	t.Parallel()
	const payerCount, payeeIndex = 4, 9
	all := []int{0, 1, 2, 3, 4}
	for name, test := range map[string]struct {
		stoppedEarly, erased, vouched []int
		vouchesEarly                  bool
	}{
		"all disks are lost":                              {erased: all, vouched: all[1:]},
		"an old disk survives, and operators vouch early": {stoppedEarly: all[4:], erased: all[:4], vouched: all[:4], vouchesEarly: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startArchiveFixture(t)
			validators, stopPayers := f.GetManifest().Validators, f.startPayers(payerCount, payeeIndex)
			f.waitUntilArchived(3)
			ranged := newTestPayment(0, payeeIndex, 350)
			ranged.Kind, ranged.LastEpoch = payment.KindTransfer, 256
			_, rangedID, rangedEpoch := f.finalizePayment(1, payerCount+1, ranged)
			f.KillValidators(test.stoppedEarly...)
			f.waitUntilArchived(f.getStatus(0).Checkpoint + 14)
			f.KillValidators(all...)
			finals, archivedNumber := stopPayers(), f.readArchivedNumber()
			for _, index := range test.erased {
				require.NoError(t, os.RemoveAll(validators[index].DataDirectory))
			}

			require.NoError(t, f.StartValidators(all...))
			if test.vouchesEarly { // The restored checkpoints make those disks stale again.
				f.vouchAtCheckpoint(0, test.vouched)
			}
			f.vouchAtCheckpoint(archivedNumber, test.vouched)
			require.NoError(t, f.WaitUntilVoting(newTestContext(t)))

			archived := slices.DeleteFunc(finals, func(final finalPayment) bool { return final.epoch > archivedNumber })
			require.NotEmpty(t, archived)
			f.waitUntilArchived(archivedNumber)
			f.expectSameSnapshot(archivedNumber)
			verifier := keyring.New([32]byte{}, f.Genesis.GetPublicKeys())
			for _, final := range append(slices.Clip(archived), finalPayment{id: rangedID, epoch: rangedEpoch}) {
				var proof payment.Receipt
				require.Equal(t, http.StatusOK, sendWithRetries(f.retryTimeout, "GET", fmt.Sprintf("%s/v1/payments/%s/receipt", f.urls[0], final.id), nil, &proof), "%+v", final)
				_, err := receipt.Verify(f.Genesis.NetworkID, f.Genesis.Parameters.Quorum, verifier, final.id, &proof)
				require.NoError(t, err)
			}
			for _, final := range []finalPayment{archived[0], archived[len(archived)-1]} {
				rivalBody, _ := f.signPayment(final.payerIndex, newTestPayment(final.sequence, payeeIndex, 2))
				path := filepath.Join(t.TempDir(), "payment.json")
				require.NoError(t, os.WriteFile(path, rivalBody, 0o600))
				result := runVoltra(t, "payment", "submit", path, "--timeout", "30s", "--genesis", f.GetManifest().GenesisPath, "--gateway", f.urls[1], "--gateway", f.urls[0])
				require.Equal(t, cli.ExitRefused, result.exitCode, "the rival of %+v: %+v", final, result)
			}
			ranged.Nonce++
			repeatedBody, _ := f.signPayment(payerCount+1, ranged)
			require.NotContains(t, []any{"final", "refused"}, f.postPayment(1, repeatedBody, 2000).Status, "a request that is settled in the restored image")
			_, _, epoch := f.finalizePayment(2, payerCount, newTestPayment(0, payeeIndex, 350))
			f.expectSameSnapshot(epoch)
			f.expectAccount(1, payerCount+1, genesis.TestWalletBalance-350, 1)
			f.waitUntilArchived(epoch)
		})
	}
}
