package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"voltra.dev/voltra/internal/statefile"
	"voltra.dev/voltra/payment"
)

// DefaultCaptureMargin is the default of FareReaderConfig.CaptureMargin.
const DefaultCaptureMargin = 48 * time.Hour

// ErrVoucherRejected matches every error of FareReader.AcceptVoucher that is about the voucher.
var ErrVoucherRejected = errors.New("the voucher is rejected")

// FareType tells a depot when to capture a Fare.
type FareType string

// Types of fares.
const (
	// FareSingle is captured at once.
	FareSingle FareType = "single"
	// FareHold is a tap-in. It waits for a FareCompletion of the same voucher.
	FareHold FareType = "hold"
	// FareCompletion is a tap-out, and has the amount to capture for a FareHold.
	FareCompletion FareType = "completion"
)

// Fare is a voucher that a reader has accepted. It is not a payment: only its capture becomes final.
type Fare struct {
	Type    FareType                `json:"type"`
	Amount  uint64                  `json:"amount,string"`
	Voucher payment.EndorsedVoucher `json:"voucher"`
	// TapID tells two taps with one voucher from one that is uploaded twice. AcceptVoucher sets it.
	TapID payment.Reference `json:"tap_id,omitzero"`
}

// maxFareLineBytes bounds a torn line of a log, whose lines have 467 to 564 bytes.
const maxFareLineBytes = 640

func (f *Fare) checkFields() error {
	if f.Voucher == (payment.EndorsedVoucher{}) {
		return errors.New(`the field "voucher" is missing, so the file is no log of fares`)
	}
	return nil
}

// FareReaderConfig configures a FareReader.
type FareReaderConfig struct {
	NetworkID payment.NetworkID
	Operator  payment.Address
	// EndorsementKeys holds the public keys whose endorsements count. The default is Operator.
	EndorsementKeys []payment.Address
	// Path is the log of the accepted fares, which goes to the depot. Start a new one after each upload.
	Path string
	// Limit is the most that one log accepts of one reserve, in minor units. It bounds what a dishonest owner can cost at this reader.
	Limit uint64
	// CaptureMargin is the time that a voucher must have left, for its upload and capture.
	CaptureMargin time.Duration
	// Denied holds the addresses of the reserves that have caused a loss. The address of an owner denies all its reserves.
	Denied map[payment.Address]bool
}

// FareReader verifies vouchers without a connection, and logs those that it accepts. It is safe for concurrent use.
type FareReader struct {
	config FareReaderConfig
	log    *statefile.Log[Fare]

	mutex             sync.Mutex // guards the following fields
	numbers           map[voucherNumber]bool
	holds             map[payment.Voucher]uint64 // the amounts that count toward the totals
	reserveTotals     map[payment.Reserve]uint64
	endorsementTotals map[payment.Signature]uint64
}

// voucherNumber is what a reader accepts once for a fare, and once for a completion.
type voucherNumber struct {
	reserve      payment.Reserve
	number       uint16
	expiresAt    uint64
	isCompletion bool
}

func getVoucherNumber(voucher *payment.Voucher) voucherNumber {
	return voucherNumber{reserve: voucher.Reserve, number: voucher.Number, expiresAt: voucher.ExpiresAt}
}

func (f *Fare) getNumber() voucherNumber {
	number := getVoucherNumber(&f.Voucher.Voucher)
	number.isCompletion = f.Type == FareCompletion
	return number
}

// OpenFareReader locks the log, creating it if necessary.
func OpenFareReader(config FareReaderConfig) (*FareReader, error) {
	if config.Path == "" || config.Limit == 0 || config.CaptureMargin < 0 {
		return nil, errors.New("client: FareReaderConfig needs Path, a Limit of at least 1, and a CaptureMargin of at least 0")
	}
	if config.CaptureMargin = cmp.Or(config.CaptureMargin, DefaultCaptureMargin); len(config.EndorsementKeys) == 0 {
		config.EndorsementKeys = []payment.Address{config.Operator}
	}
	log, fares, err := statefile.OpenLog(config.Path, maxFareLineBytes, (*Fare).checkFields)
	if err != nil {
		return nil, err
	}
	r := &FareReader{
		config: config, log: log, numbers: map[voucherNumber]bool{}, holds: map[payment.Voucher]uint64{},
		reserveTotals: map[payment.Reserve]uint64{}, endorsementTotals: map[payment.Signature]uint64{},
	}
	for index := range fares {
		r.countFare(&fares[index])
	}
	return r, nil
}

// Close unlocks the log.
func (r *FareReader) Close() error { return r.log.Close() }

// AcceptVoucher verifies fare, and returns nil once it is in the log. reference is that of the request which this reader has
// shown for the tap. It must be new and random, or a copy of the voucher would pass too. A FareCompletion ignores it.
//
// An accepted voucher is not final. It shows that the reserve was funded, and not that it still is.
func (r *FareReader) AcceptVoucher(fare Fare, reference payment.Reference) error {
	if err := r.checkVoucher(&fare, reference); err != nil {
		return fmt.Errorf("%w: %w", ErrVoucherRejected, err)
	}
	fare.TapID, _ = NewReference()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.checkExposure(&fare); err != nil {
		return fmt.Errorf("%w: %w", ErrVoucherRejected, err)
	}
	if err := r.log.Append(&fare); err != nil {
		return err
	}
	r.countFare(&fare)
	return nil
}

// validateFare checks what a depot needs of a fare, apart from the signatures.
func (f *Fare) validateFare(operator payment.Address) error {
	switch voucher := &f.Voucher.Voucher; {
	case f.Type != FareSingle && f.Type != FareHold && f.Type != FareCompletion:
		return fmt.Errorf("type is %.32q, expected %q, %q or %q", f.Type, FareSingle, FareHold, FareCompletion)
	case voucher.Operator != operator:
		return fmt.Errorf("its operator is %s, expected %s", voucher.Operator, operator)
	case f.Amount == 0 || f.Amount > voucher.Amount:
		return fmt.Errorf("it covers 0.01 to %s, and the fare is %s", payment.FormatAmount(voucher.Amount), payment.FormatAmount(f.Amount))
	}
	return nil
}

func (r *FareReader) checkVoucher(fare *Fare, reference payment.Reference) error {
	if err := fare.validateFare(r.config.Operator); err != nil {
		return err
	}
	switch voucher := &fare.Voucher.Voucher; {
	case !slices.Contains(r.config.EndorsementKeys, fare.Voucher.Endorsement.Key):
		return fmt.Errorf("its endorsement is by the unknown key %s", fare.Voucher.Endorsement.Key)
	case r.config.Denied[voucher.ComputeAddress()]:
		return fmt.Errorf("its reserve %s is denied", voucher.ComputeAddress())
	case r.config.Denied[voucher.Owner]:
		return fmt.Errorf("its owner %s is denied", voucher.Owner)
	case fare.Type == FareCompletion && int64(voucher.ExpiresAt) <= time.Now().Unix():
		return fmt.Errorf("it has expired at %s", payment.FormatTime(voucher.ExpiresAt))
	case fare.Type == FareCompletion: // The reader of its hold has checked the reference and the margin.
	case reference == payment.Reference{} || voucher.Reference != reference:
		return fmt.Errorf("its reference is %s, expected the non-zero %s of this tap", voucher.Reference, reference)
	case int64(voucher.ExpiresAt) < time.Now().Add(r.config.CaptureMargin).Unix():
		return fmt.Errorf("it expires at %s, which leaves less than %v for its capture", payment.FormatTime(voucher.ExpiresAt), r.config.CaptureMargin)
	}
	return fare.Voucher.Verify(r.config.NetworkID)
}

// checkExposure requires the mutex.
func (r *FareReader) checkExposure(fare *Fare) error {
	voucher, endorsement := &fare.Voucher.Voucher, &fare.Voucher.Endorsement
	exceeds := func(total, limit uint64) bool { return r.computeExposure(fare) > limit-min(total, limit) }
	switch {
	case r.numbers[fare.getNumber()]:
		return fmt.Errorf("this reader has accepted number %d of the reserve before", voucher.Number)
	case exceeds(r.endorsementTotals[endorsement.Signature], endorsement.Amount):
		return fmt.Errorf("the fares at this reader would exceed the endorsed %s", payment.FormatAmount(endorsement.Amount))
	case exceeds(r.reserveTotals[voucher.Reserve], r.config.Limit):
		return fmt.Errorf("the fares of the reserve would exceed this reader's limit of %s", payment.FormatAmount(r.config.Limit))
	}
	return nil
}

// computeExposure returns what fare adds to the totals. A hold in the same log has counted for its completion.
func (r *FareReader) computeExposure(fare *Fare) uint64 {
	if fare.Type == FareCompletion {
		return fare.Amount - min(fare.Amount, r.holds[fare.Voucher.Voucher])
	}
	return fare.Amount
}

func (r *FareReader) countFare(fare *Fare) {
	r.reserveTotals[fare.Voucher.Voucher.Reserve] += r.computeExposure(fare)
	r.endorsementTotals[fare.Voucher.Endorsement.Signature] += r.computeExposure(fare)
	if r.numbers[fare.getNumber()] = true; fare.Type == FareHold {
		r.holds[fare.Voucher.Voucher] = fare.Amount
	}
}

// ReadFares returns the fares in the log of a FareReader. With an error about damaged lines, it still returns all other fares.
func ReadFares(path string) ([]Fare, error) {
	return statefile.ReadLog(path, maxFareLineBytes, (*Fare).checkFields)
}
