package ledger

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// sendPaddedPolicy sends document as the business policy, in a body of 1 MiB.
func (f *fixture) sendPaddedPolicy(caller actor, document api.BusinessPolicy) Outcome {
	body := must(api.Encode(document))
	return f.submit(f.signBody(caller, "PUT", "", append(body, bytes.Repeat([]byte{' '}, 1<<20-len(body))...)))
}

func TestOnlyAdminsUseTheChangeQuota(t *testing.T) {
	for name, sender := range map[string]actor{"platform": platform, "former admin": admin3} {
		t.Run(name, func(t *testing.T) {
			f, document := newFixture(t), newBusinessPolicy()
			f.mirror = nil // The test charges the primary instead of sending that many bytes.
			if sender.key == admin3.key {
				document.Version, document.Admins = 2, listKeys(admin1)
				f.expect(f.call(admin3, "PUT", "", document), "ok")
			}
			b := f.store.LoadBusiness("acme")
			total := f.getChangeBytes(b, nil, f.now)
			f.addChangeBytes(b, sender.key[:], maxRepeatedBytes-2<<20)
			f.expect(f.sendPaddedPolicy(sender, document), "ok")
			f.expect(f.sendPaddedPolicy(sender, document), "quota_exceeded")
			f.expect(f.call(sender, "PUT", "", document), "ok")
			expectEqual(t, "total of the business", f.getChangeBytes(b, nil, f.now), total)
			f.expect(f.sendPaddedPolicy(admin1, document), "ok")
			expectEqual(t, "total after an admin's request", f.getChangeBytes(b, nil, f.now), total+1<<20+recordOverhead)
		})
	}
}

func TestPlatformCannotRepeatThePolicyOfItsFreeze(t *testing.T) {
	compareVersions(t, "ok", "forbidden", func(f *fixture, expected string) {
		f.expect(f.call(platform, "POST", "/freeze", nil), "ok")
		f.expect(f.call(platform, "PUT", "", must(f.GetBusiness(admin1.key, "acme", f.now))), expected)
	})
}

// sendInOneEntry applies count results of sign.
func (f *fixture) sendInOneEntry(count int, sign func(index int) *logformat.Request) {
	var commands []byte
	for index := range count {
		commands = f.AppendRequest(commands, sign(index))
	}
	f.apply(commands)
}

func TestConflictsOfAPlatformKeyRejectNoValidFreeze(t *testing.T) {
	compareVersions(t, "version_conflict", "ok", func(f *fixture, expected string) {
		document := newBusinessPolicy()
		document.Admins = listKeys(admin1)
		f.sendInOneEntry(maxSingleRejections+1, func(int) *logformat.Request { return f.sign(platform, "PUT", "", document) })
		f.expect(f.call(platform, "POST", "/freeze", nil), expected)
	})
}

func TestRestoredAgentIsNotCalledForbidden(t *testing.T) {
	compareVersions(t, "forbidden", "quota_exceeded", func(f *fixture, expected string) {
		f.setAgents(agent2)
		f.sendInOneEntry(maxSingleRejections+1, func(index int) *logformat.Request {
			return f.sign(agent1, "PUT", fmt.Sprint("/wallets/w/payments/p", index), f.newPayment("w", "p", 0, 1))
		})
		f.expect(f.reserve("a", 1), "forbidden")
		f.setAgents(agent1)
		f.expect(f.reserve("a", 1), expected)
		f.advance(rejectionInterval * time.Millisecond)
		f.expect(f.reserve("a", 1), "signing")
	})
}
