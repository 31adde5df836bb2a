package record

import (
	"bytes"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// FuzzDiscardedChange checks that reading the policy changes no other field of a record.
func FuzzDiscardedChange(f *testing.F) {
	keys := []api.Key{{1}}
	for kind, content := range map[api.ChangeKind][]byte{
		api.ChangeWithdrawal:     nil,
		api.ChangeBusinessPolicy: policy.AppendBusiness(nil, &api.BusinessPolicy{Version: 2, Admins: keys}),
		api.ChangeWalletPolicy:   policy.AppendWallet(nil, &api.WalletPolicy{Version: 2, Agents: keys, Group: "a"}),
	} {
		for _, proposer := range []api.Key{{}, {1}} {
			f.Add(AppendDiscardedChange(nil, &api.DiscardedChange{Kind: kind, Wallet: "w", Reason: api.DiscardSuperseded, Proposer: proposer, Time: ConvertTime(1)}, content))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		wholeDecoder, summaryDecoder := codec.NewDecoder(data), codec.NewDecoder(data)
		whole, summary := ReadDiscardedChange(&wholeDecoder, api.Hash{}, true), ReadDiscardedChange(&summaryDecoder, api.Hash{}, false)
		if wholeDecoder.Finish() != nil {
			return
		}
		if err := summaryDecoder.Finish(); err != nil || summary.BusinessPolicy != nil || summary.WalletPolicy != nil {
			t.Fatalf("summary = %+v, %v, expected no policy and no error", summary, err)
		}
		if !bytes.Equal(AppendDiscardedChange(nil, whole, nil), AppendDiscardedChange(nil, summary, nil)) {
			t.Fatalf("summary = %+v, expected the fields of %+v", summary, whole)
		}
	})
}
