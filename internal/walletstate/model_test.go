package walletstate

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

var seedCount = flag.Uint64("model-seeds", 150, "number of seeds of each case of TestModel")

type modelFile struct {
	writes      []Write
	syncedCount int
	index       map[SaleKey]Record
}

func (f *modelFile) copyFile() modelFile {
	return modelFile{slices.Clone(f.writes), len(f.writes), maps.Clone(f.index)}
}

type modelCall struct {
	id       CallID
	purchase *StartPurchase // nil for another call
	deadline time.Time
}

// modelDevice is a host of a Machine.
type modelDevice struct {
	machine      *Machine
	file, backup modelFile
	tasks        []Task
	heldTasks    []Task // An honest gateway holds these background submissions until the next spend, or until no call runs.
	calls        []modelCall
	lastReply    Reply
	// trustsGateways applies from the next openFile on. forgesFinal makes the gateway drop the next submission of a call, and report it as final.
	trustsGateways, forgesFinal bool
	// hasLostSpends is true from a restore that has lost spends of the file until its lower bound is one again.
	hasLostSpends bool
	// hasAmbiguousCoins means that such a restore has kept coins, which another file can have spent since.
	hasAmbiguousCoins bool
	// cancelledAt and declinedAt hold the length of the file at a cancellation and at a decline, until the caller asks for the payment.
	cancelledAt, declinedAt map[payment.Payment]int
}

type modelCase struct {
	deviceCount int // A second device also enables restored and new files.
	// hasFaults enables lies, lost messages, concurrent calls, crashes and outcomes beyond the validators' history.
	hasFaults bool
}

type model struct {
	ledgerModel
	modelCase
	t          *testing.T
	key        *payment.Key // of the next openFile
	random     *rand.Rand
	devices    []*modelDevice
	requests   []payment.Request
	lastCallID CallID
	// dropsSearches leaves each TaskSearchAmount without an answer.
	dropsSearches  bool
	clockOffset    time.Duration // of the devices
	hasZeroBalance bool
	// disclosed holds the payments and voids that a shop or a gateway has seen, and can submit at any time.
	disclosed []payment.Payment
	// mayCancel holds the payments whose cancellation the payer has permitted, by Sign or by Cancel.
	mayCancel   map[payment.Payment]bool
	isConfirmed map[payment.Reference]bool
	trace       *json.Encoder // or nil
}

func chooseElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (m *model) drawFault() bool { return m.hasFaults && m.random.IntN(6) == 0 }

func (m *model) openFile(device *modelDevice, keepsSigned bool) {
	file := &device.file
	if m.drawFault() {
		file.writes = file.writes[:file.syncedCount+m.random.IntN(1+len(file.writes)-file.syncedCount)]
	}
	isLost := func(_ payment.Payment, writeCount int) bool {
		return m.deviceCount > 1 || writeCount > len(file.writes)
	}
	maps.DeleteFunc(device.cancelledAt, isLost)
	maps.DeleteFunc(device.declinedAt, isLost)
	var content Content
	for _, write := range file.writes {
		if content.Counters = write.Counters; write.Record.State != 0 {
			content.Records = append(content.Records, write.Record)
		}
	}
	device.machine = New(Config{Network: network, Key: m.key, Retention: 31 * 24 * time.Hour, KeepSigned: keepsSigned, TrustsGateways: device.trustsGateways}, content)
	device.tasks, device.heldTasks, device.calls = nil, nil, nil
	m.traceOpen(device, content)
	m.t.Logf("device %d: open, KeepSigned %v, %+v", slices.Index(m.devices, device), keepsSigned, content.Counters)
}

func (m *model) rewriteFile(device *modelDevice) {
	content, settled := device.machine.SplitSettled()
	file := &device.file
	file.writes = []Write{{Counters: content.Counters}}
	for _, record := range content.Records {
		file.writes = append(file.writes, Write{content.Counters, record})
	}
	for _, record := range settled {
		file.index[record.GetSaleKey()] = record
	}
	file.syncedCount = len(file.writes)
	device.machine.DropSettled()
}

func (m *model) applyEvent(device *modelDevice, event Event) Actions {
	previous, running := device.machine.counters, maps.Clone(device.machine.tasks)
	pending := device.machine.ListPending()
	actions := device.machine.Step(m.now.Add(m.clockOffset), event)
	m.traceStep(device, m.now.Add(m.clockOffset), event, &actions)
	counters := device.machine.counters
	if testing.Verbose() {
		m.t.Logf("%v device %d: %T%.150s: %+v, ledger %d, reply %v/%d", m.now.Sub(startTime), slices.Index(m.devices, device), event, fmt.Sprint(event), counters, len(m.spends), actions.Reply.IsDone, actions.Reply.Failure)
	}
	if proof, isProof := event.(AccountProofEnded); isProof && device.hasLostSpends && counters.SpentCount < previous.SpentCount {
		previous.SpentCount, device.hasLostSpends, device.hasAmbiguousCoins = proof.NextSequence, false, proof.NextSequence > 0
		for _, write := range actions.Writes { // The wallet cancels a payment whose request such a coin can have paid.
			if fields := write.Record.Signed.Payment; write.Record.IsSuperseded && !fields.IsRanged() && device.hasAmbiguousCoins {
				m.mayCancel[fields] = true
			}
		}
	}
	if device.hasLostSpends {
		require.LessOrEqual(m.t, counters.SpentCount, max(previous.SpentCount, uint64(len(m.spends))), "SpentCount rises above the ledger")
	} else {
		require.LessOrEqual(m.t, counters.SpentCount-counters.TrustedSpendCount, uint64(len(m.spends)), "SpentCount is no lower bound")
	}
	require.GreaterOrEqual(m.t, counters.SpentCount, previous.SpentCount)
	require.True(m.t, m.deviceCount > 1 || device.hasAmbiguousCoins || counters.SkippedAtMillis == 0, "the only file assumes a second one")
	device.file.writes = append(device.file.writes, actions.Writes...)
	if ended, hasPayment := event.(PaymentTaskEnded); hasPayment && ended.IsDeclined && !running[ended.Task].entry.IsFiller {
		device.declinedAt[running[ended.Task].entry.Signed.Payment] = len(device.file.writes)
	}
	m.checkIntent(device, actions.Tasks)
	if record := actions.Reply.Record; !m.hasFaults && record.State == StatePending && record.isHandedOver() &&
		!slices.ContainsFunc(pending, func(earlier Record) bool { return earlier.Signed == record.Signed }) {
		require.LessOrEqual(m.t, record.Signed.LastEpoch, m.getEpoch()+payment.MaxLifetimeEpochs, "a shop gets a new payment that no void can cancel")
	}
	for _, task := range actions.Tasks {
		require.True(m.t, task.Kind != TaskCancel || m.mayCancel[task.Signed.Payment], "a payment is cancelled without the payer's intent")
		isBackgroundSubmission := task.Kind == TaskSubmit && task.Call == 0
		require.False(m.t, isBackgroundSubmission && m.deviceCount == 1 && device.machine.tasks[task.ID].entry.isHandedOver(), "a shop's payment is submitted")
	}
	device.tasks = append(device.tasks, actions.Tasks...)
	return actions
}

func (m *model) checkIntent(device *modelDevice, started []Task) {
	for _, task := range started {
		switch fields := task.Signed.Payment; {
		case task.Kind == TaskCancel:
			device.cancelledAt[fields] = len(device.file.writes)
		case task.Kind == TaskSubmit && task.Call == 0:
			require.NotContains(m.t, device.declinedAt, fields, "a declined payment is submitted without the caller")
		case task.Kind == TaskSubmit:
			require.NotContains(m.t, device.cancelledAt, fields, "a payment is submitted during its cancellation")
			delete(device.declinedAt, fields)
		}
	}
}

func (m *model) applyCallEvent(device *modelDevice, running modelCall, event Event) {
	maps.DeleteFunc(device.cancelledAt, func(fields payment.Payment, _ int) bool {
		return running.purchase != nil && GetSaleKey(fields.GetRequest()) == GetSaleKey(running.purchase.Request)
	})
	reply := m.applyEvent(device, event).Reply
	if !reply.IsDone {
		return
	}
	device.lastReply, device.calls = reply, slices.DeleteFunc(device.calls, func(other modelCall) bool { return other == running })
	require.False(m.t, reply.Failure == FailureUnconfirmed && m.deviceCount == 1 && !device.hasAmbiguousCoins, "the only file needs a confirmation")
	if running.purchase == nil || reply.Failure != FailureNone {
		return
	}
	fields := reply.Record.Signed.Payment
	require.Equal(m.t, GetSaleKey(running.purchase.Request), reply.Record.GetSaleKey())
	if status, _ := m.getStatus(fields); reply.Record.GetStatus() != payment.StatusPending {
		require.True(m.t, status == reply.Record.GetStatus() || device.trustsGateways, "the reply has status %v, expected %v", reply.Record.GetStatus(), status)
	} else if running.purchase.IsHandOver {
		m.disclosed, device.file.syncedCount = append(m.disclosed, fields), len(device.file.writes)
		m.mayCancel[fields] = m.mayCancel[fields] || reply.Record.State == StatePending
	} else if _, behindGap := device.machine.findFreeSequence(); !m.hasFaults && device.machine.refusedFillerExpiry == 0 && !isExpired(m.now, fields.ExpiresAt) {
		isWithheld := device.hasAmbiguousCoins && reply.Record.IsSuperseded // Fillers could let it pay its request again.
		require.False(m.t, slices.Contains(behindGap, device.machine.sales[reply.Record.GetSaleKey()]) && !isWithheld, "Send has waited behind a free coin")
	}
}

func (m *model) startCall(device *modelDevice, purchase *StartPurchase, newEvent func(CallID) Event) {
	m.lastCallID++
	started := modelCall{m.lastCallID, purchase, m.now.Add(30 * time.Second)}
	device.calls = append(device.calls, started)
	m.applyCallEvent(device, started, newEvent(started.id))
}

func (m *model) newRequest(amount uint64, isRanged bool) payment.Request {
	request := payment.Request{Payee: payment.Address{byte(len(m.requests))}, Amount: amount, Reference: payment.Reference{1, byte(len(m.requests))}}
	request.ExpiresAt = chooseElement(m.random, 0, uint64(m.now.Add(24*time.Hour).Unix()))
	if isRanged {
		request.ExpiresAt, request.LastEpoch = uint64(m.now.Add(5*time.Minute).Unix()), m.getEpoch()+chooseElement[uint64](m.random, 100, 100, 250, 250, 254, 296, 2000, 1<<40)
		request.Reference = chooseElement(m.random, request.Reference, request.Reference, payment.Reference{})
	}
	m.requests = append(m.requests, request)
	return request
}

func (m *model) startPurchase(device *modelDevice, purchase StartPurchase) {
	if record, isIndexed := device.file.index[GetSaleKey(purchase.Request)]; isIndexed {
		purchase.Indexed = &record
	}
	if m.hasFaults && purchase.IsHandOver && m.lastCallID%4 == 0 { // No draw, so each seed keeps its other choices.
		for _, pending := range device.machine.ListPending() {
			purchase.ConfirmedSubmitted = append(purchase.ConfirmedSubmitted, pending.Signed)
		}
	}
	m.isConfirmed[purchase.Request.Reference] = m.isConfirmed[purchase.Request.Reference] || purchase.IsConfirmedUnpaid
	m.startCall(device, &purchase, func(id CallID) Event {
		purchase.Call, purchase.Nonce = id, uint16(m.random.IntN(4)) // Two devices can sign identical payments.
		purchase.FenceReference = payment.Reference{2, byte(id >> 8), byte(id)}
		return purchase
	})
}

func (m *model) startRandomPurchase(device *modelDevice) {
	if len(m.requests) == 0 || m.random.IntN(2) == 0 {
		m.newRequest(chooseElement[uint64](m.random, 2, 3, 4, unfundedAmount), m.random.IntN(2) == 0)
	}
	request := chooseElement(m.random, m.requests[max(len(m.requests)-3, 0):]...)
	m.startPurchase(device, StartPurchase{Request: request, IsHandOver: m.random.IntN(2) == 0, IsConfirmedUnpaid: m.deviceCount > 1 && m.random.IntN(8) == 0})
}

// startBatch sends a new request and the latest one at once, in either order.
func (m *model) startBatch(device *modelDevice) {
	m.newRequest(2, m.random.IntN(3) == 0)
	batch := m.requests[max(len(m.requests)-2, 0):]
	for _, index := range m.random.Perm(len(batch)) {
		m.startPurchase(device, StartPurchase{Request: batch[index], IsConfirmedUnpaid: index == 1 && m.random.IntN(2) == 0})
	}
}

// repeatPaymentOfCopy follows a purchase of the device with one of a copy of its file, and then gives the device the latter's request.
func (m *model) repeatPaymentOfCopy(device *modelDevice) {
	other := chooseElement(m.random, m.devices...)
	m.startPurchase(device, StartPurchase{Request: m.newRequest(2, false), IsHandOver: m.random.IntN(2) == 0})
	if m.runUntilIdle(device); other != device {
		other.file = device.file.copyFile()
		m.openFile(other, false)
	}
	m.startPurchase(other, StartPurchase{Request: m.newRequest(2, false)})
	m.runUntilIdle(other)
	m.startBatch(device)
}

func (m *model) startCancellation(device *modelDevice) {
	if pending := device.machine.ListPending(); len(pending) > 0 {
		fields := chooseElement(m.random, pending...).Signed.Payment
		m.mayCancel[fields] = true
		m.startCall(device, nil, func(id CallID) Event { return StartCancel{id, []payment.ID{fields.ComputeID(network)}} })
	}
}

func (m *model) startResumption(device *modelDevice) {
	m.startCall(device, nil, func(id CallID) Event { return StartResume{id} })
}

func (m *model) runAccountTask(task Task) Event {
	count := uint64(len(m.spends))
	switch isFaulty := m.drawFault(); {
	case task.Kind == TaskSearchAmount && m.dropsSearches:
		return AmountSearchEnded{Task: task.ID}
	case task.Kind == TaskSearchAmount:
		return AmountSearchEnded{Task: task.ID, PaidAmount: m.findPaidAmount(task.Request), IsAnswered: true}
	case task.Kind == TaskReadAccount && isFaulty:
		lie := AccountReadEnded{IsConnected: true, HasClaim: true, NextSequence: chooseElement(m.random, 0, count+1, 5000), IsAgreed: true, IsUnfunded: m.random.IntN(2) == 0}
		return chooseElement(m.random, AccountReadEnded{}, lie)
	case task.Kind == TaskReadAccount:
		return AccountReadEnded{IsConnected: true, HasClaim: true, NextSequence: count, IsAgreed: true}
	case isFaulty:
		return chooseElement(m.random, AccountProofEnded{}, m.proveAccount(1+m.random.Uint64N(m.getEpoch()-1)))
	}
	for range 2 {
		if m.proveAccount(m.getEpoch()-2).NextSequence < task.MinSequence || m.getEpoch()-2 < task.MinCheckpoint {
			m.now = m.now.Add(epochDuration)
		}
	}
	return m.proveAccount(m.getEpoch() - 2)
}

func (m *model) runPaymentTask(task Task) PaymentTaskEnded {
	subject, void := task.Signed.Payment, task.Signed.GetVoidEntry()
	switch {
	case task.Kind == TaskObserveVoid:
		subject = void
	case task.Kind == TaskObserve:
	case task.Kind == TaskCancel, task.IsExpired, subject.Amount == unfundedAmount, m.hasZeroBalance,
		task.ChecksAmount && !slices.Contains([]uint64{0, subject.Amount}, m.findPaidAmount(subject.GetRequest())):
		m.sendEntry(void)
	default:
		m.sendEntry(subject)
	}
	ended := PaymentTaskEnded{Task: task.ID}
	if m.drawFault() || m.hasFaults && m.isForgotten(subject) {
		ended.IsForgotten = m.isForgotten(subject) || m.random.IntN(2) == 0
		ended.IsDeclined = task.Kind == TaskSubmit && m.random.IntN(4) == 0
		return ended
	}
	ended.Status, ended.Reason = m.getStatus(subject)
	ended.IsUnfunded = m.hasZeroBalance && task.Kind == TaskSubmit && ended.Status == payment.StatusRefused
	if ended.IsVerified, ended.Epoch = true, m.getEpoch(); m.drawFault() {
		ended.Reason, ended.Epoch = chooseElement(m.random, payment.ReasonConflict, payment.ReasonExpired), ended.Epoch+chooseElement[uint64](m.random, 0, 0, 1<<40)
	}
	return ended
}

// runTask ends a random task, and polls the calls.
func (m *model) runTask(device *modelDevice) {
	spendCount := len(m.spends)
	if m.now = m.now.Add(10 * time.Millisecond); len(device.tasks) == 0 {
		m.now = m.now.Add(time.Second / 4)
	} else {
		index := m.random.IntN(len(device.tasks))
		hasTimedOut := len(device.calls) > 0 && m.now.After(device.calls[0].deadline)
		for !m.hasFaults && !hasTimedOut && slices.ContainsFunc(device.tasks, func(other Task) bool { return other.Signed.Sequence < device.tasks[index].Signed.Sequence }) {
			index = m.random.IntN(len(device.tasks)) // An honest gateway holds a request until the earlier payments are final.
		}
		task := device.tasks[index]
		device.tasks, device.file.syncedCount = slices.Delete(device.tasks, index, index+1), len(device.file.writes)
		if testing.Verbose() {
			m.t.Logf("task %d of kind %d: sale %d, sequence %d, ranged %v", task.ID, task.Kind, task.Signed.Payee[0], task.Signed.Sequence, task.Signed.IsRanged())
		}
		if task.Kind >= TaskReadAccount {
			writes := m.applyEvent(device, m.runAccountTask(task)).Writes
			require.True(m.t, task.Kind != TaskReadAccount || len(writes) == 0, "an account read changes the file")
		} else if device.forgesFinal && task.Call != 0 {
			device.forgesFinal = false
			m.endPaymentTask(device, PaymentTaskEnded{Task: task.ID, Status: payment.StatusFinal, Epoch: m.getEpoch()})
		} else if ended := m.runPaymentTask(task); !m.hasFaults && ended.Status == payment.StatusPending && task.Kind == TaskSubmit && task.Call == 0 && len(device.calls) > 0 {
			device.heldTasks = append(device.heldTasks, task)
		} else {
			m.endPaymentTask(device, ended)
		}
	}
	for _, running := range slices.Clone(device.calls) {
		if !slices.ContainsFunc(device.tasks, func(task Task) bool { return task.Call == running.id }) {
			m.applyCallEvent(device, running, PollCall{running.id, m.now.After(running.deadline)})
		}
	}
	if len(m.spends) > spendCount || len(device.calls) == 0 {
		device.tasks, device.heldTasks = append(device.tasks, device.heldTasks...), nil
	}
}

func (m *model) endPaymentTask(device *modelDevice, ended PaymentTaskEnded) {
	require.True(m.t, ended.Status == payment.StatusPending || ended.IsVerified || device.trustsGateways, "a verifying host passes on an unverified status")
	for _, write := range m.applyEvent(device, ended).Writes {
		if ended.Status == payment.StatusPending && write.Record.State != 0 && (!ended.IsDeclined || !write.Record.IsSuspended || write.Record.State != StatePending) {
			status, _ := m.getStatus(write.Record.Signed.Payment)
			require.True(m.t, !write.Record.isUnresolved() && status != payment.StatusPending, "a claim signs a payment, or drops one that can apply")
		}
	}
}

func (m *model) runUntilIdle(device *modelDevice) {
	for stepCount := 0; len(device.tasks)+len(device.calls) > 0; stepCount++ {
		require.Less(m.t, stepCount, 10_000, "the tasks never end")
		m.runTask(device)
	}
}

func (m *model) sendEntry(fields payment.Payment) {
	if m.disclosed = append(m.disclosed, fields); !m.drawFault() {
		m.applyEntry(fields)
	}
}

// runShop submits or cancels a recently disclosed payment.
func (m *model) runShop(*modelDevice) {
	if len(m.disclosed) > 0 {
		fields := chooseElement(m.random, m.disclosed[max(len(m.disclosed)-4, 0):]...)
		if m.mayCancel[fields] && m.random.IntN(4) == 0 {
			fields = fields.GetVoidEntry()
		}
		m.applyEntry(fields)
	}
}

func (m *model) reopenFile(device *modelDevice) {
	switch choice := m.random.IntN(5); {
	case m.deviceCount == 1:
	case choice == 0:
		device.backup = device.file.copyFile()
	case choice == 1:
		device.file = device.backup.copyFile()
	}
	m.openFile(device, m.random.IntN(4) == 0)
}

func (m *model) advanceTime(*modelDevice) {
	m.now = m.now.Add(chooseElement(m.random, time.Second, 6*time.Second, DefaultLifetime/2, 2*DefaultLifetime, time.Hour))
}

// checkLedger exempts exact payments of several files with faults: those files sign at the same time, and without a connection.
func (m *model) checkLedger() {
	isPaid := map[payment.Address]bool{} // Each request has its own payee.
	for _, spend := range m.spends {
		isExempt := !spend.IsRanged() && m.deviceCount > 1 && (m.hasFaults || m.isConfirmed[spend.Reference])
		if spend.Amount > 1 && !isExempt {
			require.False(m.t, isPaid[spend.Payee], "sale %d is paid twice", spend.Payee[0])
			isPaid[spend.Payee] = true
		}
	}
}

// awaitNearEpochs waits while a pending payment is too early for the ledger, by less than a checkpoint can show (KB545).
func (m *model) awaitNearEpochs(device *modelDevice) {
	for slices.ContainsFunc(device.machine.ListPending(), func(record Record) bool {
		return record.Signed.LastEpoch > m.getEpoch()+payment.MaxLifetimeEpochs && !record.isPrematureAt(m.getEpoch())
	}) {
		m.now = m.now.Add(epochDuration)
	}
}

// checkRecovery requires that honest gateways let the wallet pay again from any state.
func (m *model) checkRecovery(device *modelDevice) {
	m.openFile(device, false)
	for _, isRanged := range []bool{m.random.IntN(2) == 0, true, false} {
		m.awaitNearEpochs(device)
		request := m.newRequest(2, isRanged)
		request.LastEpoch = min(request.LastEpoch, m.getEpoch()+250)
		purchase := StartPurchase{Request: request, IsConfirmedUnpaid: m.deviceCount > 1 && !isRanged}
		m.startPurchase(device, purchase)
		m.runUntilIdle(device)
		isBlocked := device.lastReply.Failure == FailureEarlierKept || device.lastReply.Failure == FailureNone && device.lastReply.Record.State == StatePending
		if isBlocked && slices.ContainsFunc(device.machine.ListPending(), func(record Record) bool { return record.IsSuspended }) { // KB544
			m.startResumption(device)
			m.runUntilIdle(device)
			m.startPurchase(device, purchase)
			m.runUntilIdle(device)
		}
		require.Equal(m.t, FailureNone, device.lastReply.Failure)
		require.Equal(m.t, StateFinal, device.lastReply.Record.State)
	}
}

// acceptForgedFinal can also leave a pending payment behind the unspent coin.
func (m *model) acceptForgedFinal(device *modelDevice) {
	device.trustsGateways, device.forgesFinal = true, true
	m.openFile(device, false)
	for range 1 + m.random.IntN(2) {
		m.startPurchase(device, StartPurchase{Request: m.newRequest(2, false), IsConfirmedUnpaid: true})
		m.runUntilIdle(device)
	}
	device.trustsGateways, device.forgesFinal = false, false // A declined purchase submits nothing, and leaves forgesFinal set.
	m.advanceTime(device)
}

func runModel(t *testing.T, selected modelCase, seed uint64) { runTracedModel(t, selected, seed, nil) }

func newModel(t *testing.T, selected modelCase, seed uint64, trace *json.Encoder) *model {
	m := &model{
		ledgerModel: ledgerModel{now: startTime, settlements: map[payment.RequestID]payment.Payment{}}, modelCase: selected, t: t, trace: trace, key: payerKey,
		random: rand.New(rand.NewPCG(seed, 0)), mayCancel: map[payment.Payment]bool{}, isConfirmed: map[payment.Reference]bool{},
	}
	for range selected.deviceCount {
		device := &modelDevice{backup: modelFile{index: map[SaleKey]Record{}}, cancelledAt: map[payment.Payment]int{}, declinedAt: map[payment.Payment]int{}}
		device.file, m.devices = device.backup.copyFile(), append(m.devices, device)
		m.openFile(device, false)
	}
	return m
}

func runTracedModel(t *testing.T, selected modelCase, seed uint64, trace *json.Encoder) {
	m := newModel(t, selected, seed, trace)
	for range 80 {
		device := chooseElement(m.random, m.devices...)
		chooseElement(m.random, m.startRandomPurchase, m.startRandomPurchase, m.startRandomPurchase, m.startRandomPurchase,
			m.startBatch, m.repeatPaymentOfCopy, m.startCancellation, m.startResumption, m.runShop, m.runShop, m.reopenFile, m.rewriteFile, m.advanceTime)(device)
		for range m.random.IntN(6) {
			m.runTask(device)
		}
		if !m.hasFaults {
			m.runUntilIdle(device)
		}
		m.checkLedger()
	}
	m.hasFaults = false
	for _, device := range m.devices {
		m.checkRecovery(device)
		m.acceptForgedFinal(device)
		m.checkRecovery(device)
	}
}

func TestModel(t *testing.T) {
	for name, selected := range map[string]modelCase{"one file": {1, false}, "one file with faults": {1, true}, "two devices": {2, false}, "two devices with faults": {2, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range *seedCount {
				t.Run(fmt.Sprint(seed), func(t *testing.T) { runModel(t, selected, seed) })
			}
		})
	}
}

// These seeds reach rare states: a ranged payment behind a premature one, a filler below a payment that Send takes over
// from its cancellation, and another file's coin beside a payment that has just stopped being premature.
func TestRareModelSeeds(t *testing.T) {
	runModel(t, modelCase{2, false}, 800)
	runModel(t, modelCase{1, true}, 804)
	runModel(t, modelCase{2, false}, 2033)
	runModel(t, modelCase{2, false}, 3256)
	runModel(t, modelCase{2, false}, 4324)
}

// In this seed, the trusting wallet declines both of its purchases.
func TestWalletOfTwoDevicesReportsNoPendingPaymentAsFinal(t *testing.T) {
	runModel(t, modelCase{2, false}, 2547)
}
