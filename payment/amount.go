package payment

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// MinorUnitDigits is the number of decimal places of an amount: 3.50 is 350 minor units.
const MinorUnitDigits = 2

// ErrZeroAmount is the error of ParseAmount for a valid decimal that is 0.
var ErrZeroAmount = fmt.Errorf("amount is 0, expected at least %s", FormatAmount(1))

// ParseAmount converts a positive decimal such as "3", "3.5" or "3.50" to minor units, exactly.
func ParseAmount(text string) (uint64, error) {
	whole, fraction, hasPoint := strings.Cut(text, ".")
	if strings.Trim(whole+fraction, "0123456789") != "" || whole == "" || hasPoint && fraction == "" {
		return 0, fmt.Errorf("amount is %.32q, expected digits with an optional decimal point, such as 3.50", text)
	}
	// Even zeros are rejected, because "1.000" can mean one thousand.
	if len(fraction) > MinorUnitDigits {
		return 0, fmt.Errorf("amount %.32q has %d decimal places, expected at most %d", text, len(fraction), MinorUnitDigits)
	}
	amount, err := strconv.ParseUint(whole+fraction+strings.Repeat("0", MinorUnitDigits-len(fraction)), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("amount %.32q overflows 64 bits, expected at most %s", text, FormatAmount(math.MaxUint64))
	}
	if amount == 0 {
		return 0, ErrZeroAmount
	}
	return amount, nil
}

// FormatAmount converts minor units to a decimal such as "3.50".
func FormatAmount(amount uint64) string {
	digits := fmt.Sprintf("%0*d", MinorUnitDigits+1, amount)
	return digits[:len(digits)-MinorUnitDigits] + "." + digits[len(digits)-MinorUnitDigits:]
}
