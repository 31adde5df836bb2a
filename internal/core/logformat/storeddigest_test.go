package logformat

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// A replica that restarts derives an open payment's digest from the stored call. Any other result would be a divergence.
func FuzzStoredPaymentKeepsItsDigest(f *testing.F) {
	for _, edit := range []func(*Request){
		func(*Request) {},
		func(r *Request) { r.ValidUntil, r.Intent.Description = r.Timestamp+1, "é/<\u2028\x7f" },
		func(r *Request) {
			r.Intent.Payee, r.Intent.Amount = api.Address{Chain: api.ChainBase, Bytes: [32]byte{0xab}}, 1<<64-1
			r.amountDecimals = 6
		},
		func(r *Request) { r.Intent.Payee.Bytes, r.Timestamp = [32]byte{}, -1 },
	} {
		request := newTestPayment(f)
		edit(request)
		f.Add(AppendCompactPayment(nil, request, []byte{1}))
		f.Add(AppendRequest(nil, request))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		commands, _ := new(CommandDecoder).DecodeCommands(EncodeEntry(0, data))
		for _, command := range commands {
			var request *Request
			switch command := command.(type) {
			case *CompactPayment:
				// No chain accepts an empty transaction, and a ledger ignores a request that is not parsable.
				if command.Request.Transaction = command.Transaction; len(command.Transaction) > 0 && command.Request.IsParsable() {
					request = &command.Request
				}
			case *SignedCall:
				request, _ = command.ParseAt(CurrentEntryVersion)
			}
			if request == nil {
				continue
			}
			decoder, statementDigest := codec.NewDecoder(request.AppendSignedCall(nil)), new([32]byte)
			stored := ReadSignedCall(&decoder)
			if loaded, err := stored.Parse(); err != nil || loaded.ExtendDigest(statementDigest) != request.ExtendDigest(statementDigest) {
				t.Fatalf("%+v is loaded as %+v with error %v, expected the same digest", request, loaded, err)
			}
		}
	})
}
