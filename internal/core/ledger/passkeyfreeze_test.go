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

// The passkey signs once, before the outage.
func TestUnattendedPasskeysFreezeOutlastsAnOutage(t *testing.T) {
	compareVersions(t, "unauthenticated", "ok", func(f *fixture, expected string) {
		callKey := newActor("call")
		target := "/wallets/w/freeze?" + api.CallIDParameter + "=" + callKey.key.String()
		f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.People = map[string]api.Person{"first": newPerson(nil, phone1)} }), "ok")
		freeze := f.sign(phone1, "POST", target, nil)
		sendRenewal := func(signer actor) Outcome {
			request := f.sign(signer, "POST", target, nil)
			request.Key = phone1.key
			return f.submit(withAssertion(request, api.EncodePasskeyRenewal([]byte(freeze.Assertion), freeze.Timestamp, request.Signature)))
		}
		f.advance(time.Hour)
		f.expect(f.submit(freeze), "unauthenticated")
		f.expect(sendRenewal(unauthorized), "unauthenticated")
		if f.expect(sendRenewal(callKey), expected).Problem != nil {
			return
		}
		f.expect(f.reserve("frozen", 1), "wallet_frozen")
		f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Frozen = false }), "ok")
		f.expect(sendRenewal(callKey), "version_conflict")
		f.expect(f.reserve("unfrozen", 1), "signing")
	})
}
