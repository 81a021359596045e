package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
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

// requestSaleStart has its own timeout, because it takes about 5 s.
func requestSaleStart(command *cobra.Command, session clientSession) (client.SaleStart, error) {
	timeout, _ := command.Flags().GetDuration("timeout")
	ctx, cancel := context.WithTimeout(command.Context(), max(timeout, minSaleStartTimeout))
	defer cancel()
	return session.BeginSale(ctx)
}

// fetchSaleStart begins a sale, and stores its start at path unless that is empty.
func fetchSaleStart(command *cobra.Command, session clientSession, path string) (client.SaleStart, error) {
	start, err := requestSaleStart(command, session)
	if err == nil && path != "" {
		err = writeJSONFile(path, start)
	}
	if err != nil {
		return start, fmt.Errorf("the sale has not begun: %w", err)
	}
	printRemark(command, map[string]client.SaleStart{"sale_start": start}, "the sale has begun")
	return start, nil
}

// printRemark writes text to stderr, or value as one line with --json.
func printRemark(command *cobra.Command, value any, text string) {
	if isJSON, _ := command.Flags().GetBool("json"); isJSON {
		encoded, _ := json.Marshal(value) // No field of a remark can fail to encode.
		text = string(encoded)
	}
	command.PrintErrln(text)
}
