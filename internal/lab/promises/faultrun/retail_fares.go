package faultrun

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/lab/promises"
	"voltra.dev/voltra/payment"
)

const (
	busCount, depotCount = 3, 2
	// tapsPerRound makes each reserve use more than one register.
	tapsPerRound            = 12
	fareAmount, holdAmount  = 20, 80
	reserveAmount, busLimit = 1000, 5000
	// depositLifetime ends during the rounds, so some precede the deadline and some follow it.
	depositLifetime, depositAmount = 2 * time.Minute, 300
)

// openReserve funds and locks a reserve of the rider's present key.
func (c *rider) openReserve(name string, operator payment.Address, amount uint64, deadline time.Time) (client.ReserveFile, client.ReserveStatus) {
	file := client.ReserveFile{Path: c.getPath("%s-%.12s.reserve", name, c.key.GetPublicKey()), Key: c.key}
	var status client.ReserveStatus
	c.repeatStep("open a reserve", func(ctx context.Context) (err error) {
		status, err = file.Open(ctx, c.wallet, operator, amount, deadline)
		return err
	})
	c.holdings[status.Address] = true
	return file, status
}

// takeFares tops the reserve up, extends it in every other round, and taps. Rider 0 also signs one number twice, and more than it has.
func (c *rider) takeFares(round int) {
	file, status := c.openReserve("bus", c.operator.GetAddress(), reserveAmount, c.startedAt.Add(time.Duration(100+round/2)*time.Hour))
	c.repeatStep("endorse a reserve", func(ctx context.Context) error {
		endorsement, err := c.clients[(c.index+1)%riderCount].EndorseReserve(ctx, c.operator, status.Reserve)
		if err == nil && endorsement.Deadline != uint64(status.Deadline.Unix()) {
			return errors.New("the endorsement precedes the lock")
		}
		return errors.Join(err, file.AddEndorsement(endorsement))
	})
	content, err := os.ReadFile(file.Path)
	if c.requireSuccess(err); c.ctx.Err() != nil {
		return
	}
	var fares []client.Fare
	for tap := range tapsPerRound - 1 {
		fares = append(fares, c.tapBus(file, tap, client.FareSingle, fareAmount))
	}
	hold := c.tapBus(file, 0, client.FareHold, holdAmount)
	fares = append(fares, hold, client.Fare{Type: client.FareCompletion, Amount: fareAmount, Voucher: hold.Voucher})
	if c.index == 0 {
		copied := client.ReserveFile{Path: file.Path + ".copy", Key: c.key}
		c.requireSuccess(os.WriteFile(copied.Path, content, 0o600))
		c.requireSuccess(copied.ConfirmMove()) // A copy signs nothing without this false statement.
		overdraft := client.Fare{Type: client.FareSingle, Amount: busLimit, Voucher: hold.Voucher}
		overdraft.Voucher.Voucher.Number, overdraft.Voucher.Voucher.Amount = uint16(60_000+round*payment.VouchersPerRegister), busLimit
		c.key.SignVoucher(c.sdkNetwork.GetID(), &overdraft.Voucher.Voucher)
		fares = append(fares, c.tapBus(copied, 1, client.FareSingle, fareAmount), overdraft)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.fares = append(c.fares, fares...)
}

func (c *rider) tapBus(file client.ReserveFile, bus int, fareType client.FareType, amount uint64) client.Fare {
	reference, _ := client.NewReference()
	voucher, _, err := file.SignVoucher(payment.Request{Payee: c.operator.GetAddress(), Amount: amount, Reference: reference})
	fare := client.Fare{Type: fareType, Amount: amount, Voucher: voucher}
	if err == nil {
		err = c.buses[bus%busCount].AcceptVoucher(fare, reference)
	}
	c.requireSuccess(err)
	return fare
}

// runDepots lets each depot capture all fares, in an order and with a journal of its own, until it knows every outcome.
func (s *retail) runDepots() (reports [depotCount][]client.Capture) {
	var running sync.WaitGroup
	for depot := range reports {
		fares := slices.Clone(s.fares)
		for index := range fares {
			fares[index].Amount -= uint64(depot) // With one amount, both depots would mostly sign the same payment.
		}
		rand.New(rand.NewPCG(s.options.Seed, uint64(depot))).Shuffle(len(fares), func(a, b int) { fares[a], fares[b] = fares[b], fares[a] })
		running.Go(func() {
			s.repeatStep(fmt.Sprintf("capture at depot %d", depot), func(ctx context.Context) (err error) {
				reports[depot], err = s.clients[depot].CaptureFares(ctx, client.DepotConfig{Key: s.operator, JournalPath: s.getPath("depot-%d.journal", depot)}, fares)
				if index := slices.IndexFunc(reports[depot], func(capture client.Capture) bool { return capture.Status == client.CaptureUnknown }); index >= 0 {
					return fmt.Errorf("an outcome is unknown: %s", reports[depot][index].Detail)
				}
				return err
			})
		})
	}
	running.Wait()
	return reports
}

// auditCaptures requires that the depots have captured each number by one payment, for its fare, that they report each other voucher
// with its cause, and that they report a loss or dishonesty only of dishonestOwner. It returns the captured amounts by owner.
func (s *retail) auditCaptures(reports [depotCount][]client.Capture, dishonestOwner payment.Address) map[payment.Address]uint64 {
	type numberKey struct {
		reserve payment.Address
		number  uint16
	}
	counts, captured, isCounted := map[numberKey]int{}, map[payment.Address]uint64{}, map[payment.ID]bool{}
	amounts, underpaid := map[numberKey]uint64{}, map[numberKey]bool{}
	for _, capture := range slices.Concat(reports[:]...) {
		key, isCaptured := numberKey{capture.Reserve, capture.Number}, capture.Status == client.CaptureFinal || capture.Status == client.CaptureEarlier
		isDishonest := capture.Owner == dishonestOwner
		switch isFare := fareAmount-capture.Amount < depotCount && (isDishonest || !capture.IsOwnerDishonest); {
		case capture.Amount > reserveAmount && capture.Loss == client.LossUnfunded && isDishonest && capture.IsOwnerDishonest:
		case capture.Amount == fareAmount && capture.Loss == client.LossSecondExit && !capture.IsOwnerDishonest:
			underpaid[key] = true
		case isFare && isCaptured && !isCounted[capture.PaymentID]:
			isCounted[capture.PaymentID] = true
			counts[key]++
			amounts[key] = capture.Amount
			captured[capture.Owner] += capture.Amount
		case isFare && (isCaptured || capture.Status == client.CaptureUnattributed || capture.Loss == client.LossNumberUsed && isDishonest):
			counts[key] += 0
		case s.ctx.Err() == nil:
			s.addViolation(promises.PromiseReserves, "a depot reports %+v", capture)
		}
	}
	for key := range underpaid { // The first depot lists its fare if the second has captured the lower amount.
		if amounts[key] != fareAmount-1 && s.ctx.Err() == nil {
			s.addViolation(promises.PromiseReserves, "number %d of reserve %s is reported as a second exit, but %d is captured", key.number, key.reserve, amounts[key])
		}
	}
	for key, count := range counts {
		if count != 1 && s.ctx.Err() == nil {
			s.addViolation(promises.PromiseReserves, "number %d of reserve %s is captured %d times, expected once", key.number, key.reserve, count)
		}
	}
	s.logStep("%d numbers are captured, of %d vouchers", len(counts), len(reports[0]))
	return captured
}

// requestEarlyRelease tries to take the deposit back before its deadline, by naming a time that has passed and by naming the deadline.
func (c *rider) requestEarlyRelease() {
	ctx, cancel := context.WithTimeout(c.ctx, saleTimeout)
	defer cancel()
	lastEpoch, err := c.sdk.ComputeLastEpoch(ctx, saleTimeout)
	if err != nil {
		return
	}
	var running sync.WaitGroup
	for _, releaseTime := range []uint64{1, uint64(c.deposit.Deadline.Unix())} {
		// It expires before the deadline, so no later checkpoint can apply it either.
		signed := c.firstKey.SignRelease(c.sdkNetwork.GetID(), c.deposit.Reserve, 1, releaseTime, uint64(c.deposit.Deadline.Unix()), lastEpoch)
		running.Go(func() {
			if result, _ := c.sdk.Submit(ctx, &signed, client.ExpectAnySale()); result.Status.IsPaid() {
				c.addViolation(promises.PromiseReserves, "release %s is final before the deadline", result.PaymentID)
			}
		})
	}
	running.Wait()
}

// releaseDeposit takes the deposit back with the replaced key, after its deadline.
func (c *rider) releaseDeposit() {
	c.sleepFor(time.Until(c.deposit.Deadline))
	if balance := c.readBalance(c.deposit.Address); balance < depositAmount && c.ctx.Err() == nil {
		c.addViolation(promises.PromiseReserves, "reserve %s has %d before its release, expected at least %d", c.deposit.Address, balance, depositAmount)
	}
	c.repeatStep("release a reserve", func(ctx context.Context) error {
		if _, _, err := c.sdk.ReleaseReserve(ctx, c.key, c.deposit.Reserve); !errors.Is(err, client.ErrReserveEmpty) {
			return err
		}
		return nil
	})
}
