package history

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestSharedCapsHold(t *testing.T) {
	capGroup := func(b *api.BusinessPolicy, w *api.WalletPolicy) {
		b.Groups, w.Group = map[string]api.GroupLimits{"a": {DailyCap: new(api.Amount(200)), MonthlyCap: new(api.Amount(300))}, "b": {}}, "a"
	}
	capMonth := func(b *api.BusinessPolicy, _ *api.WalletPolicy) { b.MonthlyCap = new(api.Amount(300)) }
	// payTwice has the first wallet sign 200, and the second pay amount after gap.
	payTwice := func(gap time.Duration, amount api.Amount, reason api.ReasonCode) func(*fixture) {
		return func(f *fixture) {
			f.sign(Request{Amount: 200})
			if f.advance(gap); reason == "" {
				f.sign(Request{Wallet: 1, Amount: amount})
			} else {
				f.refuse(Request{Wallet: 1, Amount: amount}, reason)
			}
		}
	}
	moveWallet := func(f *fixture) {
		f.sign(Request{Amount: 200})
		f.editWallet(func(p *api.WalletPolicy) { p.Group = "b" })
		f.tick()
	}
	const group, month = api.ReasonGroupCapExceeded, api.ReasonBusinessMonthlyCapExceeded
	runScenarios(t, []scenario{
		{"above the group's day", "P2", string(group), capGroup, payTwice(0, 1, "")},
		{"refused by the group's day", "", "", capGroup, payTwice(0, 1, group)},
		{"exactly the group's month", "", "", capGroup, payTwice(day, 100, "")},
		{"above the group's month", "P2", string(group), capGroup, payTwice(day, 101, "")},
		{"refused by the group's month", "", "", capGroup, payTwice(day, 101, group)},
		{"refused within both caps of the group", "P5", "at most", capGroup, payTwice(day, 100, group)},
		{"refused by the group's previous month", "P5", "at most", capGroup, payTwice(10*day, 200, group)},
		{"refused without a group", "P5", "no such limit", nil, payTwice(0, 1, group)},
		{"signed in another group", "", "", capGroup, func(f *fixture) {
			moveWallet(f)
			f.sign(Request{Amount: 200})
		}},
		{"refused by a former group", "P5", "no such limit", capGroup, func(f *fixture) {
			moveWallet(f)
			f.refuse(Request{Amount: 200}, group)
		}},
		{"above the business's month", "P2", string(month), capMonth, payTwice(day, 101, "")},
		{"refused by the business's month", "", "", capMonth, payTwice(day, 101, month)},
		{"refused within the business's month", "P5", "at most", capMonth, payTwice(day, 100, month)},
		{"signed in the business's next month", "", "", capMonth, payTwice(10*day, 300, "")},
	})
}
