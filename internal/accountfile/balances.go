package accountfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"voltra.dev/voltra/internal/amountcsv"
	"voltra.dev/voltra/internal/csvfile"
	"voltra.dev/voltra/internal/genesis"
	"voltra.dev/voltra/internal/ledger"
	"voltra.dev/voltra/internal/parallel"
	"voltra.dev/voltra/payment"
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
	file, table := &BalancesFile{}, amountcsv.NewTable(reader, "balance")
	var lines []int
	var totalSupply uint64
	for {
		key, balance, err := table.ReadEntry()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if balance > genesis.MaxTotalSupply-totalSupply {
			return nil, reader.WrapError(amountcsv.AmountColumn, fmt.Errorf("the total supply exceeds %s", payment.FormatAmount(genesis.MaxTotalSupply)))
		}
		if len(file.Keys) == genesis.MaxAccountCount {
			return nil, fmt.Errorf("line %d: the file has more than %d accounts", reader.GetLine(), genesis.MaxAccountCount)
		}
		file.Keys, file.Balances = append(file.Keys, key), append(file.Balances, balance)
		lines, totalSupply = append(lines, reader.GetLine()), totalSupply+balance
	}
	if file.Ambiguity = table.Ambiguity; totalSupply == 0 {
		return nil, errors.New("no account has a positive balance, and the total supply can never grow")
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
