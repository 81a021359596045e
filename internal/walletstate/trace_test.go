package walletstate

// A trace holds the inputs and outputs of the Machines of a model run, in the terms of the TypeScript wallet, whose test replays it.

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"voltra.dev/voltra/payment"
)

var tracePath = flag.String("trace-output", "", "file to which TestWriteTraces writes its JSON lines")

type traceObject = map[string]any

var (
	stateNames   = map[State]string{StatePending: "pending", StateFinal: "final", StateRefused: "refused", StateDeclined: "lost", StateDiscarded: "discarded", StateDuplicate: "duplicate"}
	taskNames    = []string{"submit", "cancel", "observe", "observeVoid", "readAccount", "proveAccount", "searchAmount"}
	failureNames = []string{
		"", "interrupted", "write", "signer", "requestExpired", "unfunded", "sequenceUnknown", "wrongNetwork", "earlierKept", "earlierUncancelled", "earlierUnknown",
		"unconfirmed", "submissionUnconfirmed", "outcomeUnknown", "distantLastEpoch", "full", "notPending", "stillPayable", "amountUnconfirmed", "renewalUnconfirmed", "contradicted",
	}
)

func convertElements[T any](elements []T, convertElement func(T) any) []any {
	converted := make([]any, len(elements))
	for index, element := range elements {
		converted[index] = convertElement(element)
	}
	return converted
}

func convertID(signed payment.Signed) any { return signed.ComputeID(network) }

func convertCounters(c Counters) traceObject {
	return traceObject{
		"spentCount": c.SpentCount, "baseCount": c.BaseCount, "explainedCount": c.ExplainedCount, "assumedCount": c.AssumedCount, "provenCheckpoint": c.ProvenCheckpoint,
		"provenAtMillis": c.ProvenAtMillis, "highestEpoch": c.HighestEpoch, "skippedAtMillis": c.SkippedAtMillis, "trustedSpendCount": c.TrustedSpendCount, "trustedCheckpointCount": c.TrustedCheckpointCount,
	}
}

func convertRecord(r Record) any {
	if r.State == 0 {
		return nil
	}
	return traceObject{
		"state": stateNames[r.State], "signed": json.RawMessage(r.Signed.AppendJSON(nil)), "paymentId": convertID(r.Signed), "handedOverAtMillis": r.HandedOverAtMillis,
		"isCancelledByPayer": r.IsCancelledByPayer, "isSuperseded": r.IsSuperseded, "isPremature": r.IsPremature, "isSuspended": r.IsSuspended, "isFiller": r.IsFiller,
		"hasChosenAmount": r.HasChosenAmount, "isReusable": r.IsReusable, "isVoidUnknown": r.IsVoidUnknown, "isVerified": r.IsVerified,
		"epoch": r.Epoch, "reason": r.Reason.String(), "paidAtMillis": r.PaidAtMillis,
	}
}

func convertRequest(r payment.Request) traceObject {
	return traceObject{"payee": r.Payee, "amount": r.Amount, "minAmount": r.MinAmount, "reference": r.Reference, "expiresAt": r.ExpiresAt, "lastEpoch": r.LastEpoch, "isReusable": r.IsReusable}
}

func convertEvent(event Event) traceObject {
	switch e := event.(type) {
	case StartPurchase:
		return traceObject{
			"type": "purchase", "call": e.Call, "isHandOver": e.IsHandOver, "isConfirmedUnpaid": e.IsConfirmedUnpaid, "nonce": e.Nonce, "confirmedSubmitted": convertElements(e.ConfirmedSubmitted, convertID),
			"request": convertRequest(e.Request), "fenceReference": e.FenceReference,
		}
	case StartResume:
		return traceObject{"type": "resume", "call": e.Call}
	case StartCancel:
		return traceObject{"type": "cancel", "call": e.Call, "ids": e.IDs}
	case StartComparison:
		return traceObject{"type": "comparison", "call": e.Call, "record": convertRecord(e.Record)}
	case PollCall:
		return traceObject{"type": "poll", "call": e.Call, "isInterrupted": e.IsInterrupted}
	case PaymentTaskEnded:
		return traceObject{
			"type": "paymentTaskEnded", "task": e.Task, "status": e.Status, "isVerified": e.IsVerified, "epoch": e.Epoch, "reason": e.Reason.String(),
			"paidAtMillis": e.PaidAtMillis, "isForgotten": e.IsForgotten, "isDeclined": e.IsDeclined, "isUnfunded": e.IsUnfunded,
		}
	case SaleRefuted:
		return traceObject{"type": "saleRefuted", "record": convertRecord(e.Record)}
	case GapClaimed:
		return traceObject{"type": "gapClaimed", "task": e.Task}
	case AccountReadEnded:
		return traceObject{
			"type": "accountReadEnded", "isConnected": e.IsConnected, "hasClaim": e.HasClaim, "nextSequence": e.NextSequence, "isAgreed": e.IsAgreed, "isUnfunded": e.IsUnfunded, "isWrongNetwork": e.IsWrongNetwork,
		}
	case AmountSearchEnded:
		return traceObject{"type": "amountSearchEnded", "task": e.Task, "paidAmount": e.PaidAmount, "isAnswered": e.IsAnswered, "hasOtherExpiry": e.HasOtherExpiry}
	case AccountProofEnded:
		return traceObject{"type": "accountProofEnded", "nextSequence": e.NextSequence, "checkpoint": e.Checkpoint, "isCurrent": e.IsCurrent, "timeMillis": e.TimeMillis, "hasLaterPayments": e.HasLaterPayments, "headerNumber": e.HeaderNumber}
	}
	panic(fmt.Sprintf("%T has no trace form", event))
}

func convertTask(task Task) any {
	converted := traceObject{
		"kind": taskNames[task.Kind], "id": task.ID, "call": task.Call, "timeoutMillis": task.Timeout.Milliseconds(), "graceMillis": task.GracePeriod.Milliseconds(),
		"isExpired": task.IsExpired, "isReported": task.IsReported, "minSequence": task.MinSequence, "minCheckpoint": task.MinCheckpoint, "checksAmount": task.ChecksAmount,
		"expectedCheckpoint": task.ExpectedCheckpoint, "needsHeader": task.NeedsHeader,
	}
	if task.Kind < TaskReadAccount {
		converted["signed"] = json.RawMessage(task.Signed.AppendJSON(nil))
	} else if task.Kind == TaskSearchAmount {
		converted["request"], converted["isStrict"] = convertRequest(task.Request), task.IsStrict
	}
	return converted
}

func convertActions(actions *Actions) traceObject {
	reply := &actions.Reply
	return traceObject{
		"tasks": convertElements(actions.Tasks, convertTask),
		"writes": convertElements(actions.Writes, func(write Write) any {
			return traceObject{"counters": convertCounters(write.Counters), "record": convertRecord(write.Record)}
		}),
		"reply": traceObject{
			"isDone": reply.IsDone, "waitUntilMillis": max(reply.WaitUntil.UnixMilli(), 0), "failure": failureNames[reply.Failure], "record": convertRecord(reply.Record),
			"isRepeat": reply.IsRepeat, "uncancelled": convertElements(reply.Uncancelled, convertID),
		},
	}
}

// traceOpen adds the indexed sales to content, because the TypeScript wallet keeps those in memory.
func (m *model) traceOpen(device *modelDevice, content Content) {
	if m.trace == nil {
		return
	}
	records := slices.Clone(content.Records)
	for key, indexed := range device.file.index {
		if !slices.ContainsFunc(content.Records, func(record Record) bool { return record.GetSaleKey() == key }) {
			records = append(records, indexed)
		}
	}
	config := device.machine.config
	require.NoError(m.t, m.trace.Encode(traceObject{
		"device": slices.Index(m.devices, device), "counters": convertCounters(content.Counters), "records": convertElements(records, convertRecord),
		"keyByte": m.key.GetSeed()[0], "config": traceObject{"networkId": network, "retentionMillis": config.Retention.Milliseconds(), "keepsSigned": config.KeepSigned, "trustsGateways": config.TrustsGateways},
	}))
}

func (m *model) traceStep(device *modelDevice, now time.Time, event Event, actions *Actions) {
	if m.trace != nil {
		require.NoError(m.t, m.trace.Encode(traceObject{"device": slices.Index(m.devices, device), "nowMillis": now.UnixMilli(), "event": convertEvent(event), "actions": convertActions(actions)}))
	}
}

// TestWriteTraces also shows that every event of the model has a trace form.
func TestWriteTraces(t *testing.T) {
	output, count := io.Discard, uint64(1)
	if *tracePath != "" {
		file, err := os.Create(*tracePath)
		require.NoError(t, err)
		buffered := bufio.NewWriter(file)
		defer func() { require.NoError(t, buffered.Flush()); require.NoError(t, file.Close()) }()
		output, count = buffered, *seedCount
	}
	for seed := range count {
		for _, selected := range []modelCase{{1, false}, {1, true}, {2, false}, {2, true}} {
			runTracedModel(t, selected, seed, json.NewEncoder(output))
		}
		newModel(t, modelCase{2, false}, seed, json.NewEncoder(output)).runConcurrentLists()
		newModel(t, modelCase{2, false}, seed, json.NewEncoder(output)).runChosenAmounts()
		newModel(t, modelCase{1, false}, seed, json.NewEncoder(output)).runKeyReplacement()
		newModel(t, modelCase{2, false}, seed, json.NewEncoder(output)).runWrongClocks()
		newModel(t, modelCase{1, false}, seed, json.NewEncoder(output)).runRestore()
		newModel(t, modelCase{2, false}, seed, json.NewEncoder(output)).runRestoreWithSecondFile()
		newModel(t, modelCase{2, false}, seed, json.NewEncoder(output)).runPendingPaymentAfterRestore()
		newModel(t, modelCase{1, false}, seed, json.NewEncoder(output)).runRestoreOfOldBackup()
		newModel(t, modelCase{2, false}, seed, json.NewEncoder(output)).runRepeatAfterRestore()
		newModel(t, modelCase{2, false}, seed, json.NewEncoder(output)).runRefutedSale()
		newModel(t, modelCase{2, false}, seed, json.NewEncoder(output)).runTrustedTime()
		newModel(t, modelCase{1, false}, seed, json.NewEncoder(output)).runUnansweredSearch()
		newModel(t, modelCase{1, false}, seed, json.NewEncoder(output)).runListWithSlowClock()
		newModel(t, modelCase{1, false}, seed, json.NewEncoder(output)).runListOfEmptyAccount()
		newModel(t, modelCase{1, false}, seed, json.NewEncoder(output)).runDepositAfterUnfundedFence()
		newModel(t, modelCase{1, false}, seed, json.NewEncoder(output)).runResumptionWithReplacementKey()
	}
	newModel(t, modelCase{1, false}, 0, json.NewEncoder(output)).runRestoreWithWideGap()
}
