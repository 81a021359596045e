package client

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

var modelSeedCount = flag.Uint64("model-seeds", 40, "number of seeds of TestWalletModel")

// modelPayment is what the payer and the shops have done with one payment.
type modelPayment struct {
	payment.Signed
	isHandedOver bool
	mayBeRefused bool // somebody has had a reason to cancel it
	mustNotApply bool
}

type modelSale struct {
	request     payment.Request
	latest      *modelPayment
	isCancelled bool // by the payer
}

// walletModel runs random operations on a wallet with two honest gateways and one that can lie.
type walletModel struct {
	*fakeNetwork
	t        *testing.T
	random   *rand.Rand
	wallet   *Wallet
	gateways [3]*switchableGateway
	isOnline bool // both honest gateways answer
	sales    []*modelSale
	payments []*modelPayment
}

func chooseElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (m *walletModel) changeGateways() {
	m.gateways[0].setHandler(chooseElement(m.random, m.serveHonestly, serveNothing, serveBadGateway, m.serveQueriesOnly(serveDecline),
		m.forgeSequence(chooseElement(m.random, 0, m.getAccount().NextSequence+1, 5000)), m.replaceInResponses(`"balance":"\d+"`, `"balance":"0"`),
		m.replaceInResponses(`"expired"`, `"conflict"`), m.replaceInResponses(`"conflict"`, `"expired"`)))
	honest := chooseElement(m.random, m.serveHonestly, delayRequests(400*time.Millisecond, m.serveHonestly))
	if m.isOnline = m.random.IntN(3) > 0; !m.isOnline {
		honest = chooseElement(m.random, serveNothing, serveBadGateway, m.serveQueriesOnly(m.dropResponse))
	}
	m.gateways[1].setHandler(honest)
	m.gateways[2].setHandler(honest)
	m.t.Logf("online: %v", m.isOnline)
}

func (m *walletModel) reopenFile() {
	m.wallet = m.reopenWallet(m.t, m.wallet, m.gateways[0].serveRequest, m.gateways[1].serveRequest, m.gateways[2].serveRequest)
	setKeepSigned(m.wallet, m.random.IntN(4) == 0)
	m.wallet.config.ConfirmUnpaid, m.wallet.rewriteThreshold = confirmAnyRequest, m.wallet.writeCount+m.random.IntN(20)
	m.t.Logf("reopened, KeepSigned: %v", m.wallet.config.KeepSigned)
}

func (m *walletModel) advanceTime() {
	time.Sleep(chooseElement(m.random, time.Second, 6*time.Second, DefaultLifetime/2, 2*DefaultLifetime))
}

func (m *walletModel) chooseSale() *modelSale {
	if len(m.sales) > 0 && m.random.IntN(2) == 0 {
		return chooseElement(m.random, m.sales[max(len(m.sales)-3, 0):]...)
	}
	sale := &modelSale{request: chooseElement(m.random, newRequest, newLastingRequest)(chooseElement[uint64](m.random, 1, 2, 3, unfundedAmount), byte(len(m.sales)+1))}
	m.sales = append(m.sales, sale)
	return sale
}

func (m *walletModel) findPayment(signed payment.Signed) *modelPayment {
	if index := slices.IndexFunc(m.payments, func(known *modelPayment) bool { return known.Signed == signed }); index >= 0 {
		return m.payments[index]
	}
	require.Equal(m.t, signed.Payer, signed.Payee, "only a filler is signed without a call")
	return &modelPayment{Signed: signed, mayBeRefused: true}
}

// recordPayment reports whether signed is a new payment of the sale.
func (m *walletModel) recordPayment(sale *modelSale, signed payment.Signed) bool {
	if sale.latest != nil && sale.latest.Signed == signed {
		return false
	}
	require.False(m.t, sale.isCancelled, "a cancelled request is signed again")
	mayBeRefused := signed.Amount == unfundedAmount
	for _, other := range m.payments {
		require.False(m.t, other.Sequence == signed.Sequence && (!isExpired(other.ExpiresAt) || m.isApplied(other.ComputeID(m.GetID()))), "coin %d is spent or reserved", signed.Sequence)
	}
	sale.latest = &modelPayment{Signed: signed, mayBeRefused: mayBeRefused}
	m.payments = append(m.payments, sale.latest)
	return true
}

// listAbandoned returns the payments that the next new purchase must cancel.
func (m *walletModel) listAbandoned() []*modelPayment {
	time.Sleep(DefaultTimeout + time.Second) // Background submissions end.
	return slices.DeleteFunc(slices.Clone(m.payments), func(known *modelPayment) bool {
		return !m.isOnline || m.wallet.config.KeepSigned || !known.isHandedOver || m.isApplied(known.ComputeID(m.GetID()))
	})
}

func (m *walletModel) checkOutcome(signed payment.Signed, err error) {
	m.t.Logf("sale %d, coin %d: %v", signed.Reference[0], signed.Sequence, err)
	switch known := m.findPayment(signed); classifyError(err) {
	case "final":
		require.True(m.t, m.isApplied(signed.ComputeID(m.GetID())))
	case "refused":
		require.True(m.t, known.mayBeRefused || isExpired(signed.ExpiresAt), "a funded payment is cancelled without a reason")
		known.mustNotApply = true
	}
}

func (m *walletModel) makePurchase() {
	var abandoned []*modelPayment
	if m.random.IntN(2) == 0 {
		abandoned = m.listAbandoned()
	}
	if chooseElement(m.random, m.signSale, m.sendSale)(m.chooseSale()) {
		for _, known := range abandoned {
			known.mustNotApply = true
		}
	}
}

func (m *walletModel) signSale(sale *modelSale) (isNew bool) {
	signed, err := m.wallet.Sign(m.t.Context(), sale.request)
	if m.t.Logf("Sign %d, coin %d: %v", sale.request.Reference[0], signed.Sequence, err); err != nil {
		return false
	}
	isNew = m.recordPayment(sale, signed)
	sale.latest.isHandedOver, sale.latest.mayBeRefused = true, true
	return isNew
}

func (m *walletModel) sendSale(sale *modelSale) (isNew bool) {
	previous := sale.latest
	time.Sleep(time.Microsecond) // No background submission ends between ListPending and Send.
	isAwaited := previous != nil && !isExpired(previous.ExpiresAt) && slices.Contains(m.wallet.ListPending(), previous.Signed)
	if isAwaited && m.random.IntN(2) == 0 {
		previous.mayBeRefused = true
		time.AfterFunc(time.Millisecond, func() { m.cancelAsShop(previous.Signed) })
	}
	signed, _, err := m.wallet.Send(limitTime(m.t, chooseElement(m.random, time.Second, DefaultTimeout)), sale.request)
	if signed.Amount == 0 {
		m.t.Logf("Send %d: %v", sale.request.Reference[0], err)
		return false
	}
	isNew = m.recordPayment(sale, signed)
	require.False(m.t, isNew && isAwaited, "Send replaces the payment that it has waited for")
	m.checkOutcome(signed, err)
	return isNew
}

func (m *walletModel) checkSettlements(settlements []Settlement, err error) {
	require.NoError(m.t, err)
	for _, settlement := range settlements {
		m.checkOutcome(settlement.Payment, settlement.Err)
	}
}

func (m *walletModel) cancelPayment() {
	time.Sleep(time.Microsecond)
	if pending := m.wallet.ListPending(); len(pending) > 0 {
		known := m.findPayment(chooseElement(m.random, pending...))
		if known.mayBeRefused = true; known.Payee == shop {
			m.sales[known.Reference[0]-1].isCancelled = true
		}
		m.checkSettlements(m.wallet.Cancel(m.t.Context(), known.ComputeID(m.GetID())))
	}
}

func (m *walletModel) resumePayments() { m.checkSettlements(m.wallet.Resume(m.t.Context())) }

func (m *walletModel) runShop() {
	for _, known := range m.payments {
		if choice := m.random.IntN(4); known.isHandedOver && choice == 0 {
			m.cancelAsShop(known.Signed)
		} else if known.isHandedOver && choice > 1 {
			m.applyPayment(&known.Signed)
		}
	}
}

func (m *walletModel) checkLedger() {
	isPaid := map[payment.Reference]bool{}
	for _, known := range m.payments {
		if known.mustNotApply {
			m.applyPayment(&known.Signed)
		}
		if m.isApplied(known.ComputeID(m.GetID())) {
			require.False(m.t, known.mustNotApply, "the refused or abandoned sale %d is charged", known.Reference[0])
			require.False(m.t, isPaid[known.Reference], "sale %d is paid twice", known.Reference[0])
			isPaid[known.Reference] = true
		}
	}
}

// The seed fixes the operations. The order of concurrent submissions varies between runs.
func TestWalletModel(t *testing.T) {
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T, f *fakeNetwork) {
				m := &walletModel{fakeNetwork: f, t: t, random: rand.New(rand.NewPCG(seed, 0)), isOnline: true, wallet: f.openWallet(t, getWalletPath(t), f.serveHonestly)}
				for index := range m.gateways {
					m.gateways[index] = newSwitchableGateway(f.serveHonestly)
				}
				f.spendCoins(m.random.IntN(3))
				requireSend(t, m.wallet, newRequest(1, 0), "final", f.getAccount().NextSequence)
				m.reopenFile()
				for range 80 {
					chooseElement(m.random, m.makePurchase, m.makePurchase, m.makePurchase, m.makePurchase, m.cancelPayment, m.resumePayments,
						m.runShop, m.reopenFile, m.changeGateways, m.advanceTime)()
					m.checkLedger()
				}
				// From any state, Resume gets the wallet paying again, while the first gateway still lies.
				m.gateways[1].setHandler(f.serveHonestly)
				m.gateways[2].setHandler(f.serveHonestly)
				m.reopenFile()
				m.resumePayments()
				require.Empty(t, m.wallet.ListPending())
				requireSend(t, m.wallet, newRequest(1, 0), "final", f.getAccount().NextSequence)
				m.checkLedger()
			})
		})
	}
}
