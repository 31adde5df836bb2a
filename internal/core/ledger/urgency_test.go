package ledger

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

func TestRotationsUseOnlyTheirSendersReserve(t *testing.T) {
	f := newFixture(t)
	f.mirror = nil // The test charges the primary instead of sending that many bytes.
	ids, oldKey, newKey := f.createWalletsWithPayees(6, 9000), agent1.key, unauthorized.key
	f.addChangeBytes(f.store.LoadBusiness("acme"), nil, MaxChangeBytesPerDay)
	rotate := func(caller actor) Outcome {
		return f.call(caller, "POST", "/agent-rotations", api.AgentRotation{OldKey: oldKey, NewKey: &newKey, Wallets: ids})
	}
	for range 5 { // Each stores 1.7 MiB.
		f.expect(rotate(admin2), "ok")
		oldKey, newKey = newKey, oldKey
	}
	f.expect(rotate(admin2), "quota_exceeded")
	f.expect(rotate(admin3), "ok")
}

func TestNoQuotaStopsARemovalOrAnUnfreeze(t *testing.T) {
	for _, payeeCount := range []int{1, 1000} {
		f, payees := newFixture(t), listDistinctPayees(payeeCount)
		f.mirror = nil // The test charges the primary instead of sending that many bytes.
		f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Payees = payees }), "ok")
		f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.PayeeLists = map[string][]api.Address{"all": payees} }), "ok")
		b := f.store.LoadBusiness("acme")
		f.addChangeBytes(b, nil, 2*MaxChangeBytesPerDay)
		f.addChangeBytes(b, admin1.key[:], 2*MaxChangeBytesPerDay)

		f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Agents = listKeys(unauthorized) }), "quota_exceeded")
		for _, path := range freezePaths {
			f.expect(f.call(admin1, "POST", path, nil), "ok")
			unfreeze := f.signUnfreeze(admin1, path)
			f.expect(f.submit(unfreeze), "ok")
			f.expect(f.submit(unfreeze), "ok")
		}
		f.addChangeBytes(b, makeReserveOwner(admin1.key, urgencyUnfreeze), UrgentChangeBytes-2*recordOverhead)
		f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
		f.expect(f.submit(f.signUnfreeze(admin1, "/freeze")), "quota_exceeded")

		f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Agents = listKeys(agent2) }), "ok")
		f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Admins = listKeys(admin1) }), "ok")
		f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Approvers = listKeys(approver1) }), "ok")
		f.addChangeBytes(b, makeReserveOwner(admin1.key, urgencyRemoval), UrgentChangeBytes)
		f.expect(f.call(admin1, "POST", "/agent-rotations", api.AgentRotation{OldKey: agent2.key, Wallets: []string{"w"}}), "ok")
		f.expect(f.call(admin1, "POST", "/wallets/w/close", nil), "ok")
	}
}

func TestPendingChangesLeaveRoomForARemoval(t *testing.T) {
	f := newQuorumFixture(t)
	var commands []byte
	for i := range record.MaxProposalsPerAdmin {
		commands = f.AppendRequest(commands, f.sign(admin1, "PUT", fmt.Sprint(withdrawalPath, i), testWithdrawal))
	}
	f.apply(commands)
	f.sendByQuorum("POST", "/agent-rotations", api.AgentRotation{OldKey: agent1.key, Wallets: []string{"w"}})
}

// A repeated freeze voids such a proposal, so the limit on pending changes does not bound its events.
func TestRemovalThatLiftsAFreezeHasAQuota(t *testing.T) {
	f := newQuorumFixture(t)
	f.mirror = nil // The test charges the primary instead of sending that many bytes.
	b := f.store.LoadBusiness("acme")
	f.addChangeBytes(b, nil, 2*MaxChangeBytesPerDay)
	f.addChangeBytes(b, makeReserveOwner(admin1.key, urgencyRemoval), UrgentChangeBytes)
	f.addChangeBytes(b, makeReserveOwner(admin1.key, urgencyUnfreeze), UrgentChangeBytes-2*recordOverhead)
	for _, expected := range []string{"pending", "quota_exceeded"} {
		freeze := f.sign(admin1, "POST", "/wallets/w/freeze", nil)
		document := *f.expect(f.submit(freeze), "ok").WalletPolicy
		document.Version, document.Agents, document.Frozen = document.Version+1, listKeys(agent2), false
		f.expect(f.call(admin1, "PUT", "/wallets/w/policy", document), expected)
	}
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Agents = listKeys(agent2) }), "pending")
}
