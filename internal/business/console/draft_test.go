package console

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/policy"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestEditChangesOnlyWhatItsDiffShows(t *testing.T) {
	nodes, ctx := servertest.Start(t), t.Context()
	admin := must(client.Connect(ctx, client.Config{URLs: []string{nodes.Nodes[0].URL}, ClusterID: nodes.ID, RootCAs: nodes.RootCAs, Key: client.GenerateKey()}))
	defer admin.Close()
	must(admin.WithKey(client.PrivateKey(nodes.PlatformKey)).PutBusiness(ctx, "acme", api.BusinessPolicy{Version: 1, Admins: []api.Key{admin.PublicKey()}}))
	expected := api.WalletPolicy{Version: 1, MonthlyCap: new(api.Dollar), MaxFeeLamports: new(uint64(1<<53 + 1))}
	must(admin.WithUnconfirmedAddresses().CreateWallets(ctx, "acme", []api.NewWallet{{ID: "travel", Chain: api.ChainSolana, Policy: expected}}))
	c := &caller{Client: admin, Business: "acme"}
	reviewAndSign := func(buildDraft draftBuilder, signedCap string) error {
		newRequest := func(draftID, dailyCap string) *http.Request {
			body := `{"version": 1, "values": {"monthly_cap": null, "daily_cap": "` + dailyCap + `"}}`
			return httptest.NewRequestWithContext(ctx, http.MethodPost, "/?wallet=travel&draft_id="+draftID, strings.NewReader(body))
		}
		reviewed := must(reviewDraft(buildDraft)(c, newRequest("", "7"))).(draftReview)
		_, err := signDraft(buildDraft)(c, newRequest(reviewed.DraftID, signedCap))
		return err
	}
	// A dishonest node has added its agent to the policy that it returns, so the diff omits that agent.
	draftFromForgedPolicy := func(c *caller, request *http.Request) (*draft, error) {
		d := must(c.draftEdit(request))
		d.base.Wallet.Agents = []api.Key{client.GenerateKey().Public()}
		d.change.WalletPolicy.Agents, d.base.hash = d.base.Wallet.Agents, policy.HashWallet(d.base.Wallet)
		return d, nil
	}
	for name, err := range map[string]error{"forged policy": reviewAndSign(draftFromForgedPolicy, "7"), "unreviewed cap": reviewAndSign((*caller).draftEdit, "8")} {
		if !hasProblemCode(err, api.ProblemVersionConflict) {
			t.Errorf("%s: the error is %v, expected version_conflict", name, err)
		}
	}
	must(0, reviewAndSign((*caller).draftEdit, "7"))
	expected.Version, expected.MonthlyCap, expected.DailyCap = 2, nil, 7*api.Dollar
	if actual := must(admin.GetWallet(ctx, "acme", "travel")).Policy; policy.HashWallet(&actual) != policy.HashWallet(&expected) {
		t.Errorf("the policy is %+v, expected %+v", actual, expected)
	}
}
