package e2e

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
)

func TestRenewedFreezeOfAPasskeyTakesEffectAndIsAudited(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	ctx, business := f.Context(), f.businesses[0]
	document := must(f.admin.GetBusiness(ctx, business))
	document.Version++
	document.People = map[string]api.Person{"Owner": {Roles: []api.Role{api.RoleAdmin}, Passkeys: []api.Passkey{storedPasskey.Passkey}}}
	must(f.admin.PutBusiness(ctx, business, *document))
	owner := f.platform.WithPasskey(client.PasskeyCaller{
		Key: storedPasskey.ComputeKey(), CommandTimestamp: time.Now().Add(-time.Hour).UnixMilli(),
		GetAssertion: func(text []byte) ([]byte, error) { return storedPasskey.SignText(text), nil },
	})
	must(owner.WithFreezeCallKey(client.GenerateKey()).FreezeWallet(ctx, business, walletID))
	f.expectRefusal(f.payTo(f.wallets[0], "frozen", payee, 1), api.ReasonWalletFrozen)
	f.runCommand(0, "The export is valid", f.formatAuditArguments("verify", f.exportHistory(0))...)
}
