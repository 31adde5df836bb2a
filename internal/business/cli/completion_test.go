package cli

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
)

func TestWalletCompletionReadsAllPages(t *testing.T) {
	checkResult := func(_ any, err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	nodes, ctx := servertest.Start(t), t.Context()
	admin, err := client.Connect(ctx, client.Config{URLs: []string{nodes.Nodes[0].URL}, ClusterID: nodes.ID, RootCAs: nodes.RootCAs, Key: client.GenerateKey()})
	checkResult(admin, err)
	defer admin.Close()
	checkResult(admin.WithKey(client.PrivateKey(nodes.PlatformKey)).PutBusiness(ctx, "acme", api.BusinessPolicy{Version: 1, Admins: []api.Key{admin.PublicKey()}}))
	policy, expected := api.WalletPolicy{Version: 1}, []string{"a", "b"}
	for i := range 6000 {
		policy.Payees = append(policy.Payees, api.Address{Chain: api.ChainSolana, Bytes: [32]byte{9, byte(i >> 8), byte(i)}})
	}
	for _, id := range expected {
		checkResult(admin.WithUnconfirmedAddresses().CreateWallets(ctx, "acme", []api.NewWallet{{ID: id, Chain: api.ChainSolana, Policy: policy}}))
	}
	if ids := listWalletIDs(&session{ctx: ctx, client: admin, business: "acme"}, nil, ""); !slices.Equal(ids, expected) {
		t.Errorf("ids = %v, expected %v", ids, expected)
	}
}

func TestOnlyHistoryCompletionOffersAPartialList(t *testing.T) {
	items := func(yield func(string, error) bool) {
		_ = yield("b", nil) && yield("a", nil) && yield("", api.NewProblem(api.ProblemUnavailable, "no leader"))
	}
	for maxCount, expected := range map[int][]string{0: nil, 1: {"b"}, 5: {"a", "b"}} {
		if ids := collectIDs(items, maxCount, func(id string) string { return id }); !slices.Equal(ids, expected) {
			t.Errorf("maxCount %d: ids = %v, expected %v", maxCount, ids, expected)
		}
	}
}
