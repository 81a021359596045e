package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
	"voltra.dev/voltra/payment"
)

// minSaleStartTimeout is the default timeout of client.Client.BeginSale.
const minSaleStartTimeout = 2 * client.DefaultTimeout

// saleStartFlags selects one sale of a request that is used repeatedly.
type saleStartFlags struct {
	isNew bool
	path  string
}

func (f *saleStartFlags) addFlags(command *cobra.Command) {
	command.Flags().BoolVar(&f.isNew, "new-sale", false, "first begin a sale, which no earlier payment of the same request pays; that takes about 5 s, and --timeout starts afterwards")
	command.Flags().StringVar(&f.path, "sale-file", "", "like --new-sale, and store the start in this file; if it exists, resume that sale")
}

// beginSale returns sale with the start that the flags select, if any.
func (f *saleStartFlags) beginSale(command *cobra.Command, session clientSession, sale client.Sale) (client.Sale, error) {
	if f.isNew && f.path != "" {
		return sale, cli.NewUsageError("--new-sale excludes --sale-file, which begins a sale if its file does not exist")
	} else if !f.isNew && f.path == "" {
		return sale, nil
	}
	if resumed, err := resumeSale(command, f.path, sale); !errors.Is(err, fs.ErrNotExist) {
		return resumed, err
	}
	start, err := fetchSaleStart(command, session, f.path)
	return sale.WithStart(start), err
}

// resumeSale returns sale with the start in the file at path. Without that file, it returns sale and an error that matches fs.ErrNotExist.
func resumeSale(command *cobra.Command, path string, sale client.Sale) (client.Sale, error) {
	var start client.SaleStart
	if err := readJSONFile(command.InOrStdin(), path, &start); err != nil {
		return sale, err
	} else if start.BeganAt.IsZero() {
		return sale, fmt.Errorf("%s has no began_at, expected a file that --sale-file has written", path)
	}
	printRemark(command, map[string]client.SaleStart{"sale_start": start}, "resuming the sale that began at "+start.BeganAt.Format(time.RFC3339))
	return sale.WithStart(start), nil
}

// fetchSaleStart begins a sale, and stores its start at path unless that is empty. It has its own timeout, because it takes about 5 s.
func fetchSaleStart(command *cobra.Command, session clientSession, path string) (client.SaleStart, error) {
	timeout, _ := command.Flags().GetDuration("timeout")
	ctx, cancel := context.WithTimeout(command.Context(), max(timeout, minSaleStartTimeout))
	defer cancel()
	start, err := session.BeginSale(ctx)
	if err == nil && path != "" {
		err = writeJSONFile(path, start)
	}
	if err != nil {
		return start, fmt.Errorf("the sale has not begun: %w", err)
	}
	printRemark(command, map[string]client.SaleStart{"sale_start": start}, "the sale has begun")
	return start, nil
}

// openSale is the file in which 'payment submit --new-sale' keeps its start until a command has reported the outcome of the payment.
// A repeated command would otherwise begin a later sale, to which its own payment is a repeat.
type openSale struct {
	path string // empty if the user has no configuration directory
	// isStored means that the file exists, and isCreated that this command has written it.
	isStored, isCreated bool
	// isWatched means that 'payment wait --follow' has reported the payment, and has added watchedSuffix to path.
	isWatched bool
}

const watchedSuffix = ".watched"

func (f *clientFlags) locateOpenSale(session clientSession, id payment.ID) *openSale {
	network := session.network.GetID()
	statePath, err := f.getStatePath(network)
	if err != nil {
		return &openSale{}
	}
	path := filepath.Join(filepath.Dir(statePath), id.String()+".sale")
	if _, err = os.Lstat(path + watchedSuffix); err == nil {
		return &openSale{path: path + watchedSuffix, isStored: true, isWatched: true}
	}
	_, err = os.Lstat(path)
	return &openSale{path: path, isStored: err == nil}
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

// reportOutcome is printOutcome. It then removes the file, unless the payment can still pay that sale.
func (o *openSale) reportOutcome(command *cobra.Command, signed *payment.Signed, result client.Result, err error, start time.Time) error {
	_, isUnknown := errors.AsType[*client.OutcomeUnknownError](err)
	result.IsRepeat = result.IsRepeat || o.isWatched && err == nil
	err = printOutcome(command, signed, result, err, start)
	if o.isStored && result.Evidence != "" || o.isCreated && !isUnknown {
		o.removeFile(command)
	}
	return err
}

// markWatched keeps the sale open, because a watcher can be a display beside the till. It can also be the till, so the next report has the mark of a repeat.
func (o *openSale) markWatched(command *cobra.Command) {
	if !o.isStored || o.isWatched {
		return
	}
	if err := os.Rename(o.path, o.path+watchedSuffix); err != nil && !errors.Is(err, fs.ErrNotExist) {
		command.PrintErrf("warning: --new-sale can accept this payment again without the mark of a repeat: %v\n", err)
	}
}

// removeFile ends the sale. Every command but a watcher calls it after it has reported the payment as paid.
func (o *openSale) removeFile(command *cobra.Command) {
	if !o.isStored {
		return
	}
	for _, path := range []string{o.path, o.path + watchedSuffix} { // A watcher can rename it until the first removal.
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			command.PrintErrf("warning: delete the start of this sale, or --new-sale accepts its payment again: %v\n", err)
		}
	}
}

// printRemark writes text to stderr, or value as one line with --json.
func printRemark(command *cobra.Command, value any, text string) {
	if isJSON, _ := command.Flags().GetBool("json"); isJSON {
		encoded, _ := json.Marshal(value) // No field of a remark can fail to encode.
		text = string(encoded)
	}
	command.PrintErrln(text)
}
