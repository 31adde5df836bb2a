package policy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// drawSimilarAddress returns one of 2,048 addresses, many of which differ only in the chain or in the last byte.
func drawSimilarAddress(random *rand.Rand) api.Address {
	address := api.Address{Chain: []api.Chain{api.ChainSolana, api.ChainBase}[random.IntN(2)]}
	address.Bytes[0], address.Bytes[19] = byte(random.IntN(32)), byte(random.IntN(32))
	return address
}

func TestAddressSetAgreesWithItsList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{0, 1, maxLinearSearchLength, maxLinearSearchLength + 1, 1500} {
		var set addressSet
		for range size {
			set.addresses = append(set.addresses, drawSimilarAddress(random))
		}
		for range 2000 {
			if address := drawSimilarAddress(random); set.contains(address) != slices.Contains(set.addresses, address) {
				t.Fatalf("size %d, search %d: wrong result for %v", size, set.searchCount, address)
			}
		}
		if hasIndex := set.slots != nil; hasIndex != (size > maxLinearSearchLength) {
			t.Errorf("size %d: hasIndex is %v", size, hasIndex)
		}
	}
}

// BenchmarkLargePolicy decodes a wallet with 10,000 payees, and searches it a number of times.
func BenchmarkLargePolicy(b *testing.B) {
	random, document := rand.NewChaCha8([32]byte{}), api.WalletPolicy{Payees: make([]api.Address, 10_000)}
	for i := range document.Payees {
		document.Payees[i].Chain = api.ChainSolana
		_, _ = random.Read(document.Payees[i].Bytes[:])
	}
	data := AppendWallet(nil, &document)
	for _, searchCount := range []int{0, 2, 100} {
		b.Run(fmt.Sprint(searchCount), func(b *testing.B) {
			for b.Loop() {
				d := codec.NewDecoder(data)
				wallet := new(WalletBuffer).Read(&d)
				for i := range searchCount {
					wallet.payees.contains(document.Payees[5000+i])
				}
			}
		})
	}
}
