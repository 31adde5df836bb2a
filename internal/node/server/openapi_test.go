package server_test

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/node/server"
)

func TestSpecificationListsServedRoutes(t *testing.T) {
	specification, _ := loadSpecification()
	var documented []string
	for path, item := range specification.Paths.Map() {
		for method := range item.Operations() {
			documented = append(documented, method+" "+path)
		}
	}
	slices.Sort(documented)
	if served := slices.Sorted(slices.Values(server.ListRoutes())); !slices.Equal(documented, served) {
		t.Errorf("openapi.yaml has %q, and the server has %q", documented, served)
	}
}

func TestSpecificationListsFieldsOfTypes(t *testing.T) {
	specification, _ := loadSpecification()
	for _, value := range []any{
		api.Problem{}, api.Cluster{}, api.Node{}, api.BusinessPolicy{}, api.WalletPolicy{}, api.ApprovalTier{}, api.PolicyVersion{},
		api.Change{}, api.Event{}, api.CapWarning{}, api.NewWallet{}, api.CreateWalletsRequest{}, api.CreateWalletsResponse{}, api.Wallet{}, api.Budget{}, api.FeeBudget{},
		api.UnlistedPayees{}, api.AgentLimits{}, api.UnlistedBudget{}, api.AgentBudget{},
		api.AddressProof{}, api.OperatorSignature{}, api.Intent{}, api.PaymentRequest{}, api.CheckRequest{}, api.CheckResult{}, api.BusinessFreeze{},
		api.DecisionRequest{}, api.Payment{}, api.Reason{}, api.NodeStatus{}, api.PeerStatus{}, api.ReplicaStatus{}, api.Alarm{},
		api.Person{}, api.Passkey{}, api.Directory{},
		api.Suspension{}, api.SuspensionRequest{}, api.DeniedPayees{}, api.DeniedPayeesChange{}, api.Usage{},
		api.AuditHead{}, api.AuditPage{}, api.BusinessSummary{}, api.AgentRotation{}, api.Withdrawal{}, api.WithdrawalTransaction{}, api.TransactionLimits{},
		api.Reconciliation{}, api.ReconciliationResult{}, api.LostPayment{}, api.Offset{}, api.EpochProposal{}, api.EpochProposalResult{}, api.EndangeredWallets{},
		api.Totals{}, api.PaymentSum{},
	} {
		var names, required []string
		for field := range reflect.TypeOf(value).Fields() {
			name, _, isOmitted := strings.Cut(field.Tag.Get("json"), ",")
			if name == "-" {
				continue
			}
			if names = append(names, name); !isOmitted && field.Tag.Get("decode") != "optional" {
				required = append(required, name)
			}
		}
		slices.Sort(names)
		schema := specification.Components.Schemas[reflect.TypeOf(value).Name()].Value
		if documented := slices.Sorted(maps.Keys(schema.Properties)); !slices.Equal(documented, names) || !slices.Equal(schema.Required, required) {
			t.Errorf("%T has %q and requires %q, but its schema has %q and requires %q", value, names, required, documented, schema.Required)
		}
	}
}

// TestEveryRoute runs each operation on the leader and through a follower.
func TestEveryRoute(t *testing.T) {
	for entryIndex, name := range []string{"leader", "follower"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, entryIndex)
			f.exercisePayments()
			f.exercisePlatform()
			f.exerciseAdministration()
			f.exerciseAudit()
			f.exercisePeople()
			f.exerciseWithdrawal()
			f.exerciseEpochs()
			f.openStream(f.newHTTP2Transport(), f.entry.URL)
			f.expect(200, nil, "GET", "/healthz", nil)
			f.expect(200, nil, "GET", "/readyz", nil)
			f.expect(200, nil, "GET", "/v1/status", nil, f.entry.ID.String())
			f.expect(200, nil, "GET", "/v1/cluster", nil, f.ID.String(), `"leaders":[0]`, f.Nodes[4].URL, fmt.Sprintf(`"operator":%d,"threshold":3`, entryIndex+1))
			for _, route := range server.ListRoutes() {
				if _, found := f.successfulRoutes.Load(route); !found {
					t.Errorf("%s never returned 200", route)
				}
			}
		})
	}
}

func (f *fixture) exercisePayments() {
	first := f.pay(200, "order-1", api.Dollar, `"status":"signed"`)
	if !ed25519.Verify(f.address.Bytes[:], f.newPayment("order-1", api.Dollar).Transaction, decode[api.Payment](first).Signature) {
		f.t.Errorf("the signature in %s does not verify", first.body)
	}
	expectedLeader := f.Nodes[0].URL
	if f.entry == f.Nodes[0] {
		expectedLeader = ""
	}
	if actual := first.header.Get(api.HeaderLeader); actual != expectedLeader {
		f.t.Errorf("%s = %q, expected %q", api.HeaderLeader, actual, expectedLeader)
	}
	f.expect(200, agent, "PUT", walletPath+"/payments/order%2D1", " "+string(must(api.Encode(f.newPayment("order-1", api.Dollar)))), first.body)
	f.pay(409, "order-1", 2*api.Dollar, "request_id_conflict")
	f.pay(422, "order-2", 501*api.Dollar, "per_payment_limit_exceeded")
	f.expect(200, agent, "GET", walletPath+"/payments/order-1?wait=30s", nil, `"transaction"`)
	f.expect(404, agent, "GET", walletPath+"/payments/absent", nil)

	f.pay(202, "order-3", 200*api.Dollar, "pending_approval")
	f.expect(200, approver, "GET", businessPath+"/payments?status=pending_approval&wallet=travel&since=2020-01-01T00:00:00Z", nil, "order-3")
	decision := api.DecisionRequest{Decision: api.DecisionApprove, Intent: newIntent(200 * api.Dollar)}
	f.expect(200, approver, "POST", walletPath+"/payments/order-3/approvals", decision, `"status":"approved"`)
	f.expect(200, agent, "DELETE", walletPath+"/payments/order-3", nil, "canceled")
	f.expect(200, agent, "GET", walletPath+"/payments?limit=1&payee="+payee.String(), nil, "order-3", "next_cursor")
	f.expect(200, agent, "POST", walletPath+"/check", api.CheckRequest{Intent: newIntent(501 * api.Dollar)}, `"allowed":false`)
	f.expect(200, agent, "GET", walletPath, nil, `"signed":"1.000000"`)
	f.expect(200, admin, "GET", businessPath+"/budget", nil, `"signed":"1.000000"`)
}

func (f *fixture) exerciseAdministration() {
	f.expect(200, admin, "PUT", walletPath+"/policy", newWalletPolicy(2), `"version":2`)
	f.expect(409, admin, "PUT", walletPath+"/policy", newWalletPolicy(9), "version_conflict")
	f.expect(200, secondAdmin, "PUT", businessPath, newBusinessPolicy(1)) // This proves the key.
	policy := newBusinessPolicy(2)
	policy.AdminQuorum = 2
	f.expect(200, admin, "PUT", businessPath, policy)
	f.expect(202, admin, "PUT", walletPath+"/policy", newWalletPolicy(3), `"required":2`)
	f.expect(200, admin, "GET", businessPath+"/changes", nil, `"kind":"wallet_policy"`)
	competing := newWalletPolicy(3)
	competing.DailyCap++
	discardedPath := businessPath + "/discarded-change?id=" + decode[api.Change](f.expect(202, admin, "PUT", walletPath+"/policy", competing)).ID.String()
	f.expect(404, admin, "GET", discardedPath, nil)
	f.expect(200, secondAdmin, "PUT", walletPath+"/policy", newWalletPolicy(3))
	f.expect(200, admin, "GET", businessPath+"/discarded-changes", nil, `"reason":"superseded"`)
	f.expect(200, admin, "GET", businessPath+"/repeated-freezes", nil, `"items":[`)
	f.expect(200, admin, "GET", discardedPath, nil, `"reason":"superseded","version":3`)
	f.expect(200, admin, "POST", walletPath+"/freeze", nil, `"frozen":true`)
	f.expect(200, admin, "POST", businessPath+"/freeze", nil, `"frozen":true`)
	decode[api.BusinessFreeze](f.expect(200, f.PlatformKey, "POST", businessPath+"/freeze", nil, `"frozen":true`)) // It rejects any other key.
	f.expect(200, admin, "GET", businessPath, nil, `"version":3`)
	f.expect(200, admin, "GET", businessPath+"/unreconciled", nil, `"items":[]`)
	list := api.Reconciliation{PolicyVersion: 3, Payments: []api.LostPayment{{Wallet: "travel", RequestID: "lost", Payee: payee, TransactionID: make([]byte, 64), Offsets: []api.Offset{{Counter: api.CounterWallet}}}}}
	f.expect(202, admin, "POST", businessPath+"/reconciliations", list, `"kind":"reconciliation"`)
	f.expect(200, secondAdmin, "POST", businessPath+"/reconciliations", list)
	f.expect(200, admin, "GET", businessPath+"/payments?status=failed", nil, `"lost_transaction_ids"`)
	f.expect(200, admin, "GET", businessPath+"/wallets?prefix=tra", nil, f.address.String())
	f.expect(200, admin, "GET", businessPath+"/history?wallet=travel", nil, `"version":4`)
	f.expect(200, admin, "GET", businessPath+"/history?kind=create_wallets&limit=1", nil, `"kind":"create_wallets"`)
	f.expect(200, admin, "GET", businessPath+"/events?after=1&wait=30s", nil, `"sequence":2`, "order-2")
}

func (f *fixture) exercisePlatform() {
	const listPath = "/v1/shards/0/denied-payees"
	f.expect(403, admin, "PUT", listPath, api.DeniedPayeesChange{Add: slices.Repeat([]api.Address{payee}, 1000)}, "is not a platform key")
	list := decode[api.DeniedPayees](f.expect(200, f.PlatformKey, "PUT", listPath, api.DeniedPayeesChange{Add: []api.Address{payee}}, `"count":1`))
	f.pay(422, "denied", api.Dollar, "payee_denied")
	f.expect(200, f.PlatformKey, "GET", listPath+"?include=payees", nil, payee.String())
	f.expect(403, admin, "GET", listPath, nil)
	f.expect(400, f.PlatformKey, "GET", "/v1/shards/1/denied-payees", nil, "from 0 to 0")
	f.expect(409, f.PlatformKey, "PUT", listPath, api.DeniedPayeesChange{Remove: []api.Address{payee}})
	f.expect(200, f.PlatformKey, "PUT", listPath, api.DeniedPayeesChange{Previous: list.Revision, Remove: []api.Address{payee}}, `"count":0`)

	suspension := decode[api.Suspension](f.expect(200, f.PlatformKey, "POST", businessPath+"/suspend", api.SuspensionRequest{Reason: "unpaid"}))
	f.pay(422, "suspended", api.Dollar, "business_suspended")
	f.expect(200, admin, "GET", businessPath+"/suspension", nil, `"reason":"unpaid"`)
	f.expect(200, agent, "GET", walletPath, nil, `"business_suspended":true`)
	f.expect(200, f.PlatformKey, "GET", "/v1/businesses", nil, `"suspended":true`)
	f.expect(200, f.PlatformKey, "POST", businessPath+"/resume", api.SuspensionRequest{Previous: suspension.Revision}, `"suspended":false`)
	f.expect(200, admin, "GET", businessPath+"/history?kind=suspension", nil, `"reason":"unpaid"`)

	f.expect(200, f.PlatformKey, "GET", "/v1/shards/0/usage?since=2020-01-01", nil, `"signed":1`)
	f.expect(403, admin, "GET", "/v1/shards/0/usage", nil)

	f.expect(200, admin, "GET", businessPath+"/totals?limit=5000&by=payee&daily=true&since=2020-01-01&key="+payee.String(), nil, `"purchases":{"count":1,`)
	f.expect(400, admin, "GET", businessPath+"/totals?by=day", nil, "expected wallet")
	f.expect(400, admin, "GET", businessPath+"/totals?limit=5001", nil, "from 1 to 5000")
	f.expect(403, agent, "GET", businessPath+"/totals", nil)
}

func (f *fixture) exerciseEpochs() {
	first := f.GetFirstEpoch()
	f.expect(200, nil, "POST", api.EpochsPath, api.EpochProposal{Proposal: first.DraftSuccessor("rrrcn").MakeCandidate().Encode()})
	f.expect(409, nil, "POST", api.EpochsPath, api.EpochProposal{Proposal: first.DraftSuccessor("rrrnn").MakeCandidate().Encode()}, "2 slots are replaced")
	f.expect(400, nil, "POST", api.EpochsPath, api.EpochProposal{Proposal: []byte{1}}, "invalid proposal")
	own, other := first.Identities[f.entry.ID.Operator()-1], first.Identities[4]
	f.expect(200, own, "GET", api.EndangeredWalletsPath+"?shard=0&departing=5", nil, `"count":0`)
	f.expect(400, own, "GET", api.EndangeredWalletsPath+"?shard=1&departing=5", nil)
	f.expect(403, other, "GET", api.EndangeredWalletsPath+"?shard=0&departing=5", nil)
}

func (f *fixture) exerciseAudit() {
	const recordsPath, attestationPath = businessPath + "/audit/records", businessPath + "/audit/attestation?count=%d&hash=%s"
	head := decode[api.AuditPage](f.expect(200, admin, "GET", recordsPath+"?after=1&limit=2", nil)).Head
	f.pay(422, "after-head", api.Dollar, "business_frozen")
	f.expect(200, admin, "GET", fmt.Sprintf(attestationPath, head.Count, head.Hash), nil, fmt.Sprintf(`"operator":%d`, f.entry.ID.Operator()))
	f.expect(409, admin, "GET", fmt.Sprintf(attestationPath, head.Count-1, head.Hash), nil, "is not this replica's")
	f.expect(503, admin, "GET", fmt.Sprintf(attestationPath, head.Count+9, head.Hash), nil)
	f.expect(400, admin, "GET", fmt.Sprintf(attestationPath, 0, head.Hash), nil, "count and hash are required")
	f.expect(403, approver, "GET", fmt.Sprintf(attestationPath, head.Count, head.Hash), nil)
	f.expect(403, approver, "GET", recordsPath, nil)

	const changesPath = businessPath + "/audit/changes"
	change := decode[api.AuditChanges](f.expect(200, admin, "GET", changesPath+"?from=1&limit=1", nil)).Changes[0]
	excerptPath := fmt.Sprintf(attestationPath, 1, api.AuditExcerpt{Through: 1, HasOnlyChanges: true}.ComputeHead(api.Hash{}, []api.Hash{change.ComputeHash()}).Hash)
	f.expect(200, admin, "GET", excerptPath+"&excerpt=changes&after=0&from=1", nil)
	f.expect(409, admin, "GET", excerptPath+"&excerpt=all", nil, "is not that of this replica's events")
	f.expect(400, admin, "GET", excerptPath+"&excerpt=all&after=1", nil, "after must be less than count")
	f.expect(400, admin, "GET", fmt.Sprint(changesPath, "?from=", head.Count+1), nil, "expected the position of a change")
	f.expect(403, approver, "GET", changesPath, nil)
}

func (f *fixture) exerciseWithdrawal() {
	sendByQuorum := func(method, path string, body any) {
		f.expect(202, admin, method, path, body)
		if answer := f.expect(200, secondAdmin, method, path, body); answer.header.Get(api.HeaderReceipt) == "" {
			f.t.Errorf("%s %s has no receipt", method, path)
		}
	}
	sendByQuorum("POST", businessPath+"/agent-rotations", api.AgentRotation{OldKey: newWalletPolicy(1).Agents[0], Wallets: []string{"travel"}})
	sendByQuorum("POST", walletPath+"/close", nil)
	sendByQuorum("POST", businessPath+"/wallet-batches", api.WalletBatch{FreezeCount: 2, Withdrawals: []api.BatchWithdrawal{
		{Wallet: "travel", RequestID: "batch", Withdrawal: api.Withdrawal{Asset: api.AssetUSDC, Payee: payee, Units: api.NewUnits(1)}},
	}})
	for requestID, status := range map[string]int{"exact": 200, "mismatch": 422} {
		path := walletPath + "/withdrawals/" + requestID
		sendByQuorum("PUT", path+"?freeze_count=2", api.Withdrawal{Asset: api.AssetUSDC, Payee: payee, Units: api.NewUnits(uint64(status))})
		body := api.WithdrawalTransaction{Transaction: f.newPayment(requestID, 200).Transaction}
		f.expect(403, f.PlatformKey, "POST", path+"/check", body)
		f.expect(200, admin, "POST", path+"/check", body, map[int]string{200: `"allowed":true`, 422: "transaction_mismatch"}[status])
		f.expect(status, admin, "PUT", path+"/transaction", body, `"withdrawal"`)
	}
	f.expect(200, admin, "GET", businessPath+"/events?include=pending_changes", nil, `"pending_change"`, `"cause"`)
	if answer := f.expect(200, admin, "GET", businessPath+"/events", nil); strings.Contains(answer.body, "pending_change") {
		f.t.Errorf("events without include are %s", answer.body)
	}
	f.expect(200, f.PlatformKey, "GET", "/v1/businesses", nil, `"frozen":true`)
	f.expect(400, f.PlatformKey, "GET", "/v1/businesses?cursor=1:", nil, "is not a next_cursor")
	f.expect(403, admin, "GET", "/v1/businesses", nil)
}
