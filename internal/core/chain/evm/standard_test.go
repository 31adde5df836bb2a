package evm

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// The shortcut must not change the verdict on any log entry.
func TestStandardSpellingDecodesLikeTheGeneralParser(t *testing.T) {
	c := New(cluster.NewDefaultBaseSettings())
	nonce := DeriveNonce("order-17")
	a := new(c.makeAuthorization(
		chain.Transfer{Wallet: convertAddress(nonce[:]), Payee: convertAddress(nonce[12:]), Amount: 12_500_000},
		AuthorizationOptions{ValidBefore: math.MaxUint64, Nonce: nonce}))
	for _, a.definesDomain = range []bool{false, true} {
		standard := c.spelling.encodeAuthorization(a)
		if decoded, err := c.spelling.decodeDocument(standard); err != nil || !reflect.DeepEqual(decoded, a) {
			t.Fatalf("%s is decoded as %+v with error %v, expected %+v", standard, decoded, err, a)
		}
		for index := len(standard) - 2*maxValuesSize; index <= len(standard); index++ {
			for _, text := range []string{"", "0", "A", "f", " ", `"`, `\`, "+", "0x", `\u0031`} {
				for _, end := range []int{index, min(index+1, len(standard))} {
					edited := slices.Concat(standard[:index], []byte(text), standard[end:])
					actual, actualErr := c.spelling.decodeDocument(edited)
					if actualErr != nil {
						continue // Every error is the general parser's.
					}
					if expected, err := decodeDocument(edited); err != nil || !reflect.DeepEqual(actual, expected) {
						t.Fatalf("%s is decoded as %+v, expected %+v with error %v", edited, actual, expected, err)
					}
				}
			}
		}
	}
}
