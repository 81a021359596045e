package accountfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"voltra.dev/voltra/internal/csvfile"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/parallel"
	"voltra.dev/voltra/payment"
)

const (
	addressColumn = iota
	balanceColumn
)

// BalancesFile is the content of a CSV file of opening balances.
type BalancesFile struct {
	// Keys and Balances are valid input for Encode.
	Keys     []payment.Address
	Balances []uint64
	// Ambiguity describes the first part of the file that can change the meaning of the balances, or is empty.
	// The caller must then compare the account count and the total supply with an independent source.
	Ambiguity string
}

// ReadBalances reads a CSV file with the columns "address" and either "balance" or "amount", in which 3.50 is 350 minor units.
func ReadBalances(input io.ReadSeeker) (*BalancesFile, error) {
	reader, err := openBalances(input)
	if err != nil {
		return nil, err
	}
	file := &BalancesFile{Ambiguity: findHeaderAmbiguity(reader)}
	var lines []int
	var totalSupply uint64
	var marks decimalMarks
	for err = reader.ReadRow(); err == nil; err = reader.ReadRow() {
		key, err := payment.ParseAddress(reader.GetText(addressColumn))
		if err != nil {
			return nil, reader.WrapError(addressColumn, err)
		}
		balance, err := parseBalance(reader)
		if err != nil {
			return nil, err
		}
		if balance > genesis.MaxTotalSupply-totalSupply {
			return nil, reader.WrapError(balanceColumn, fmt.Errorf("the total supply exceeds %s", payment.FormatAmount(genesis.MaxTotalSupply)))
		}
		if len(file.Keys) == genesis.MaxAccountCount {
			return nil, fmt.Errorf("line %d: the file has more than %d accounts", reader.GetLine(), genesis.MaxAccountCount)
		}
		marks.recordRow(reader)
		if file.Ambiguity == "" {
			file.Ambiguity = findRowAmbiguity(reader)
		}
		file.Keys, file.Balances = append(file.Keys, key), append(file.Balances, balance)
		lines, totalSupply = append(lines, reader.GetLine()), totalSupply+balance
	}
	if errors.Is(err, io.EOF) {
		err = marks.checkFile()
	}
	if err != nil || totalSupply == 0 {
		return nil, cmp.Or(err, errors.New("no account has a positive balance, and the total supply can never grow"))
	}
	_, err = ledger.BuildGenesisTables(file.Keys, file.Balances, parallel.RunTasks)
	if duplicate, isDuplicate := errors.AsType[*ledger.DuplicateKeyError](err); isDuplicate {
		err = fmt.Errorf("line %d: address %s is also on line %d; merge the two rows or remove one",
			lines[duplicate.SecondIndex], file.Keys[duplicate.SecondIndex], lines[duplicate.FirstIndex])
	}
	return file, err
}

// openBalances prefers exact titles, because a title row can contain the same words.
func openBalances(input io.ReadSeeker) (*csvfile.Reader, error) {
	var firstErr error
	for _, newReader := range []func(io.Reader, []string, ...string) (*csvfile.Reader, error){csvfile.NewReader, csvfile.NewSubstringReader} {
		for _, balanceName := range []string{"balance", "amount"} {
			reader, err := newReader(input, []string{"address", balanceName})
			if !errors.Is(err, csvfile.ErrNoHeader) {
				return reader, err
			}
			firstErr = cmp.Or(firstErr, err)
			if _, err := input.Seek(0, io.SeekStart); err != nil {
				return nil, firstErr
			}
		}
	}
	return nil, firstErr
}

// parseBalance accepts zero, unlike payment.ParseAmount, because a shop can open with an empty account.
func parseBalance(reader *csvfile.Reader) (uint64, error) {
	text, fraction, err := reader.SplitDecimal(balanceColumn)
	if err != nil || strings.Trim(text+fraction, "0") == "" {
		return 0, err
	}
	if strings.ContainsAny(reader.GetText(balanceColumn), "eE") {
		return 0, reader.WrapError(balanceColumn, errors.New("scientific notation can drop digits; format the column as a number with two decimal places"))
	}
	if fraction != "" {
		text += "." + fraction
	}
	balance, err := payment.ParseAmount(text)
	if err != nil {
		return 0, reader.WrapError(balanceColumn, err)
	}
	return balance, nil
}
