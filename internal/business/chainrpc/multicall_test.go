package chainrpc

import "testing"

func FuzzDecodeBatch(f *testing.F) {
	input, _ := ContractABI.Pack("aggregate3", []ContractCall{{CallData: []byte{1}}, {AllowFailure: true}})
	if calls := DecodeBatch(input); len(calls) != 2 {
		f.Fatalf("DecodeBatch() = %v, expected two calls", calls)
	}
	f.Add(input)
	f.Fuzz(func(t *testing.T, input []byte) {
		calls := DecodeBatch(input)
		if encoded, err := ContractABI.Pack("aggregate3", calls); err != nil || len(DecodeBatch(encoded)) != len(calls) {
			t.Errorf("%d calls do not survive their encoding: %v", len(calls), err)
		}
	})
}
