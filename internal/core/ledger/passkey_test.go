package ledger

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/passkey"
	"github.com/cuvane/cuvane/internal/core/passkey/passkeytest"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// The person "first" has phone1 and laptop1, and "second" has phone2.
var (
	phone1, laptop1 = newPasskeyActor(passkeytest.NewES256("phone")), newPasskeyActor(passkeytest.NewEdDSA("laptop"))
	phone2          = newPasskeyActor(passkeytest.NewES256("other phone"))
)

func newPasskeyActor(authenticator *passkeytest.Authenticator) actor {
	return actor{key: authenticator.ComputeKey(), authenticator: authenticator}
}

func withAssertion(request *logformat.Request, assertion []byte) *logformat.Request {
	request.Assertion, request.Signature = string(assertion), api.HashPasskeyProof(assertion)
	return request
}

func newPerson(key *api.Key, devices ...actor) api.Person {
	person := api.Person{Roles: []api.Role{api.RoleAdmin, api.RoleApprover}, Key: key}
	for _, device := range devices {
		person.Passkeys = append(person.Passkeys, device.authenticator.Passkey)
	}
	return person
}

// newPasskeyFixture enrolls two people. The first also has keyFile.
func newPasskeyFixture(t *testing.T, keyFile actor, adminQuorum int) *fixture {
	f := newFixture(t)
	f.confirmKeys(admin2, admin3)
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) {
		p.AdminQuorum, p.People = adminQuorum, map[string]api.Person{"first": newPerson(&keyFile.key, phone1, laptop1), "second": newPerson(nil, phone2)}
	}), "ok")
	return f
}

func (f *fixture) editBusinessAs(caller actor, edit func(*api.BusinessPolicy)) Outcome {
	var document api.BusinessPolicy
	f.check(api.Decode(must(api.Encode(must(f.GetBusiness(admin1.key, "acme", f.now)))), &document))
	document.Version++
	edit(&document)
	return f.call(caller, "PUT", "?policy_schema=3", document)
}

func (f *fixture) editWalletAs(caller actor, edit func(*api.WalletPolicy)) Outcome {
	document := f.getWallet("w").Policy
	document.Version++
	edit(&document)
	return f.call(caller, "PUT", "/wallets/w/policy?policy_schema=3", document)
}

func TestPersonApprovesOnce(t *testing.T) {
	f := newPasskeyFixture(t, approver1, 1)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Approvals = []api.ApprovalTier{{Required: 4}} }), "invalid_request")
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Approvals = []api.ApprovalTier{{Required: 3}} }), "ok")
	f.expect(f.editBusinessAs(admin1, func(p *api.BusinessPolicy) { delete(p.People, "second") }), "invalid_request")
	f.expect(f.reserve("a", 1), "pending_approval")
	for _, caller := range []actor{phone1, laptop1, approver1, approver2} {
		f.expect(f.decide(caller, "a", api.DecisionApprove), "pending_approval")
	}
	f.expect(f.decide(phone2, "a", api.DecisionApprove), "approved")
	expectEqual(t, "approvers", f.expect(f.finish(f.reserve("a", 1)), "signed").Payment.ApprovedBy, listKeys(phone1, approver2, phone2))
}

func TestPersonVotesOnce(t *testing.T) {
	f, addPayee := newPasskeyFixture(t, admin1, 2), func(p *api.WalletPolicy) { p.Payees = []api.Address{newPayee(7)} }
	for _, caller := range []actor{phone1, laptop1, admin1} {
		expectEqual(t, "senders", f.expect(f.editWalletAs(caller, addPayee), "pending").Pending.SentBy, listKeys(phone1))
	}
	f.expect(f.editWalletAs(phone2, addPayee), "ok")

	tablet := newPasskeyActor(passkeytest.NewES256("tablet"))
	enroll := func(p *api.BusinessPolicy) { p.People["third"] = newPerson(nil, tablet) }
	f.expect(f.editBusinessAs(phone1, enroll), "pending")
	f.expect(f.editBusinessAs(tablet, enroll), "forbidden")
	f.expect(f.editBusinessAs(phone2, enroll), "ok")
	f.expect(f.call(tablet, "POST", "/wallets/w/freeze", nil), "ok")
}

func TestVotesOfKeysThatBecomeOnePersonCountOnce(t *testing.T) {
	f := newPasskeyFixture(t, approver1, 1)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Approvals = []api.ApprovalTier{{Required: 2}} }), "ok")
	f.reserve("a", 1)
	f.decide(approver2, "a", api.DecisionApprove)
	f.expect(f.decide(phone2, "a", api.DecisionApprove), "approved")
	f.expect(f.editBusinessAs(admin1, func(p *api.BusinessPolicy) { p.People["second"] = newPerson(&approver2.key, phone2) }), "ok")
	f.expect(f.reserve("a", 1), "pending_approval")
}

func TestRetractionOnAnotherDeviceVoidsEarlierApprovals(t *testing.T) {
	f := newPasskeyFixture(t, approver1, 1)
	body := api.DecisionRequest{Decision: api.DecisionApprove, Intent: f.reserve("a", 300).Payment.Intent}
	replayed, delayed := f.sign(phone1, "POST", f.getDecisionPath(phone1, "a"), body), f.sign(approver1, "POST", f.getDecisionPath(approver1, "a"), body)
	f.expect(f.submit(replayed), "approved")
	f.expect(f.decide(laptop1, "a", api.DecisionRetract), "pending_approval")
	f.expect(f.submit(replayed), "version_conflict")
	f.expect(f.submit(delayed), "version_conflict")
	f.expect(f.decide(phone1, "a", api.DecisionApprove), "approved")
	f.expect(f.editBusinessAs(admin1, func(p *api.BusinessPolicy) { p.People["first"] = newPerson(nil, laptop1) }), "ok")
	f.expect(f.reserve("a", 300), "pending_approval")
	f.expect(f.decide(phone1, "a", api.DecisionApprove), "forbidden")
}

func TestPersonCannotApproveThePaymentOfTheirKeyFile(t *testing.T) {
	f := newPasskeyFixture(t, approver1, 1)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Agents = listKeys(approver1, agent1) }), "ok")
	f.expect(f.put(approver1, "a", f.newPayment("w", "a", 0, 300)), "pending_approval")
	f.expect(f.decide(phone1, "a", api.DecisionApprove), "forbidden")
	f.reserve("b", 300)
	f.expect(f.decide(phone1, "b", api.DecisionApprove), "approved")
	f.expect(f.put(approver1, "b", f.newPayment("w", "b", 0, 300)), "forbidden")
}

func TestApprovalStopsCountingOnceItsPersonOwnsTheAgentKey(t *testing.T) {
	f := newPasskeyFixture(t, approver1, 1)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Agents = listKeys(approver2, agent1) }), "ok")
	f.expect(f.put(approver2, "a", f.newPayment("w", "a", 0, 300)), "pending_approval")
	f.expect(f.decide(phone2, "a", api.DecisionApprove), "approved")
	f.expect(f.editBusinessAs(admin1, func(p *api.BusinessPolicy) { p.People["second"] = newPerson(&approver2.key, phone2) }), "ok")
	f.expect(f.reserve("a", 300), "pending_approval")
	f.expect(f.decide(phone1, "a", api.DecisionApprove), "approved")
}

func TestForgedPasskeyApprovalsHaveNoEffect(t *testing.T) {
	f := newPasskeyFixture(t, approver1, 1)
	body := api.DecisionRequest{Decision: api.DecisionApprove, Intent: f.reserve("a", 300).Payment.Intent}
	signApproval := func(requestID string) *logformat.Request {
		return f.sign(phone1, "POST", "/wallets/w/payments/"+requestID+"/approvals", body)
	}
	getText := func(r *logformat.Request) []byte { return r.AppendSigningText(nil, f.store.ClusterID) }
	for name, forge := range map[string]func(*logformat.Request){
		"another payment": func(r *logformat.Request) {
			other := signApproval("b")
			withAssertion(r, []byte(other.Assertion)).Timestamp = other.Timestamp
		},
		"another cluster": func(r *logformat.Request) {
			withAssertion(r, phone1.authenticator.SignText(r.AppendSigningText(nil, [32]byte{1})))
		},
		"another passkey": func(r *logformat.Request) { withAssertion(r, phone2.authenticator.SignText(getText(r))) },
		"another origin": func(r *logformat.Request) {
			withAssertion(r, phone1.authenticator.SignText(getText(r), func(a *passkey.Assertion) {
				a.ClientDataJSON = bytes.Replace(a.ClientDataJSON, []byte(".com"), []byte(".com:8443"), 1)
			}))
		},
		"a session": func(r *logformat.Request) {
			withAssertion(r, phone1.authenticator.ProveSession(api.Hash(f.store.ClusterID), "acme", r.Timestamp, f.now+1000).Encode())
		},
		"another request ID": func(r *logformat.Request) { r.Signature[0] ^= 1 },
		"no assertion":       func(r *logformat.Request) { r.Assertion = "" },
	} {
		request := signApproval("a")
		forge(request)
		expectEqual(t, "intake's verdict on "+name, logformat.VerifyRequests(f.store.ClusterID, []*logformat.Request{request, signApproval("a")}), []bool{false, true})
		expectEqual(t, "outcome of "+name, summarize(f.submit(request)), "unauthenticated")
	}
	f.expect(f.getPayment("a"), "pending_approval")
	f.expect(f.submit(signApproval("a")), "approved")
}

func TestPasskeysCannotMoveMoneyOrReplaceKeyFiles(t *testing.T) {
	f := newPasskeyFixture(t, admin1, 1)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.AgentExpiry = map[api.Key]time.Time{agent2.key: time.UnixMilli(f.now)} }), "ok")
	f.expect(f.call(phone1, "PUT", withdrawalPath, testWithdrawal), "forbidden")
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	head := f.GetAuditHead("acme")
	for i, outcome := range []Outcome{
		f.submit(f.signWithdrawal(phone1, testWithdrawal, 1)),
		f.editBusinessAs(phone1, func(p *api.BusinessPolicy) { p.Admins = append(p.Admins, unauthorized.key) }),
		f.editBusinessAs(phone1, func(p *api.BusinessPolicy) { p.Admins = p.Admins[:1] }),
		f.editBusinessAs(phone1, func(p *api.BusinessPolicy) { p.AdminQuorum = 2 }),
		f.editWalletAs(phone1, func(p *api.WalletPolicy) { p.Agents = listKeys(unauthorized, agent2) }),
		f.editWalletAs(phone1, func(p *api.WalletPolicy) { p.AgentExpiry = nil }),
		f.call(phone1, "POST", "/agent-rotations", api.AgentRotation{OldKey: agent1.key, NewKey: &unauthorized.key, Wallets: []string{"w"}}),
		f.call(phone1, "POST", "/wallets", newCreation(newWalletPolicy(), "x")),
		f.call(phone1, "POST", "/wallets/w/close", nil),
	} {
		expectEqual(t, fmt.Sprint("outcome ", i), summarize(outcome), "forbidden")
	}
	expectEqual(t, "head of the history", f.GetAuditHead("acme"), head)
	f.expect(f.call(phone1, "POST", "/agent-rotations", api.AgentRotation{OldKey: agent1.key, Wallets: []string{"w"}}), "ok")
	f.expect(f.call(phone1, "POST", "/freeze", nil), "ok")
}

func TestPasskeysEditABusinessWhoseKeyFilesAreUnused(t *testing.T) {
	f, document := newEmptyFixture(t, 1), newBusinessPolicy()
	document.People = map[string]api.Person{"first": newPerson(nil, phone1)}
	f.expect(f.call(platform, "PUT", "", document), "ok")
	f.expect(f.editBusinessAs(phone1, func(p *api.BusinessPolicy) { p.DailyCap = new(api.Dollar) }), "ok")
}

func TestPasskeyListedAsAKeyFileHasNoRole(t *testing.T) {
	f := newFixture(t)
	for i := 0; ; i++ { // Half of all hashes are points.
		device := newPasskeyActor(passkeytest.NewES256(fmt.Sprint(i)))
		if summarize(f.editBusinessAs(admin1, func(p *api.BusinessPolicy) { p.Admins = append(p.Admins, device.key) })) == "ok" {
			f.expect(f.call(device, "POST", "/freeze", nil), "forbidden")
			return
		}
	}
}

func TestInvalidPeopleAreRejected(t *testing.T) {
	f := newPasskeyFixture(t, admin1, 1)
	editPasskey := func(edit func(*api.Passkey)) func(*api.BusinessPolicy) {
		return func(p *api.BusinessPolicy) { edit(&p.People["second"].Passkeys[0]) }
	}
	for _, test := range []struct {
		message string
		edit    func(*api.BusinessPolicy)
	}{
		{"belong to no other person", func(p *api.BusinessPolicy) { p.People["second"] = newPerson(&admin1.key, phone2) }},
		{"must be in admins", func(p *api.BusinessPolicy) { p.People["second"] = newPerson(&unauthorized.key, phone2) }},
		{"in the policy already", editPasskey(func(k *api.Passkey) { k.PublicKey = phone1.authenticator.PublicKey })},
		{"in the policy already", editPasskey(func(k *api.Passkey) { k.CredentialID = phone1.authenticator.CredentialID })},
		{"in the policy already", func(p *api.BusinessPolicy) { p.Readers = listKeys(phone2) }},
		{"origin", editPasskey(func(k *api.Passkey) { k.Origin += "/" })},
		{"public_key must be", editPasskey(func(k *api.Passkey) { k.PublicKey[40] ^= 1 })},
		{"credential_id has 3 bytes", editPasskey(func(k *api.Passkey) { k.CredentialID = k.CredentialID[:3] })},
		{"no control characters", editPasskey(func(k *api.Passkey) { k.Device = "a\n+b" })},
		{"no control characters", func(p *api.BusinessPolicy) { p.PayeeNames = map[api.Address]string{newPayee(0): "a\u202eb"} }},
		{"1 to 48 characters", func(p *api.BusinessPolicy) { p.People[admin2.key.String()] = api.Person{Key: &admin2.key} }},
		{"differ only in case", func(p *api.BusinessPolicy) { p.People["Second"] = api.Person{Key: &admin2.key} }},
		{"both or neither", func(p *api.BusinessPolicy) { p.People["second"] = newPerson(&admin2.key) }},
		{"admin_quorum is 4", func(p *api.BusinessPolicy) { p.AdminQuorum = 4 }},
	} {
		if detail := f.expect(f.editBusinessAs(admin1, test.edit), "invalid_request").Problem.Detail; !strings.Contains(detail, test.message) {
			t.Errorf("the detail is %q, expected %q in it", detail, test.message)
		}
	}
}

func TestEarlierClientCannotRemovePeopleOrPayeeNames(t *testing.T) {
	f, names := newPasskeyFixture(t, admin1, 1), map[api.Address]string{newPayee(0): "Müller & Söhne"}
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.PayeeNames = names }), "ok")
	expectEqual(t, "directory", must(f.GetDirectory(approver2.key, "acme", f.now)), &api.Directory{
		Roles: []api.Role{api.RoleApprover}, PayeeNames: names,
		People: map[api.Key]string{admin1.key: "first", phone1.key: "first", laptop1.key: "first", phone2.key: "second"},
	})
	expectEqual(t, "an agent's read of it", summarizeError(getError(f.GetDirectory(agent1.key, "acme", f.now))), "forbidden")
	for _, removeKey := range []func(*api.BusinessPolicy){func(p *api.BusinessPolicy) { p.People = nil }, func(p *api.BusinessPolicy) { p.PayeeNames = nil }} {
		f.expect(f.editBusiness(removeKey), "invalid_request")
		f.expect(f.editBusinessAs(admin1, removeKey), "ok")
	}
}

func TestPasskeyCommandsThatAreMalformed(t *testing.T) {
	f := newPasskeyFixture(t, admin1, 1)
	payment := f.sign(phone1, "PUT", "/wallets/w/payments/a", f.newPayment("w", "a", 0, 1))
	f.apply(logformat.AppendRequest(nil, payment))
	f.expect(f.outcomes[payment.Signature], "no outcome")

	f = newEmptyFixture(t, 1)
	f.entryVersion = logformat.EntryVersion3
	for _, request := range []*logformat.Request{
		f.signBody(platform, "PUT", "", fmt.Appendf(nil, `{"version": 1, "admins": ["%s"], "people": null}`, admin1.key)),
		f.signBody(platform, "PUT", "", fmt.Appendf(nil, `{"version": 1, "admins": ["%s"], "payee_names": {}}`, admin1.key)),
		f.sign(admin1, "PUT", "/wallets/w/policy", api.WalletPolicy{Approvals: []api.ApprovalTier{{Approvers: []string{"first"}}}}),
		f.sign(phone1, "POST", "/freeze", nil),
	} {
		f.apply(logformat.AppendRequest(nil, request))
		f.expect(f.outcomes[request.Signature], "no outcome")
	}
}

func TestTierCountsOnlyTheApproversThatItNames(t *testing.T) {
	f := newPasskeyFixture(t, approver1, 1)
	setNames := func(required int, names ...string) Outcome {
		return f.editWalletAs(admin1, func(p *api.WalletPolicy) {
			p.Approvals = []api.ApprovalTier{{Above: 10, Required: 1}, {Above: 100, Required: required, Approvers: names}}
		})
	}
	f.expect(setNames(1, "third"), "invalid_request")
	f.expect(setNames(1, admin2.key.String()), "invalid_request")
	f.expect(setNames(2, "first", approver1.key.String()), "invalid_request")
	f.expect(setNames(1, "first", strings.ToUpper(approver2.key.String())), "ok")
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Approvals = []api.ApprovalTier{{Required: 1}} }), "invalid_request")

	f.reserve("small", 100)
	f.expect(f.decide(phone2, "small", api.DecisionApprove), "approved")
	for i, named := range []actor{laptop1, approver1, approver2} {
		requestID := fmt.Sprint("large", i)
		f.reserve(requestID, 101)
		payment := f.expect(f.decide(phone2, requestID, api.DecisionApprove), "pending_approval").Payment
		listed := must(f.openLister(admin1.key).ListPayments(api.PaymentFilter{Status: api.StatusPendingApproval}, "", 1)).Items[0]
		expectEqual(t, "required and awaited approvers", []int{payment.ApprovalsRequired, len(payment.AwaitedApprovers), len(listed.AwaitedApprovers)}, []int{2, 2, 2})
		f.expect(f.reserve(requestID, 101), "pending_approval")
		f.expect(f.decide(named, requestID, api.DecisionApprove), "approved")
	}
	f.expect(setNames(1, "first"), "ok")
	f.expect(f.reserve("large2", 101), "pending_approval")
	f.expect(f.finish(f.reserve("large0", 101)), "signed")
}

func TestTierWithoutNamesIsNotATierOfEveryApprover(t *testing.T) {
	for _, names := range []string{"[]", "null"} {
		if api.Decode([]byte(`{"above": "1", "required": 1, "approvers": `+names+"}"), new(api.ApprovalTier)) == nil {
			t.Errorf("approvers %s is accepted", names)
		}
	}
}

func TestEditOfAForgedPolicyIsRejected(t *testing.T) {
	f, business, wallet := newFixture(t), newBusinessPolicy(), newWalletPolicy()
	businessHash, walletHash := policy.HashBusiness(&business), policy.HashWallet(&wallet)
	business.Version, wallet.Version = 2, 2
	f.expect(f.call(admin1, "PUT", "?base_hash="+walletHash.String(), business), "version_conflict")
	f.expect(f.call(admin1, "PUT", "/wallets/w/policy?base_hash="+businessHash.String(), wallet), "version_conflict")
	f.expect(f.call(admin1, "PUT", "?base_hash="+businessHash.String(), business), "ok")
	for range 2 {
		f.expect(f.call(admin1, "PUT", "/wallets/w/policy?base_hash="+walletHash.String(), wallet), "ok")
	}
}
