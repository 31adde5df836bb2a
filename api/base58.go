package api

import (
	"encoding/binary"
	"math/bits"
)

// base58Digits holds one more than the value of each character of the alphabet, and zero for any other.
var base58Digits = func() (digits [256]uint8) {
	for value, character := range "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz" {
		digits[character] = uint8(value + 1)
	}
	return digits
}()

// decodeBase58Key decodes text that stands for exactly 32 bytes. Unlike the base58 library it does not
// allocate, which matters because a shard waits while its replicas decode a list of payees.
func decodeBase58Key[Text string | []byte](text Text) (key [32]byte, isValid bool) {
	const maxLength, digitsPerWord = 44, 10
	if len(text) > maxLength {
		return key, false
	}
	var words [4]uint64 // least significant first
	for start := 0; start < len(text); start += digitsPerWord {
		var carry, factor uint64 = 0, 1
		for i := start; i < min(start+digitsPerWord, len(text)); i++ {
			digit := base58Digits[text[i]]
			if digit == 0 {
				return key, false
			}
			carry, factor = carry*58+uint64(digit-1), factor*58
		}
		for i, word := range words {
			high, low := bits.Mul64(word, factor)
			words[i], carry = bits.Add64(low, carry, 0)
			carry += high
		}
		if carry != 0 {
			return key, false
		}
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
