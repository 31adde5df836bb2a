package api

import (
	"bytes"
	"strings"
	"testing"

	"github.com/mr-tron/base58"
)

func FuzzBase58OfAnyLength(f *testing.F) {
	for _, seed := range []string{"", "\x00\x00", "\x00\xff", "11z", "-2", "+2", "1_2", "0OIl", "é", strings.Repeat("\xff", 64)} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if actual, expected := encodeBase58(data), base58.Encode(data); actual != expected || !bytes.Equal(decodeBase58(actual), data) {
			t.Errorf("%x has encoding %q, expected %q and its inverse", data, actual, expected)
		}
		if expected, _ := base58.Decode(string(data)); !bytes.Equal(decodeBase58(string(data)), expected) {
			t.Errorf("%q decodes to %x, expected %x", data, decodeBase58(string(data)), expected)
		}
	})
}

func TestTransactionIDTakesEachChainsNotation(t *testing.T) {
	solanaID := base58.Encode(bytes.Repeat([]byte{200}, 64))
	for text, isValid := range map[string]bool{
		"": true, solanaID: true, "0x" + strings.Repeat("aB", 32): true, "0x" + strings.Repeat("ab", 65): true,
		solanaID[:44]: false, solanaID + "1": false, "0x": false, "0x" + strings.Repeat("ab", 32) + "z": false, strings.Repeat("ab", 32): false,
	} {
		var id TransactionID
		if err := id.UnmarshalText([]byte(text)); (err == nil) != isValid || isValid && !strings.EqualFold(id.String(), text) {
			t.Errorf("%q gives %q and error %v, expected validity %t", text, id, err, isValid)
		}
	}
}
