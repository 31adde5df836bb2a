package server_test

import (
	"context"
	"encoding/base64"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/passkey/passkeytest"
)

func TestPasskeyProofsOverHTTP(t *testing.T) {
	f, ctx, phone := newFixture(t, 1), t.Context(), passkeytest.NewES256("phone")
	adminClient := must(client.Connect(ctx, client.Config{URLs: []string{f.entry.URL}, ClusterID: f.ID, RootCAs: f.RootCAs, Key: client.PrivateKey(admin)}))
	defer adminClient.Close()
	wallet := must(adminClient.WithKey(client.PrivateKey(agent)).OpenWallet(ctx, "acme", "travel"))
	intent := api.Intent{Asset: api.AssetUSDC, Payee: payee, Amount: 200 * api.Dollar}
	builder := client.SolanaTransfer{GetBlockhash: func(context.Context) ([32]byte, error) { return [32]byte{1}, nil }}
	expectProblem := func(code api.ProblemCode, detail string) func(any, error) {
		return func(_ any, err error) {
			t.Helper()
			if problem, _ := errors.AsType[*api.Problem](err); problem == nil || problem.Code != code || !strings.Contains(problem.Detail, detail) {
				t.Errorf("the error is %v, expected %s with %q", err, code, detail)
			}
		}
	}
	expectProblem(api.ProblemNotFound, "has not enrolled")(adminClient.WithKey(client.PrivateKey(unauthorized)).FindPasskey(ctx, "acme", phone.CredentialID))
	policy := must(adminClient.GetBusiness(ctx, "acme"))
	policy.Version, policy.People = 2, map[string]api.Person{"owner": {Roles: []api.Role{api.RoleAdmin, api.RoleApprover}, Passkeys: []api.Passkey{phone.Passkey}}}
	must(adminClient.PutBusiness(ctx, "acme", *policy))

	now := time.Now().UnixMilli()
	caller := client.PasskeyCaller{
		Key: must(adminClient.WithKey(client.PrivateKey(unauthorized)).FindPasskey(ctx, "acme", phone.CredentialID)).ComputeKey(), ReadTimestamp: now, CommandTimestamp: now,
		SessionProof: phone.ProveSession(f.ID, "acme", now, now+time.Hour.Milliseconds()).Encode(),
		GetAssertion: func(text []byte) ([]byte, error) { return phone.SignText(text), nil },
	}
	sessionOnly, expired := caller, caller
	sessionOnly.GetAssertion = func([]byte) ([]byte, error) { return caller.SessionProof, nil }
	expired.SessionProof = phone.ProveSession(f.ID, "acme", now, now-time.Minute.Milliseconds()).Encode()
	owner := adminClient.WithPasskey(caller)

	must(wallet.StartPayment(ctx, "a", intent, builder))
	expectProblem(api.ProblemUnauthenticated, "the session expires")(adminClient.WithPasskey(expired).GetDirectory(ctx, "acme"))
	expectProblem(api.ProblemUnauthenticated, "challenge")(owner.GetDirectory(ctx, "other"))
	expectProblem(api.ProblemUnauthenticated, "malformed")(adminClient.WithPasskey(sessionOnly).DecidePayment(ctx, "acme", "travel", "a", api.DecisionApprove, intent))
	expectProblem(api.ProblemForbidden, "cannot submit a payment")(must(owner.OpenWallet(ctx, "acme", "travel")).StartPayment(ctx, "b", intent, builder))
	if payment := must(owner.DecidePayment(ctx, "acme", "travel", "a", api.DecisionApprove, intent)); payment.Status != api.StatusApproved {
		t.Fatalf("the status is %s, expected approved", payment.Status)
	}
	must(wallet.Pay(ctx, "a", intent, builder))

	large := newWalletPolicy(2)
	for i := range api.MaxPayees - 1 {
		large.Payees = append(large.Payees, api.Address{Chain: api.ChainSolana, Bytes: [32]byte{9, byte(i), byte(i >> 8)}})
	}
	must(owner.PutWalletPolicy(ctx, "acme", "travel", large))

	caller.CommandTimestamp = now - time.Hour.Milliseconds()
	expectProblem(api.ProblemUnauthenticated, api.HeaderTimestamp)(adminClient.WithPasskey(caller).FreezeBusiness(ctx, "acme"))
	if renewed := must(adminClient.WithPasskey(caller).WithFreezeCallKey(client.GenerateKey()).FreezeBusiness(ctx, "acme")); !renewed.Frozen {
		t.Error("the renewal of an expired assertion froze nothing")
	}
}

func (f *fixture) exercisePeople() {
	const path = "/v1/businesses/with-people"
	policy, phone := newBusinessPolicy(1), passkeytest.NewES256("phone")
	policy.People = map[string]api.Person{"owner": {Roles: []api.Role{api.RoleAdmin}, Key: &policy.Admins[0], Passkeys: []api.Passkey{phone.Passkey}}}
	policy.PayeeNames = map[api.Address]string{payee: "Supplier"}
	f.expect(200, f.PlatformKey, "PUT", path, policy)
	f.expect(200, approver, "GET", path+"/directory", nil, `"roles":["approver"]`, "owner", "Supplier")
	f.expect(200, approver, "GET", path+"/people-history", nil, `"version":1`, "owner")
	f.expect(403, unauthorized, "GET", path+"/people-history", nil)
	f.expect(200, unauthorized, "GET", path+"/passkey?credential_id="+base64.RawURLEncoding.EncodeToString(phone.CredentialID), nil, passkeytest.Origin)
}
