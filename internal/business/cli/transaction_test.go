package cli

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func FuzzTransactionIsReadAsUsersSaveIt(f *testing.F) {
	f.Add([]byte("\xff\xfe\xfb\xef\xbb\xbf\x00a"))
	f.Fuzz(func(t *testing.T, transaction []byte) {
		if len(transaction) == 0 || len(transaction) > 1000 {
			_, _ = decodeTransaction(transaction, "base64")
			return
		}
		encoded, digits := base64.StdEncoding.EncodeToString(transaction), hex.EncodeToString(transaction)
		utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(encoded + "\r\n")
		for _, c := range [][2]string{
			{"raw", string(transaction)}, {"base64", "\ufeff" + encoded}, {"base64", utf16}, {"base64", `"` + encoded + "\"\n"},
			{"base64", base64.RawURLEncoding.EncodeToString(transaction)}, {"hex", "\ufeff0X" + digits + "\r\n"}, {"hex", "'0x" + digits + "'"},
		} {
			if actual, err := decodeTransaction([]byte(c[1]), c[0]); err != nil || !bytes.Equal(actual, transaction) {
				t.Errorf("%s %q gives %q and the error %v, expected %q", c[0], c[1], actual, err, transaction)
			}
		}
		_, _ = decodeTransaction(transaction, "base64")
	})
}
