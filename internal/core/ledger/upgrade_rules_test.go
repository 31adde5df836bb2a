package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// submitInVersion1 applies request in an entry of version 1.
func (f *fixture) submitInVersion1(request *logformat.Request) Outcome {
	entry := logformat.EncodeEntry(f.now, f.AppendRequest(nil, request))
	entry[0] = byte(logformat.EntryVersion1)
	f.applyEntry(entry)
	return f.outcomes[request.Signature]
}

func TestPolicyRulesOfVersion2StartWithItsFirstEntry(t *testing.T) {
	f, offCurve := replayGoldenLog(t), api.Key{2}
	sendByQuorum := func(path string, document any) {
		f.expect(f.submitInVersion1(f.sign(admin1, "PUT", path, document)), "pending")
		f.expect(f.submitInVersion1(f.sign(admin2, "PUT", path, document)), "ok")
	}
	rejected := f.signPayment(unauthorized, "replayed", "replayed", 1)
	f.expect(f.submitInVersion1(rejected), "forbidden")

	wallet := f.getWallet("w").Policy
	wallet.Version, wallet.Agents, wallet.DailyFeeCapWei = wallet.Version+1, []api.Key{agent2.key, unauthorized.key, offCurve}, new(uint64(1))
	f.expect(f.submitInVersion1(f.sign(admin1, "PUT", "/wallets/w/policy", wallet)), "no outcome")
	f.expect(f.submitInVersion1(f.sign(admin1, "POST", "/wallets", newCreation(wallet, "new"))), "no outcome")
	wallet.DailyFeeCapWei = nil
	sendByQuorum("/wallets/w/policy", wallet)
	f.expect(f.submitInVersion1(rejected), "business_frozen")

	business := *must(f.GetBusiness(admin1.key, "acme", f.now))
	business.Version, business.AdminQuorum, business.Frozen, business.FreezeID = business.Version+1, 3, false, nil
	sendByQuorum("", business)

	f.expect(f.getPayment("pending"), "pending_approval")
	f.apply(nil)
	f.expect(f.getPayment("pending"), "agent_revoked")
	wallet.Version++ // The policy keeps the key that is not a point.
	f.expect(f.call(admin1, "PUT", "/wallets/w/policy", wallet), "pending")
}
