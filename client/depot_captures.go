package client

// A depot processes its due fares in three passes, so that no wait for a refusal and no evidence of a loss delays a capture:
// sendFirstCapture, resumeCapture and resolveCapture. It signs a further capture of a voucher only after the verified end
// of the previous one: its outcome, or the checkpoint of its last epoch.

import (
	"context"
	"errors"
	"slices"
	"time"

	"voltra.dev/voltra/payment"
)

// declinedCaptureTimeout is how long a capture keeps its slot after a decline, in which it reaches other gateways.
// Its refusal follows only its last epoch.
const declinedCaptureTimeout = 2 * time.Second

// captureTask is the state of one voucher between the passes.
type captureTask struct {
	fare    *Fare
	capture *Capture
	// record is the latest capture of the voucher, or the zero value.
	record journalRecord
	// isSignedInCall and isForeign describe record. isForeign means that another journal has sent the same payment before.
	isSignedInCall, isForeign bool
	// forgottenRecord is a pending capture that has ended without a verified outcome, so it can have applied.
	forgottenRecord journalRecord
	// submissionError is that of the latest submission. After passError, the task enters no further pass.
	submissionError, passError error
}

// runCapturePass returns the tasks that have neither a result nor an error after runStep.
func runCapturePass(ctx context.Context, tasks []*captureTask, runStep func(context.Context, *captureTask) error) []*captureTask {
	runInSlots(tasks, func(task *captureTask) {
		if task.passError = runStep(ctx, task); task.passError != nil {
			task.capture.Detail = errors.Join(task.passError, task.submissionError).Error()
		}
	})
	return slices.DeleteFunc(tasks, func(task *captureTask) bool { return task.passError != nil || task.capture.Status != CaptureUnknown })
}

// sendFirstCapture skips a voucher that the journal has, or whose number it has. It reads no account.
func (d *depot) sendFirstCapture(ctx context.Context, task *captureTask) error {
	voucher := &task.fare.Voucher.Voucher
	_, isRecorded := d.records[*voucher]
	_, isJournaled := d.journaledCaptures[getVoucherNumber(voucher)]
	if _, isCaptured := d.getFinalCapture(voucher); isRecorded || isJournaled || isCaptured {
		return nil
	}
	return d.sendCapture(ctx, task)
}

// resumeCapture awaits the end of the latest capture, and sends one more if the accounts allow it. It reports no loss.
func (d *depot) resumeCapture(ctx context.Context, task *captureTask) error {
	if !task.isSignedInCall {
		if isCaptured, err := d.isNumberCaptured(ctx, &task.fare.Voucher.Voucher); err != nil {
			return err
		} else if isCaptured {
			task.capture.Status = CaptureUnattributed // attributeNumbers compares the vouchers.
			return nil
		}
		if task.record == (journalRecord{}) || task.record.Status == payment.StatusFinal || d.isBeyondLedger(&task.record) {
			return d.sendCapture(ctx, task)
		}
	}
	if err := d.awaitCaptureEnd(ctx, task); err != nil || task.capture.Status != CaptureUnknown || !d.allowsAnotherCapture(ctx, task) {
		return err
	}
	return d.sendCapture(ctx, task)
}

// resolveCapture explains each refusal, and captures again until the voucher has a result.
func (d *depot) resolveCapture(ctx context.Context, task *captureTask) error {
	for ctx.Err() == nil {
		if err := d.awaitCaptureEnd(ctx, task); err != nil || task.capture.Status != CaptureUnknown {
			return err
		}
		if err := d.explainRefusal(ctx, task); task.capture.Status != CaptureUnknown {
			task.submissionError = nil
			return errors.Join(err, d.confirmLoss(ctx, &task.fare.Voucher.Voucher, task.capture))
		} else if err != nil {
			return err
		}
		if err := d.sendCapture(ctx, task); err != nil || task.capture.Status != CaptureUnknown {
			return err
		}
	}
	return ctx.Err()
}

// sendCapture signs a capture and submits it. A declined one stays pending.
func (d *depot) sendCapture(ctx context.Context, task *captureTask) (err error) {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if task.record, err = d.signCapture(ctx, task.fare, &task.record); err != nil {
		return err
	}
	task.isSignedInCall, task.isForeign = true, d.isProvenFinal(ctx, &task.record.Payment)
	ctx, cancel := context.WithTimeout(ctx, payment.MaxRangedLifetime)
	defer cancel()
	submission := d.client.newSubmission(&task.record.Payment)
	submission.onDecline = func() { time.AfterFunc(declinedCaptureTimeout, cancel) }
	if err = d.submitCapture(ctx, task, submission); errors.Is(task.submissionError, payment.ErrInvalidSignature) {
		err, task.submissionError = task.submissionError, nil
	}
	return err
}

// awaitCaptureEnd sets the Epoch of a pending record, from which on that capture cannot apply.
func (d *depot) awaitCaptureEnd(ctx context.Context, task *captureTask) error {
	if task.record.Status != payment.StatusPending || task.record.Epoch != 0 {
		return nil
	}
	timeout := forgottenOutcomeTimeout
	if task.isSignedInCall {
		timeout = explanationTimeout
	}
	submissionContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := d.submitCapture(submissionContext, task, d.client.newSubmission(&task.record.Payment)); err != nil || task.record.Status != payment.StatusPending {
		return err
	}
	// The validators can have forgotten its outcome, but its register never does.
	task.record.Epoch = task.record.Payment.LastEpoch
	if !task.isForeign {
		task.forgottenRecord = task.record
	}
	return ctx.Err()
}

// submitCapture records a verified outcome. An error is about the journal.
func (d *depot) submitCapture(ctx context.Context, task *captureTask, submission *submission) error {
	result, err := submission.runUntilOutcome(ctx, ExpectAnySale())
	if task.submissionError = err; result.Evidence == "" {
		return nil
	}
	// A duplicate has moved no money: another voucher of the reserve has the same reference.
	task.record.Status, task.record.Epoch = result.Status, result.Epoch
	isFirst, err := d.recordOutcome(&task.record)
	if result.Status == payment.StatusFinal {
		// Another journal can have sent the same payment before, and this one for a voucher that differs only in its amount.
		if task.capture.Status = CaptureUnattributed; isFirst && !task.isForeign {
			task.capture.setCaptured(CaptureFinal, &task.record.Payment, d.network)
		}
	}
	return err
}
