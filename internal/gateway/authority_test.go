package gateway

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/internal/batcher"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/lane"
	"voltra.dev/voltra/internal/protocol"
	"voltra.dev/voltra/internal/validatortest"
	"voltra.dev/voltra/internal/wire"
	"voltra.dev/voltra/payment"
)

// replaceableAccount is a test wallet whose recovery account is the test wallet recoveryWalletOffset later.
type replaceableAccount struct {
	wallet uint64
	// keys ends with the current signer.
	keys []*payment.Key
}

const recoveryWalletOffset = 8

func (a *replaceableAccount) getSigner() *payment.Key { return a.keys[len(a.keys)-1] }

// createReplaceableAccount spends the first coin of wallet.
func (f *fixture) createReplaceableAccount(wallet uint64) *replaceableAccount {
	for f.UpgradesHeader = true; f.Ledger.GetHeader().Number < 2; { // Key records count from checkpoint 3 on.
		f.ApplyCheckpoint()
	}
	account := &replaceableAccount{wallet, []*payment.Key{payment.NewKey(genesis.DeriveTestWalletSeed(wallet))}}
	f.applyKeyRecord(wallet, 0, account, payment.RecordFirstRecovery, f.Ledger.GetKey(uint32(wallet+recoveryWalletOffset)))
	return account
}

func (f *fixture) applyKeyRecord(payerWallet, sequence uint64, account *replaceableAccount, recordType payment.KeyRecordType, key payment.Address) {
	f.ApplyCheckpoint(f.CreatePayment(payerWallet, validatortest.SetSequence(sequence), validatortest.SetAmount(validatortest.MinFirstDeposit), func(fields *payment.Payment) {
		fields.Payee = payment.ComputeKeyRecord(recordType, account.keys[0].GetAddress(), uint32(account.wallet), key)
	}))
}

func (f *fixture) replaceKey(account *replaceableAccount) {
	key := payment.NewKey([32]byte{1, byte(account.wallet), byte(len(account.keys))}).WithAccount(account.keys[0].GetAddress())
	f.applyKeyRecord(account.wallet+recoveryWalletOffset, uint64(len(account.keys)-1), account, payment.RecordSigner, key.GetPublicKey())
	require.True(f.t, f.Ledger.IsSigner(new(key.GetAddress()), lane.NoIndex, new(key.GetPublicKey()), f.Ledger.GetHeader().AccountCount))
	account.keys = append(account.keys, key)
}

func (f *fixture) signAgain(key *payment.Key, spend *lane.Payment) *lane.Payment {
	signed, _ := key.Sign(f.Members.NetworkID, spend.Payment)
	return new(lane.NewPayment(f.Members.NetworkID, &signed))
}

func (f *fixture) submitSignedVoid(key *payment.Key, spend *lane.Payment) {
	void, err := key.SignVoid(f.Members.NetworkID, &spend.Signed)
	require.NoError(f.t, err)
	f.submitVoid(void)
}

// takeVerifiedForwards applies a batcher's check to the forwards since the last call, and returns those of payments.
func (f *fixture) takeVerifiedForwards() (payments []payment.Signed) {
	f.t.Helper()
	for _, message := range f.Actions.Messages {
		if batcher.IsVoidForward(message.Payload) {
			void, isValid := batcher.DecodeVoidForward(message.Payload)
			require.True(f.t, isValid)
			require.NoError(f.t, void.Verify(f.Members.NetworkID))
		} else if wire.Kind(message.Payload[0]) == wire.KindForward {
			signed, isValid := batcher.DecodeForward(message.Payload)
			require.True(f.t, isValid)
			_, err := signed.Verify(f.Members.NetworkID)
			require.NoError(f.t, err)
			payments = append(payments, signed)
		}
	}
	f.Actions.Messages = nil
	return payments
}

func TestCancellationOfAReplacedKeyLeavesNoUnsignedPayment(t *testing.T) {
	f := newFixture(t)
	shop := f.createReplaceableAccount(0)
	spend := f.CreatePayment(1, validatortest.SetSequence(1))
	f.submitSignedVoid(shop.getSigner(), spend)
	f.replaceKey(shop)
	f.submitVoid(payment.NewUnpayableVoid(&spend.Signed))
	f.DecidePayment(0, f.CreatePayment(1))
	f.runFor(time.Second)
	require.Contains(t, f.takeVerifiedForwards(), spend.Signed)
}

func TestGatewayForwardsOnlyVerifiedSignaturesInAnyOrderOfEvents(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
			shop, payer := f.createReplaceableAccount(0), f.createReplaceableAccount(1)
			spend := f.CreatePayment(1, validatortest.SetSequence(2), func(fields *payment.Payment) {
				if fields.ExpiresAt = uint64(f.Now.Unix() + 60); seed%2 == 1 {
					validatortest.SetRanged(fields)
					fields.MinSequence = fields.Sequence
				}
			})
			chooseKey := func(account *replaceableAccount) *payment.Key { return account.keys[random.IntN(len(account.keys))] }
			signSpend := func() *lane.Payment { return f.signAgain(chooseKey(payer), spend) }
			closeGap := func() {
				if f.Tracker.GetPayer(spend).NextSequence == 1 {
					f.ApplyCheckpoint(f.CreatePayment(1, validatortest.SetSequence(1)))
				}
			}
			observeUnsigned := func() {
				unsigned := signSpend()
				unsigned.Signature[0] ^= 1
				f.Submit(f.Now, Submission{Payment: unsigned, IsObservation: true, Attestors: []protocol.ValidatorIndex{1, 2, 3}, Deadline: f.Now.Add(time.Minute)})
			}
			events := []func(){
				func() { f.submitPayment(signSpend()) },
				func() { f.submitSignedVoid(chooseKey(shop), signSpend()) },
				func() { f.submitSignedVoid(chooseKey(payer), spend) },
				func() { f.submitVoid(payment.NewUnpayableVoid(&signSpend().Signed)) },
				func() { f.replaceKey(shop) },
				func() { f.replaceKey(payer) },
				func() { f.runFor(time.Duration(random.IntN(2000)) * time.Millisecond) },
				func() { f.Now = f.Now.Add(maxBlockedTime) },
				closeGap, observeUnsigned,
			}
			for range 12 {
				events[random.IntN(len(events))]()
				f.runFor(validatortest.TickInterval)
				f.takeVerifiedForwards()
			}

			// No earlier key, and no cancellation by one, stops the payment of the current key.
			f.replaceKey(payer)
			closeGap()
			current := f.signAgain(payer.getSigner(), spend)
			f.submitPayment(current)
			f.runFor(5 * time.Second)
			if forwards := f.takeVerifiedForwards(); !f.isExpired(f.Now, current) {
				require.Contains(t, forwards, current.Signed)
			}
		})
	}
}

func TestReplacedKeyGetsTheSameAnswerBySubmissionAndCancellation(t *testing.T) {
	f := newFixture(t)
	shop, payer := f.createReplaceableAccount(0), f.createReplaceableAccount(1)
	paid, blocked := f.CreatePayment(1, validatortest.SetSequence(1)), f.CreatePayment(1, validatortest.SetSequence(5))
	f.submitPayment(blocked)
	f.replaceKey(payer)
	f.replaceKey(shop)
	f.runFor(2 * AdmissionTimeout)
	require.Equal(t, DeclineWrongSigner, f.takeOnlyReply().Decline, "a waiting submission")

	f.DecidePayment(0, paid)
	for _, key := range []*payment.Key{payer.keys[0], shop.keys[0], shop.getSigner()} {
		f.submitSignedVoid(key, paid)
		f.runFor(validatortest.TickInterval)
		require.Equal(t, payment.StatusFinal, f.takeOnlyReply().Outcome.Status)
		f.submitSignedVoid(key, blocked)
		require.Equal(t, DeclineWrongSigner, f.takeOnlyReply().Decline)
	}
	f.submitSignedVoid(payment.NewKey([32]byte{9}).WithAccount(paid.Payee), paid)
	require.Equal(t, DeclineWrongSigner, f.takeOnlyReply().Decline, "a key that has never signed for the payee")
}
