package api

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math/big"
	"strings"
)

// TransactionID is a transaction's ID on its chain, or the wallet's signature of it, or the first 32 bytes of that
// signature. Its text form is base58 for the 64 bytes of Solana, and otherwise 0x and hex.
type TransactionID []byte

const (
	solanaSignatureSize = 64
	baseSignatureSize   = 65
)

func (id TransactionID) String() string {
	if len(id) == solanaSignatureSize || len(id) == 0 {
		return encodeBase58(id)
	}
	return "0x" + hex.EncodeToString(id)
}

// MarshalText implements encoding.TextMarshaler.
func (id TransactionID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It takes empty text for no ID.
func (id *TransactionID) UnmarshalText(text []byte) error {
	var decoded []byte
	var err error
	isValid := len(text) == 0
	if digits, isHex := strings.CutPrefix(string(text), "0x"); isHex {
		decoded, err = hex.DecodeString(digits)
		isValid = len(decoded) == len(Hash{}) || len(decoded) == baseSignatureSize
	} else if len(text) > 0 && len(text) <= 2*solanaSignatureSize { // Decoding base58 takes quadratic time.
		decoded = decodeBase58(digits)
		isValid = len(decoded) == solanaSignatureSize
	}
	if err != nil || !isValid {
		return fmt.Errorf("%.160q must be %d bytes in base58, or 0x and %d or %d bytes in hex", text, solanaSignatureSize, len(Hash{}), baseSignatureSize)
	}
	*id = decoded
	return nil
}

// bigDigits holds the digits that math/big uses in base 58.
const bigDigits = "0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUV"

// translateDigits replaces each character that is not in from with a question mark.
func translateDigits(text, from, to string) string {
	return strings.Map(func(digit rune) rune { return rune(("?" + to)[1+strings.IndexRune(from, digit)]) }, text)
}

// encodeBase58 takes data of any length. It uses math/big, so that the node links no further module.
func encodeBase58(data []byte) string {
	zeroCount := len(data) - len(bytes.TrimLeft(data, "\x00"))
	digits := strings.TrimLeft(new(big.Int).SetBytes(data).Text(len(base58Alphabet)), "0")
	return translateDigits(strings.Repeat("0", zeroCount)+digits, bigDigits, base58Alphabet)
}

// decodeBase58 returns nil if text is empty or invalid.
func decodeBase58(text string) []byte {
	value, isValid := new(big.Int).SetString(translateDigits(text, base58Alphabet, bigDigits), len(base58Alphabet))
	if !isValid {
		return nil
	}
	return append(make([]byte, len(text)-len(strings.TrimLeft(text, "1"))), value.Bytes()...)
}
