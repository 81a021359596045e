package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/spf13/cobra"

	"voltra.dev/voltra/client"
	"voltra.dev/voltra/internal/cli"
)

// saleStartFlags selects one sale of a request that is used repeatedly.
type saleStartFlags struct {
	isNew bool
	path  string
}

func (f *saleStartFlags) addFlags(command *cobra.Command) {
	command.Flags().BoolVar(&f.isNew, "new-sale", false, "first begin a sale, in about 5 s, which no earlier payment of the same request pays")
	command.Flags().StringVar(&f.path, "sale-file", "", "like --new-sale, and store the start in this file; if it exists, resume that sale")
}

// beginSale returns sale with the start that the flags select, if any.
func (f *saleStartFlags) beginSale(command *cobra.Command, session clientSession, sale client.Sale) (client.Sale, error) {
	var start client.SaleStart
	switch {
	case f.isNew && f.path != "":
		return sale, cli.NewUsageError("--new-sale excludes --sale-file, which begins a sale if its file does not exist")
	case f.path != "":
		switch err := readJSONFile(command.InOrStdin(), f.path, &start); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return sale, err
		case start.BeganAt.IsZero():
			return sale, fmt.Errorf("--sale-file %s has no began_at, expected a file that this flag has written", f.path)
		default:
			printRemark(command, map[string]client.SaleStart{"sale_start": start}, "resuming the sale that began at "+start.BeganAt.Format(time.RFC3339))
			return sale.WithStart(start), nil
		}
	case !f.isNew:
		return sale, nil
	}
	start, err := session.BeginSale(session.ctx)
	if err == nil && f.path != "" {
		err = writeJSONFile(f.path, start)
	}
	if err != nil {
		return sale, fmt.Errorf("the sale has not begun: %w", err)
	}
	printRemark(command, map[string]client.SaleStart{"sale_start": start}, "the sale has begun")
	return sale.WithStart(start), nil
}

// printRemark writes text to stderr, or value as one line with --json.
func printRemark(command *cobra.Command, value any, text string) {
	if isJSON, _ := command.Flags().GetBool("json"); isJSON {
		encoded, _ := json.Marshal(value) // No field of a remark can fail to encode.
		text = string(encoded)
	}
	command.PrintErrln(text)
}
