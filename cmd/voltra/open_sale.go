package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/payment"
)

// openSale is the file in which 'payment submit --new-sale' keeps its start until a command has reported the outcome of the payment.
// A repeated command would otherwise begin a later sale, to which its own payment is a repeat.
type openSale struct {
	path string // empty if the user has no configuration directory
	// isStored means that the file exists, and isCreated that this command has written it.
	isStored, isCreated bool
	// isWatched means that 'payment wait --follow' has reported the payment, and has added watchedSuffix to path.
	// isOld means that the file is older than maxUnmarkedSaleAge.
	isWatched, isOld bool
	// otherPaths are the open sales of other signatures of the same request. Only one of them moves money, so one payment ends all.
	otherPaths []string
}

const (
	saleSuffix, watchedSuffix = ".sale", ".watched"
	// After maxUnmarkedSaleAge the customer has left, and another device can have reported or refunded the payment.
	maxUnmarkedSaleAge = 5 * time.Minute
)

// openSaleIndex holds the files REQUEST_ID.PAYMENT_ID.sale of one directory. An exact payment has its own ID in both places.
type openSaleIndex struct {
	directory                string // empty if the user has no configuration directory
	byPaymentID, byRequestID map[string][]fs.DirEntry
}

func (f *clientFlags) indexOpenSales(session clientSession) *openSaleIndex {
	statePath, err := f.getStatePath(session.network.GetID())
	if err != nil {
		return &openSaleIndex{}
	}
	index := &openSaleIndex{directory: filepath.Dir(statePath), byPaymentID: map[string][]fs.DirEntry{}, byRequestID: map[string][]fs.DirEntry{}}
	entries, _ := os.ReadDir(index.directory) // A directory that cannot be read has no sale to resume.
	for _, entry := range entries {
		ids, isSale := strings.CutSuffix(strings.TrimSuffix(entry.Name(), watchedSuffix), saleSuffix)
		if requestID, paymentID, hasBoth := strings.Cut(ids, "."); isSale && hasBoth {
			index.byPaymentID[paymentID], index.byRequestID[requestID] = append(index.byPaymentID[paymentID], entry), append(index.byRequestID[requestID], entry)
		}
	}
	return index
}

func (f *clientFlags) locateOpenSale(session clientSession, id payment.ID, fields *payment.Payment) *openSale {
	return f.indexOpenSales(session).locateSale(id, fields)
}

// locateSale takes nil as fields if the command has only the ID.
func (i *openSaleIndex) locateSale(id payment.ID, fields *payment.Payment) *openSale {
	if i.directory == "" {
		return &openSale{}
	}
	requestID := id.String()
	if fields != nil && fields.IsRanged() {
		requestID = fmt.Sprintf("%x", fields.ComputeRequestID())
	}
	open := &openSale{path: filepath.Join(i.directory, requestID+"."+id.String()+saleSuffix)}
	for _, entry := range i.byPaymentID[id.String()] {
		info, err := entry.Info()
		open.path, open.isStored, open.isWatched = filepath.Join(i.directory, entry.Name()), true, strings.HasSuffix(entry.Name(), watchedSuffix)
		open.isOld = err != nil || time.Since(info.ModTime()).Abs() > maxUnmarkedSaleAge
		requestID, _, _ = strings.Cut(entry.Name(), ".")
	}
	for _, entry := range i.byRequestID[requestID] {
		if path := filepath.Join(i.directory, entry.Name()); path != open.path {
			open.otherPaths = append(open.otherPaths, path)
		}
	}
	return open
}

// resumeOrBegin returns sale with the stored start, or else with a new one.
func (o *openSale) resumeOrBegin(command *cobra.Command, session clientSession, sale client.Sale) (client.Sale, error) {
	if o.isStored {
		return resumeSale(command, o.path, sale)
	}
	start, err := fetchSaleStart(command, session, "")
	if err != nil {
		return sale, err
	}
	if err = errors.New("the user has no configuration directory"); o.path != "" {
		err = cmp.Or(os.MkdirAll(filepath.Dir(o.path), 0o700), writeJSONFile(o.path, start))
	}
	if o.isStored, o.isCreated = err == nil, err == nil; err != nil {
		encoded, _ := json.Marshal(start) // No field of it can fail to encode.
		command.PrintErrf("warning: the start is not stored, so after an unknown outcome pass a --sale-file that holds %s: %v\n", encoded, err)
	}
	return sale.WithStart(start), nil
}

// submitPayment applies --timeout from its submission on. An old sale that is resumed loses isOld if this call makes its payment final.
func (o *openSale) submitPayment(command *cobra.Command, session clientSession, signed *payment.Signed, sale client.Sale, isResumed bool) (client.Result, error) {
	if o.isOld = o.isOld && isResumed; o.isOld {
		start, err := requestSaleStart(command, session)
		if err != nil {
			return client.Result{}, &client.OutcomeUnknownError{PaymentID: signed.ComputeID(session.network.GetID()), Cause: err}
		}
		result, err := session.Submit(command.Context(), signed, sale.WithStart(start))
		if o.isOld = errors.Is(err, client.ErrRepeat); !o.isOld {
			return result, err
		}
	}
	return session.Submit(command.Context(), signed, sale)
}

// reportOutcome is printOutcome. It then removes the file, unless the payment can still pay that sale.
func (o *openSale) reportOutcome(command *cobra.Command, signed *payment.Signed, result client.Result, err error, start time.Time) error {
	// Another command can have reported the signature that has paid a duplicate.
	isDuplicate := o.isStored && !o.isCreated && result.Status == payment.StatusDuplicate
	result.IsRepeat = result.IsRepeat || (o.isWatched || o.isOld || isDuplicate) && err == nil
	defer o.recordResult(command, result, err)
	return printOutcome(command, signed, result, err, start)
}

// recordResult follows the report of a call's result.
func (o *openSale) recordResult(command *cobra.Command, result client.Result, err error) {
	if err != nil { // Another signature can still pay its own sale.
		o.otherPaths = nil
	}
	if _, isUnknown := errors.AsType[*client.OutcomeUnknownError](err); result.Evidence != "" || o.isCreated && !isUnknown {
		o.removeFile(command)
	}
}

func (o *openSale) listStoredPaths() []string {
	if o.isStored {
		return append([]string{o.path}, o.otherPaths...)
	}
	return o.otherPaths
}

// markWatched keeps the sale open, because a watcher can be a display beside the till. It can also be the till, so the next report has the mark of a repeat.
func (o *openSale) markWatched(command *cobra.Command) {
	for _, path := range o.listStoredPaths() {
		if err := os.Rename(path, strings.TrimSuffix(path, watchedSuffix)+watchedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
			command.PrintErrf("warning: --new-sale can accept this payment again without the mark of a repeat: %v\n", err)
		}
	}
}

// removeFile ends the sale, and those of otherPaths. Every command but a watcher calls it after it has reported the payment as paid.
func (o *openSale) removeFile(command *cobra.Command) {
	for _, stored := range o.listStoredPaths() {
		for _, path := range []string{stored, stored + watchedSuffix} { // A watcher can rename it until the first removal.
			if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				command.PrintErrf("warning: delete the start of this sale, or --new-sale accepts its payment again: %v\n", err)
			}
		}
	}
}
