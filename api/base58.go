package api

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

const (
	base58Alphabet = "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"
	// digitsPerWord is the number of base58 digits that fit 64 bits.
	digitsPerWord = 10
)

// wordBase is 58 to the power of digitsPerWord.
const wordBase = 430804206899405824

// base58Digits holds one more than the value of each character of the alphabet, and zero for any other.
var base58Digits = func() (digits [256]uint8) {
	for value, character := range base58Alphabet {
		digits[character] = uint8(value + 1)
	}
	return digits
}()

// decodeBase58Key decodes text that stands for exactly 32 bytes. Unlike the base58 library it does not
// allocate, which matters because a shard waits while its replicas decode a list of payees.
func decodeBase58Key[Text string | []byte](text Text) (key [32]byte, isValid bool) {
	const maxLength, paddedLength = 44, 5 * digitsPerWord
	if len(text) > maxLength {
		return key, false
	}
	// Leading zero digits give every text the same length, so the loops below have no other branches.
	var digits [paddedLength]uint8
	var allDigits uint8
	for i := range len(text) {
		digit := base58Digits[text[i]] - 1
		digits[paddedLength-len(text)+i], allDigits = digit, allDigits|digit
	}
	var words [4]uint64 // least significant first
	var carry uint64
	for start := 0; start < paddedLength; start += digitsPerWord {
		d := digits[start : start+digitsPerWord]
		carry = combineDigits(d[:5])*(58*58*58*58*58) + combineDigits(d[5:])
		for i := range words {
			high, low := bits.Mul64(words[i], wordBase)
			words[i], carry = bits.Add64(low, carry, 0)
			carry += high
		}
	}
	// Only the last word of digits can overflow 256 bits.
	if allDigits == 0xff || carry != 0 {
		return key, false
	}
	for i, word := range words {
		binary.BigEndian.PutUint64(key[len(key)-8*(i+1):], word)
	}
	// The text starts with one "1" for each leading zero byte, and with no more.
	zeroCount, oneCount := 0, 0
	for zeroCount < len(key) && key[zeroCount] == 0 {
		zeroCount++
	}
	for oneCount < len(text) && text[oneCount] == '1' {
		oneCount++
	}
	return key, zeroCount == oneCount
}

// combineDigits returns the value of five digits. Its products do not depend on each other.
func combineDigits(d []uint8) uint64 {
	return uint64(d[0])*(58*58*58*58) + uint64(d[1])*(58*58*58) + uint64(d[2])*(58*58) + uint64(d[3])*58 + uint64(d[4])
}

// appendBase58Key inverts decodeBase58Key, and does not allocate either.
func appendBase58Key(text []byte, key *[32]byte) []byte {
	var words [4]uint64 // most significant first
	for i := range words {
		words[i] = binary.BigEndian.Uint64(key[8*i:])
	}
	var digits [5 * digitsPerWord]byte
	for end := len(digits); end > 0; end -= digitsPerWord {
		var remainder uint64
		for i, word := range words {
			words[i], remainder = bits.Div64(remainder, word, wordBase)
		}
		for i := end - 1; i >= end-digitsPerWord; i-- {
			digits[i], remainder = base58Alphabet[remainder%58], remainder/58
		}
	}
	zeroCount := len(key) - len(bytes.TrimLeft(key[:], "\x00"))
	return append(text, digits[len(digits)-len(bytes.TrimLeft(digits[:], "1"))-zeroCount:]...)
}
