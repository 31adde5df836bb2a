package sim

import (
	"fmt"
	"math"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/testing/history"
)

// business is a client's view of a business. policy is the latest acknowledged one.
type business struct {
	name      string
	id        history.BusinessID
	shard     cluster.Shard
	policy    *api.BusinessPolicy
	isEditing bool
	// restrictions holds the denied payees that are acknowledged and not being lifted, and the zero address for such a suspension.
	restrictions map[api.Address]bool
}

// wallet is a client's view of a wallet. policy is the latest acknowledged one.
type wallet struct {
	name     string
	id       history.WalletID
	business *business
	address  api.Address
	// unconfirmed holds the unconfirmed operators in the answer to the creation.
	unconfirmed []int
	// payees holds those that any version of the policy allows.
	payees    []api.Address
	policy    *api.WalletPolicy
	isEditing bool
}

func (b *business) getPath() string { return "/v1/businesses/" + b.name }

func (w *wallet) getPath() string { return w.business.getPath() + "/wallets/" + w.name }

// submitChange sends an admin's change, and calls acknowledge for the first answer, which must be a success.
func (w *world) submitChange(caller actor, method, target string, body any, acknowledge func(response)) {
	w.submit(w.signRequest(caller, method, target, body), func(answer response) {
		if answer.isFirst && answer.Problem != nil {
			w.fail("%s %s was answered with: %v", method, target, answer.Problem)
		} else if answer.isFirst {
			acknowledge(answer)
		}
	})
}

// createBusiness starts to create a business in the given shard. It joins w.businesses when acknowledged.
func (w *world) createBusiness(id cluster.Shard) {
	c := w.credentials
	created := &business{shard: id, policy: &api.BusinessPolicy{Version: 1, Admins: []api.Key{c.admin.key}, Approvers: []api.Key{c.approver.key}}}
	created.restrictions = map[api.Address]bool{}
	for created.name == "" || c.manifest.LocateShard(created.name) != id {
		created.name = fmt.Sprintf("b%x", w.random.Uint32())
	}
	w.submitChange(c.platform, "PUT", created.getPath(), created.policy, func(response) {
		created.id = w.history.AddBusiness(created.name, created.policy)
		w.businesses = append(w.businesses, created)
	})
}

// createWallets starts to create count wallets with the limits of template, and three payees each.
// They join w.wallets when acknowledged.
func (w *world) createWallets(owner *business, id api.Chain, count int, template api.WalletPolicy) {
	var body api.CreateWalletsRequest
	for range count {
		policy := template
		policy.Version, policy.Agents = 1, []api.Key{w.credentials.agent.key}
		// The simulated payments cost far more in fees than they move, which the default caps refuse.
		policy.DailyFeeCapLamports, policy.DailyFeeCapWei = new(uint64(math.MaxUint64)), new(uint64(math.MaxUint64))
		policy.Payees = []api.Address{w.drawAddress(id), w.drawAddress(id), w.drawAddress(id)}
		body.Wallets = append(body.Wallets, api.NewWallet{ID: fmt.Sprintf("w%x", w.random.Uint64()), Chain: id, Policy: policy})
	}
	w.submitChange(w.credentials.admin, "POST", owner.getPath()+"/wallets", &body, func(answer response) {
		for i := range body.Wallets {
			policy := &body.Wallets[i].Policy
			policy.FreezeID = answer.Wallets[i].Policy.FreezeID // A frozen template has that of another wallet.
			created := &wallet{name: body.Wallets[i].ID, business: owner, address: answer.Wallets[i].Address, payees: policy.Payees, policy: policy}
			created.unconfirmed = answer.Wallets[i].UnconfirmedOperators
			created.id = w.history.AddWallet(owner.id, created.name, created.address, policy)
			w.wallets = append(w.wallets, created)
		}
	})
}

// editWallet sends the next version of a wallet's policy, unless an edit is in progress. If edit only
// sets Frozen, it uses the freeze call, which does not wait for running rounds.
func (w *world) editWallet(edited *wallet, edit func(*api.WalletPolicy)) {
	if edited.isEditing {
		return
	}
	next := *edited.policy
	next.Version++
	next.Payees = slices.Clone(next.Payees)
	edit(&next)
	edited.isEditing = true
	w.history.RecordWalletEdit(edited.id, &next, w.getTime())
	acknowledge := func(answer response) {
		inForce := next
		inForce.FreezeID = answer.WalletPolicy.FreezeID
		edited.policy, edited.isEditing = &inForce, false
		w.history.AcknowledgeWalletEdit(edited.id, next.Version, answer.received)
	}
	if next.Frozen && !edited.policy.Frozen {
		w.submitChange(w.credentials.admin, "POST", edited.getPath()+"/freeze", nil, acknowledge)
	} else {
		w.submitChange(w.credentials.admin, "PUT", edited.getPath()+"/policy", &next, acknowledge)
	}
}

func (w *world) editBusinessCap(edited *business, dailyCap api.Amount) {
	w.editBusinessPolicy(edited, func(policy *api.BusinessPolicy) { policy.DailyCap = &dailyCap })
}

// editBusinessPolicy sends the next version of a business's policy, unless an edit is in progress.
func (w *world) editBusinessPolicy(edited *business, edit func(*api.BusinessPolicy)) {
	if edited.isEditing {
		return
	}
	next := *edited.policy
	next.Version, edited.isEditing = next.Version+1, true
	edit(&next)
	w.history.RecordBusinessEdit(edited.id, &next, w.getTime())
	w.submitChange(w.credentials.admin, "PUT", edited.getPath(), &next, func(answer response) {
		edited.policy, edited.isEditing = &next, false
		w.history.AcknowledgeBusinessEdit(edited.id, next.Version, answer.received)
	})
}

// readFinalWallet records a wallet's policy and budget in the history. No other call may be open.
func (w *world) readFinalWallet(read *wallet) {
	w.read(read.business.shard, func(state *ledger.Ledger, now int64) (ledger.Outcome, error) {
		found, err := state.GetWallet(w.credentials.admin.key, read.business.name, read.name, now)
		if err != nil {
			return ledger.Outcome{}, err
		}
		return ledger.Outcome{Wallets: []api.Wallet{*found}}, nil
	}, func(answer response) {
		if answer.Problem != nil {
			w.fail("reading wallet %s was answered with: %v", read.name, answer.Problem)
		}
		w.history.RecordFinalWallet(read.id, &answer.Wallets[0])
	})
}
