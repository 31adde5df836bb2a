package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestPasskeysFreezeThatIsSignedAgainTakesEffectOnce(t *testing.T) {
	const target = "/wallets/w/freeze?" + api.CallIDParameter + "=a"
	f := newPasskeyFixture(t, admin1, 1)
	expired := f.sign(phone1, "POST", target, nil)
	f.advance(api.MaxClockSkew + time.Minute)
	f.expect(f.submit(expired), "unauthenticated")
	f.expect(f.call(phone1, "POST", target, nil), "ok")
	f.expect(f.reserve("frozen", 1), "wallet_frozen")
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Frozen = false }), "ok")
	f.advance(time.Minute)
	f.call(phone1, "POST", target, nil)
	f.expect(f.reserve("unfrozen", 1), "signing")
}
