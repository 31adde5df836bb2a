package api

import (
	"fmt"
	"math/bits"
	"strconv"
	"strings"
)

// Amount is a number of micro-dollars. Its text form is dollars with six decimals.
type Amount uint64

// Dollar is the Amount of one dollar.
const Dollar Amount = 1_000_000

// AmountDecimals is the greatest number of decimals in the text form of an Amount.
const AmountDecimals = 6

// ParseAmount parses dollars that match [0-9]+(\.[0-9]{1,6})?.
func ParseAmount(text string) (Amount, error) {
	whole, fraction, hasPoint := strings.Cut(text, ".")
	if !isDigits(whole) || hasPoint && (!isDigits(fraction) || len(fraction) > AmountDecimals) {
		return 0, fmt.Errorf("amount %.80q must be dollars with at most 6 decimals, such as \"12.50\"", text)
	}
	var units uint64
	for _, digits := range [...]string{whole, fraction, "000000"[len(fraction):]} {
		for _, digit := range []byte(digits) {
			high, low := bits.Mul64(units, 10)
			sum, carry := bits.Add64(low, uint64(digit-'0'), 0)
			if high|carry != 0 {
				return 0, fmt.Errorf("amount %.80q exceeds the maximum %s", text, ^Amount(0))
			}
			units = sum
		}
	}
	return Amount(units), nil
}

func isDigits(text string) bool {
	for _, character := range []byte(text) {
		if character < '0' || character > '9' {
			return false
		}
	}
	return text != ""
}

// Add returns a+b, and false if the sum overflows.
func (a Amount) Add(b Amount) (Amount, bool) { return a + b, a+b >= a }

// AppendText implements encoding.TextAppender. It never fails.
func (a Amount) AppendText(text []byte) ([]byte, error) {
	text = append(strconv.AppendUint(text, uint64(a/Dollar), 10), '.')
	for unit := Dollar / 10; unit > 0; unit /= 10 {
		text = append(text, byte('0'+a/unit%10))
	}
	return text, nil
}

// MarshalText implements encoding.TextMarshaler.
func (a Amount) MarshalText() ([]byte, error) { return a.AppendText(nil) }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Amount) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAmount(string(text))
	return err
}

func (a Amount) String() string {
	text, _ := a.AppendText(nil)
	return string(text)
}
