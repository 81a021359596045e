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
	"voltra.dev/voltra/payment"
)

const (
	addressColumn = iota
	balanceColumn
)

// ReadBalances reads a CSV file of opening balances, with the columns "address" and either "balance"
// or "amount", in which 3.50 is 350 minor units. It rejects a file that is ambiguous or has several currencies.
// The result is valid input for Encode.
func ReadBalances(input io.ReadSeeker) (keys []payment.Address, balances []uint64, err error) {
	reader, err := openBalances(input)
	if err != nil {
		return nil, nil, err
	}
	var lines []int
	var totalSupply uint64
	ambiguities := newAmbiguityChecker(reader)
	currencies, err := newCurrencyChecker(reader)
	if err := cmp.Or(checkTitleRows(reader), err); err != nil {
		return nil, nil, err
	}
	for err = reader.ReadRow(); err == nil; err = reader.ReadRow() {
		if err := checkQuotes(reader); err != nil {
			return nil, nil, err
		}
		key, err := payment.ParseAddress(reader.GetText(addressColumn))
		if err != nil {
			return nil, nil, reader.WrapError(addressColumn, err)
		}
		currencies.recordRow()
		balance, err := parseBalance(reader)
		if err != nil {
			return nil, nil, err
		}
		if err := ambiguities.checkRow(); err != nil {
			return nil, nil, err
		}
		if balance > genesis.MaxTotalSupply-totalSupply {
			return nil, nil, reader.WrapError(balanceColumn, fmt.Errorf("the total supply exceeds %s", payment.FormatAmount(genesis.MaxTotalSupply)))
		}
		if len(keys) == genesis.MaxAccountCount {
			return nil, nil, fmt.Errorf("line %d: the file has more than %d accounts", reader.GetLine(), genesis.MaxAccountCount)
		}
		keys, balances, lines, totalSupply = append(keys, key), append(balances, balance), append(lines, reader.GetLine()), totalSupply+balance
	}
	if !errors.Is(err, io.EOF) {
		return nil, nil, err
	}
	if err := cmp.Or(ambiguities.checkFile(), currencies.checkFile()); err != nil {
		return nil, nil, err
	}
	if totalSupply == 0 {
		return nil, nil, errors.New("no account has a positive balance, and the total supply can never grow")
	}
	_, err = ledger.BuildGenesisTables(keys, balances, runInParallel)
	if duplicate := (*ledger.DuplicateKeyError)(nil); errors.As(err, &duplicate) {
		err = fmt.Errorf("line %d: address %s is also on line %d; merge the two rows or remove one",
			lines[duplicate.SecondIndex], keys[duplicate.SecondIndex], lines[duplicate.FirstIndex])
	}
	return keys, balances, err
}

func openBalances(input io.ReadSeeker) (*csvfile.Reader, error) {
	reader, err := csvfile.NewMappedReader(input, mapTitle, []string{"address", "balance"})
	if !errors.Is(err, csvfile.ErrNoHeader) {
		return reader, err
	}
	if _, seekErr := input.Seek(0, io.SeekStart); seekErr == nil {
		if reader, amountErr := csvfile.NewMappedReader(input, mapTitle, []string{"address", "amount"}); !errors.Is(amountErr, csvfile.ErrNoHeader) {
			return reader, amountErr
		}
	}
	return nil, fmt.Errorf("%w; a title can add a currency or one of the words %s, and %s; a file with symbols must be UTF-8, UTF-16 or Windows-1252", err, strings.Join(neutralWords, ", "), wholeUnitsRule)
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
