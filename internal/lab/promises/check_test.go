package promises

import (
	"bytes"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"voltra.dev/voltra/payment"
)

const (
	liar = 2
	shop = 0
	// Payment i is scheduled at i * paymentSpacing and has payer i+1.
	paymentSpacing = Millis(100)
	validCount     = 400
	epochLength    = Millis(2000)
	// rivalIndex is that of a refused rival of payment 0.
	rivalIndex = validCount
)

func getEpoch(at Millis) uint64 { return uint64(at/epochLength) + 2 }

func newFinalAnswer(validator int, at Millis, epoch uint64) Answer {
	return Answer{Validator: validator, SentAt: at, ReceivedAt: at + 300, HTTPStatus: http.StatusOK, Status: payment.StatusFinal, Epoch: epoch, IsAttested: true}
}

// newCorrectRecord returns the record of 40 s in which every promise holds.
func newCorrectRecord() *Record {
	const duration, auditTime = validCount * paymentSpacing, validCount*paymentSpacing + 5000
	record := &Record{Version: recordVersion, Start: time.Unix(1, 0).UTC(), TotalSupply: 1 << 30, Duration: duration, Faulty: []int{liar}, AuditNumber: getEpoch(duration)}
	for index := range uint32(validCount) {
		at := Millis(index) * paymentSpacing
		audit := newFinalAnswer(1, auditTime, getEpoch(at))
		audit.IsAudit, audit.IsAttested = true, false
		record.Payments = append(record.Payments, &Payment{Payer: index + 1, Payee: shop, Amount: 10, ScheduledAt: at, Answers: []Answer{newFinalAnswer(0, at, getEpoch(at)), audit}})
		record.Accounts = append(record.Accounts, AccountRead{SentAt: auditTime, ReceivedAt: auditTime, Wallet: index + 1, Balance: openingBalance - 10, NextSequence: 1, IsAudit: true})
	}
	record.Accounts = append(record.Accounts, AccountRead{SentAt: auditTime, ReceivedAt: auditTime, Wallet: shop, Balance: openingBalance + 10*validCount, IsAudit: true})
	refusal := newFinalAnswer(1, 0, getEpoch(0))
	refusal.Status = payment.StatusRefused
	record.Payments = append(record.Payments, &Payment{Kind: KindRival, Payer: 1, Payee: shop, Amount: 20, Answers: []Answer{refusal}})
	for number := uint64(1); number <= record.AuditNumber; number++ {
		for validator := range liar {
			at := Millis(number+1) * epochLength
			record.Checkpoints = append(record.Checkpoints, CheckpointRead{
				Validator: validator, SentAt: at, ReceivedAt: at, IsLatest: true, Number: number, TotalSupply: record.TotalSupply,
				Cutoff: at - 2*epochLength, Root: [32]byte{byte(number)},
			})
		}
	}
	record.Receipts = []ReceiptRead{{Number: getEpoch(0), Root: [32]byte{byte(getEpoch(0))}, IsPathValid: true}}
	return record
}

func addAnswer(record *Record, paymentIndex int, answer Answer) {
	record.Payments[paymentIndex].Answers = append(record.Payments[paymentIndex].Answers, answer)
}

func addSurge(record *Record, answer Answer) {
	record.Payments = append(record.Payments, &Payment{Kind: KindSurge, Payer: 5000 + uint32(len(record.Payments)), Amount: 1, Answers: []Answer{answer}})
}

// addRead adds a read that takes 500 ms, of an account without a debit.
func addRead(record *Record, sentAt Millis, wallet uint32, balance uint64) {
	record.Accounts = append(record.Accounts, AccountRead{Validator: 1, SentAt: sentAt, ReceivedAt: sentAt + 500, Wallet: wallet, Balance: balance})
}

// addSecondDevice makes payment 7 a ranged one, and adds another signature of its request whose answers have status.
func addSecondDevice(record *Record, status payment.Status) *Payment {
	record.Payments[7].Request = 1
	second := *record.Payments[7]
	second.Kind, second.Device, second.Answers = KindRepeat, 1, slices.Clone(second.Answers)
	second.Answers[0].Status, second.Answers[1].Status = status, status
	record.Payments = append(record.Payments, &second)
	return &second
}

func delayAnswers(record *Record, firstIndex, count int, delay Millis) {
	for _, spend := range record.Payments[firstIndex:][:count] {
		spend.Answers[0].ReceivedAt += delay
	}
}

func TestCheckFindsEachDoctoredRecord(t *testing.T) {
	forgedRefusal := Answer{Validator: liar, HTTPStatus: http.StatusOK, Status: payment.StatusRefused}
	for _, test := range []struct {
		name     string
		edit     func(*Record, *Expectations)
		expected []Promise
	}{
		{"unchanged", func(*Record, *Expectations) {}, nil},
		{"lost payment", func(r *Record, _ *Expectations) {
			r.Payments[7].Answers[1] = Answer{HTTPStatus: http.StatusNotFound, IsAudit: true}
		}, []Promise{PromiseDurability}},
		{"reversed payment", func(r *Record, _ *Expectations) {
			r.Accounts[7].Balance, r.Accounts[7].NextSequence = openingBalance, 0
		}, []Promise{PromiseBalances}},
		{"two final rivals", func(r *Record, _ *Expectations) {
			r.Payments[rivalIndex].Answers = r.Payments[0].Answers
		}, []Promise{PromiseBalances, PromiseOneSpend}},
		{"refusal of a final payment by an honest validator", func(r *Record, _ *Expectations) {
			addAnswer(r, 7, Answer{Validator: 1, HTTPStatus: http.StatusOK, Status: payment.StatusRefused})
		}, []Promise{PromiseOneOutcome}},
		{"unattested refusal by a liar", func(r *Record, _ *Expectations) { addAnswer(r, 7, forgedRefusal) }, nil},
		{"attested refusal by a liar", func(r *Record, _ *Expectations) {
			addAnswer(r, 7, forgedRefusal)
			r.Payments[7].Answers[2].IsAttested = true
		}, []Promise{PromiseOneOutcome}},
		{"refusal without a final rival", func(r *Record, _ *Expectations) { r.Payments[rivalIndex].Sequence = 1 }, []Promise{PromiseOneOutcome}},
		{"second device gets duplicate", func(r *Record, _ *Expectations) { addSecondDevice(r, payment.StatusDuplicate) }, nil},
		{"second device pays again", func(r *Record, _ *Expectations) {
			addSecondDevice(r, payment.StatusFinal)
			r.Accounts[7].Balance, r.Accounts[7].NextSequence, r.Accounts[validCount].Balance = openingBalance-20, 2, r.Accounts[validCount].Balance+10
		}, []Promise{PromisePayOnce}},
		{"one ranged payment applied twice", func(r *Record, _ *Expectations) {
			r.Payments[7].Request, r.Accounts[7].Balance, r.Accounts[7].NextSequence = 1, openingBalance-20, 2
		}, []Promise{PromiseBalances}},
		{"second device is refused", func(r *Record, _ *Expectations) { addSecondDevice(r, payment.StatusRefused) }, []Promise{PromiseOneOutcome}},
		{"duplicate of an unpaid request", func(r *Record, _ *Expectations) { addSecondDevice(r, payment.StatusDuplicate).Request = 2 }, []Promise{PromisePayOnce}},
		{"duplicate before the first payment", func(r *Record, _ *Expectations) { addSecondDevice(r, payment.StatusDuplicate).Answers[0].Epoch-- }, []Promise{PromiseCutoff}},
		{"payment that is final and a duplicate", func(r *Record, _ *Expectations) {
			addAnswer(r, 7, addSecondDevice(r, payment.StatusDuplicate).Answers[0])
		}, []Promise{PromisePayOnce}},
		{"differing root", func(r *Record, _ *Expectations) { r.Checkpoints[9].Root[5]++ }, []Promise{PromiseSameSnapshot}},
		{"receipt of another snapshot", func(r *Record, _ *Expectations) { r.Receipts[0].Root[5]++ }, []Promise{PromiseSameSnapshot}},
		{"invalid receipt", func(r *Record, _ *Expectations) { r.Receipts[0].IsPathValid = false }, []Promise{PromiseCutoff}},
		{"changed supply", func(r *Record, _ *Expectations) { r.Checkpoints[9].TotalSupply++ }, []Promise{PromiseConstantSupply}},
		{"applied after the named snapshot", func(r *Record, _ *Expectations) { r.Payments[19].Answers[1].Epoch++ }, []Promise{PromiseCutoff}},
		{"applied after the cutoff", func(r *Record, _ *Expectations) {
			r.Payments[7].Answers[0].Epoch, r.Payments[7].Answers[1].Epoch = 4, 4
		}, []Promise{PromiseCutoff}},
		{"missing credit", func(r *Record, _ *Expectations) { r.Accounts[validCount].Balance-- }, []Promise{PromiseBalances}},
		{"extra credit", func(r *Record, _ *Expectations) { r.Accounts[validCount].Balance++ }, []Promise{PromiseBalances}},
		{"double debit", func(r *Record, _ *Expectations) { r.Accounts[7].Balance -= 10 }, []Promise{PromiseBalances}},
		{"skipped sequence number", func(r *Record, _ *Expectations) { r.Payments[7].Sequence = 1 }, []Promise{PromiseBalances}},
		{"overdraft that a later credit hides", func(r *Record, _ *Expectations) {
			r.Payments[7].Amount, r.Payments[300].Payee = openingBalance+10, r.Payments[7].Payer
			r.Accounts[7].Balance, r.Accounts[validCount].Balance = 0, r.Accounts[validCount].Balance+openingBalance-10
		}, []Promise{PromiseBalances}},
		{"stale account", func(r *Record, _ *Expectations) {
			r.Accounts = append(r.Accounts, AccountRead{Validator: 1, SentAt: 30_000, ReceivedAt: 30_000, Wallet: 8, Balance: openingBalance})
		}, []Promise{PromiseFreshness}},
		// Payment 7, of wallet 8, is the eighth credit of the shop, and its final answer arrives at 1000.
		{"account without a debit of 999 ms earlier", func(r *Record, _ *Expectations) { addRead(r, 1999, 8, openingBalance) }, nil},
		{"account without a debit of 1 s earlier", func(r *Record, _ *Expectations) { addRead(r, 2000, 8, openingBalance) }, []Promise{PromiseFreshness}},
		{"account without a credit of 999 ms earlier", func(r *Record, _ *Expectations) { addRead(r, 1999, shop, openingBalance+70) }, nil},
		{"account without a credit of 1 s earlier", func(r *Record, _ *Expectations) { addRead(r, 2000, shop, openingBalance+70) }, []Promise{PromiseFreshness}},
		{"account without a payment that only a liar called final 1 s earlier", func(r *Record, _ *Expectations) {
			addAnswer(r, 7, Answer{Validator: liar, ReceivedAt: 700, HTTPStatus: http.StatusOK, Status: payment.StatusFinal})
			addRead(r, 1999, 8, openingBalance)
		}, nil},
		{"account that goes back", func(r *Record, _ *Expectations) {
			r.Accounts = append(r.Accounts,
				AccountRead{Validator: 1, SentAt: 1000, ReceivedAt: 1000, Wallet: 8, Balance: openingBalance - 10, NextSequence: 1},
				AccountRead{Validator: 1, SentAt: 1100, ReceivedAt: 1100, Wallet: 8, Balance: openingBalance})
		}, []Promise{PromiseFreshness}},
		{"stale latest checkpoint", func(r *Record, _ *Expectations) { r.Checkpoints[0].SentAt = 30_000 }, []Promise{PromiseFreshness}},
		{"1% slow", func(r *Record, _ *Expectations) { delayAnswers(r, 150, 1, 1701) }, nil},
		{"2% slow in one window", func(r *Record, _ *Expectations) { delayAnswers(r, 150, 2, 1701) }, []Promise{PromiseLatency}},
		{"slow within an exemption", func(r *Record, e *Expectations) {
			delayAnswers(r, 150, 2, 1701)
			e.Exemptions = []Period{{15_000, 15_200}}
		}, nil},
		{"slow just after an exemption", func(r *Record, e *Expectations) {
			delayAnswers(r, 150, 2, 1701)
			e.Exemptions = []Period{{12_000, 15_000}}
		}, []Promise{PromiseLatency}},
		{"never attested", func(r *Record, _ *Expectations) { r.Payments[7].Answers[0].IsAttested = false }, []Promise{PromiseProgress}},
		{"undecided conflict", func(r *Record, _ *Expectations) {
			r.Payments[rivalIndex].Answers = []Answer{{HTTPStatus: http.StatusAccepted}}
		}, []Promise{PromiseRivalProgress}},
		{"pending funded payment of an overdraft", func(r *Record, _ *Expectations) {
			r.Payments[7].Kind, r.Payments[7].Answers[0].IsAttested = KindOverdraft, false
		}, []Promise{PromiseProgress}},
		{"unavailable validator", func(r *Record, _ *Expectations) { r.Unavailable = []int{1} }, []Promise{PromiseProgress}},
		{"fast recovery", func(_ *Record, e *Expectations) { e.Restarts = []Millis{5000} }, nil},
		{"slow recovery", func(r *Record, e *Expectations) {
			delayAnswers(r, 50, validCount-50, 30_000)
			e.Restarts, e.Exemptions = []Millis{5000}, []Period{{0, r.Duration}}
		}, []Promise{PromiseRecovery}},
		{"quick 429", func(r *Record, _ *Expectations) { addSurge(r, Answer{HTTPStatus: 429, ReceivedAt: 10}) }, nil},
		{"slow 429", func(r *Record, _ *Expectations) { addSurge(r, Answer{HTTPStatus: 429, ReceivedAt: 1001}) }, []Promise{PromiseOverload}},
		{"no 429", func(r *Record, _ *Expectations) { addSurge(r, Answer{HTTPStatus: 422}) }, []Promise{PromiseOverload}},
		{"only 503", func(r *Record, _ *Expectations) { addSurge(r, Answer{HTTPStatus: 503}) }, []Promise{PromiseOverload}},
		{"503 in a surge", func(r *Record, _ *Expectations) {
			addSurge(r, Answer{HTTPStatus: 429})
			addSurge(r, Answer{HTTPStatus: 503})
		}, []Promise{PromiseOverload}},
		{"unanswered surge", func(r *Record, _ *Expectations) {
			addSurge(r, Answer{HTTPStatus: 429})
			addSurge(r, Answer{})
		}, []Promise{PromiseOverload}},
		{"remaining backlog", func(r *Record, _ *Expectations) {
			addSurge(r, Answer{HTTPStatus: 429})
			addSurge(r, Answer{HTTPStatus: 202})
		}, []Promise{PromiseOverload}},
		{"memory", func(r *Record, e *Expectations) { r.MaxResidentBytes, e.MaxResidentBytes = 2, 1 }, []Promise{PromiseOverload}},
		{"unmeasured memory", func(r *Record, e *Expectations) { r.Unmeasured, e.MaxResidentBytes = []int{1}, 1 }, []Promise{PromiseEvidence}},
		{"invalid certificate", func(r *Record, _ *Expectations) { r.Receipts[0].HasInvalidCertificate = true }, []Promise{PromiseCutoff}},
		{"missing receipt", func(r *Record, _ *Expectations) { r.MissingReceipts = []int{7} }, []Promise{PromiseDurability}},
		{"slow status 503", func(r *Record, _ *Expectations) { r.SlowRejections = []Answer{{ReceivedAt: 1001}} }, []Promise{PromiseOverload}},
		{"unaudited wallet", func(r *Record, _ *Expectations) { r.Accounts = r.Accounts[1:] }, []Promise{PromiseEvidence}},
		{"empty", func(r *Record, _ *Expectations) { *r = Record{} }, []Promise{PromiseEvidence}},
	} {
		t.Run(test.name, func(t *testing.T) {
			record, expectations := newCorrectRecord(), Expectations{}
			test.edit(record, &expectations)
			report := Check(record, expectations)
			if failed := slices.Sorted(maps.Keys(report.Violations)); !slices.Equal(failed, test.expected) {
				t.Errorf("expected failures %v:\n%s", test.expected, report.FormatText(test.name))
			}
		})
	}
}

func TestCheckComparesRootsAcrossRecords(t *testing.T) {
	other := newCorrectRecord()
	other.Checkpoints[9].Root[5]++
	if report := Check(newCorrectRecord(), Expectations{}, other); report.Violations[PromiseSameSnapshot] == nil || !report.HasSafetyViolation() {
		t.Errorf("expected a differing snapshot:\n%s", report.FormatText("two records"))
	}
}

func TestRecordSurvivesSaveAndLoad(t *testing.T) {
	record, path := newCorrectRecord(), filepath.Join(t.TempDir(), "record")
	if err := record.Save(path); err != nil {
		t.Fatal(err)
	}
	if loaded, err := LoadRecord(path); err != nil || !reflect.DeepEqual(loaded, record) {
		t.Errorf("the loaded record differs; error: %v", err)
	}
	record.Version++
	if err := record.Save(path); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadRecord(path); err == nil {
		t.Error("a record of another version was loaded")
	}
}

func FuzzDecodeRecord(f *testing.F) {
	path := filepath.Join(f.TempDir(), "record")
	saveError := newCorrectRecord().Save(path)
	seed, err := os.ReadFile(path)
	if saveError != nil || err != nil {
		f.Fatal(saveError, err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if record, err := decodeRecord(bytes.NewReader(encoded)); err == nil && Check(record, Expectations{}).PaymentCount != len(record.Payments) {
			t.Error("the report does not cover every payment")
		}
	})
}
