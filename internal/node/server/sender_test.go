package server_test

import (
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
)

var largePadding = strings.Repeat(" ", api.MaxPaymentBodySize)

// The body is not JSON, so any answer but a 400 shows that it was not parsed.
func TestLargeBodyIsParsedOnlyForAnAdmin(t *testing.T) {
	for entryIndex, name := range []string{"leader", "follower"} {
		t.Run(name, func(t *testing.T) {
			f, body := newFixture(t, entryIndex), largePadding+"!"
			for target, method := range map[string]string{businessPath: "PUT", businessPath + "/wallets": "POST", walletPath + "/policy": "PUT"} {
				f.expect(403, unauthorized, method, target, body)
				f.expect(403, agent, method, target, body)
				f.expect(403, approver, method, target, body)
				f.expect(400, admin, method, target, body, "invalid JSON")
			}
			f.expect(403, admin, "PUT", "/v1/businesses/absent", body)
		})
	}
}

func TestLargeBodyWithBadSignatureIsNotForwarded(t *testing.T) {
	f := newFixture(t, 1)
	for _, peer := range f.Nodes {
		f.SetLinks(servertest.LinkDown, f.entry, peer)
	}
	request := f.newRequest(unauthorized, "PUT", businessPath, largePadding+"{}")
	request.Header.Set(api.HeaderKey, listPublicKeys(admin)[0].String())
	f.expectAnswer(401, request)
}

func TestLargePolicyOfPlatformAndOfDepartedAdmin(t *testing.T) {
	f := newFixture(t, 0)
	f.expect(200, f.PlatformKey, "PUT", "/v1/businesses/new", largePadding+string(must(api.Encode(newBusinessPolicy(1)))))
	policy := newBusinessPolicy(2)
	policy.Admins = listPublicKeys(admin)
	for range 2 {
		f.expect(200, secondAdmin, "PUT", businessPath, largePadding+string(must(api.Encode(policy))))
	}
}

func TestItemLimitEndsParsing(t *testing.T) {
	body := `{"payee_lists":[` + strings.Repeat(`"a",`, api.MaxPayeeLists+1) + "not JSON"
	newFixture(t, 0).expect(400, admin, "PUT", walletPath+"/policy", body, "payee_lists: too many items: expected at most 100")
}
