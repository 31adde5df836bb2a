// Package history records what clients sent to a cluster and what they received, and checks that
// record against the promises P1 to P5.
//
// The checker has its own model of the policy, and takes its signature checks from package mockchain.
// It is sound: it reports a violation only if no interleaving of the recorded calls explains the
// answers. It does no I/O and reads no clock, so a simulation can use it too.
//
// Two clocks appear. Client time orders calls, and must be monotonic and shared by all callers. Log
// time is what the cluster reports as a payment's created_at and decided_at. The checker first
// verifies that log time agrees with the order of calls, and then uses it as the witness of the order
// in which the cluster took them. That makes the cap checks exact to one millisecond of traffic.
package history

import (
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
)

// Time is Unix time in nanoseconds.
type Time int64

// never is later than any recorded time, and leaves room for adding a duration.
const never Time = 1 << 62

func (t Time) String() string { return t.toUTC().Format("2006-01-02T15:04:05.000000Z") }

func (t Time) toUTC() time.Time { return time.Unix(0, int64(t)).UTC() }

// Add returns t+duration.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns t-other.
func (t Time) Sub(other Time) time.Duration { return time.Duration(t - other) }

// BusinessID counts businesses from 0, in the order in which they were added.
type BusinessID uint32

// WalletID counts wallets from 0, in the order in which they were added.
type WalletID uint32

// History is the record of one run. Add all businesses and wallets first, from one goroutine. After
// that, all methods are safe for concurrent use, except that Check must run alone.
type History struct {
	businesses []business
	wallets    []wallet
	payments   paymentTable
	payees     internTable[api.Address]
	agents     internTable[api.Key]
	reasons    internTable[api.ReasonCode]
	violations violationList

	mutex        sync.Mutex // guards the fields below, and the policies and budgets of businesses and wallets
	decisions    map[PaymentID][]decision
	problems     []problem
	suspectWaits []wait
	outages      []interval

	restrictions     map[Restriction]policyLog[bool]
	restrictionOrder []Restriction
}

type business struct {
	name     string
	wallets  []WalletID
	policies policyLog[api.BusinessPolicy]
	budget   *api.Budget
}

type wallet struct {
	name     string
	business BusinessID
	address  api.Address
	policies policyLog[api.WalletPolicy]
	budget   *api.Budget
}

// New returns an empty history.
func New() *History {
	h := &History{decisions: map[PaymentID][]decision{}, restrictions: map[Restriction]policyLog[bool]{}}
	h.reasons.intern("") // Index 0 means no reason.
	return h
}

// AddBusiness records a business whose creation, with version 1 of its policy, was acknowledged.
// The history retains every policy that it is given; callers must not modify one afterwards.
func (h *History) AddBusiness(name string, policy *api.BusinessPolicy) BusinessID {
	h.businesses = append(h.businesses, business{name: name, policies: newPolicyLog(policy)})
	return BusinessID(len(h.businesses) - 1)
}

// AddWallet records a wallet whose creation, with version 1 of its policy, was acknowledged.
func (h *History) AddWallet(owner BusinessID, name string, address api.Address, policy *api.WalletPolicy) WalletID {
	h.wallets = append(h.wallets, wallet{name: name, business: owner, address: address, policies: newPolicyLog(policy)})
	id := WalletID(len(h.wallets) - 1)
	h.businesses[owner].wallets = append(h.businesses[owner].wallets, id)
	return id
}

// RecordBusinessEdit records a policy just before it is first sent. Versions must be consecutive, and
// each version must have only one content. A freeze is recorded as the policy that it produces.
func (h *History) RecordBusinessEdit(id BusinessID, policy *api.BusinessPolicy, sent Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.businesses[id].policies.append(policy.Version, policy, sent)
}

// RecordWalletEdit is like RecordBusinessEdit, for a wallet.
func (h *History) RecordWalletEdit(id WalletID, policy *api.WalletPolicy, sent Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.wallets[id].policies.append(policy.Version, policy, sent)
}

// AcknowledgeBusinessEdit records a 200 response for a version, which implies all earlier versions.
func (h *History) AcknowledgeBusinessEdit(id BusinessID, version uint64, received Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.businesses[id].policies.acknowledge(version, received)
}

// AcknowledgeWalletEdit is like AcknowledgeBusinessEdit, for a wallet.
func (h *History) AcknowledgeWalletEdit(id WalletID, version uint64, received Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.wallets[id].policies.acknowledge(version, received)
}

// RecordFinalWallet records a wallet that was read after all other calls had ended.
func (h *History) RecordFinalWallet(id WalletID, read *api.Wallet) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	w := &h.wallets[id]
	budget := read.Budget
	w.budget = &budget
	if read.Address != w.address {
		h.violations.add(P3, "%s has address %s, but was created with %s", h.describeWallet(id), read.Address, w.address)
	}
	if first, last := w.policies.findVersions(never, never); read.Policy.Version < uint64(first) || read.Policy.Version > uint64(last) {
		h.violations.add(P4, "%s ends with policy version %d, but version %d was acknowledged and %d was the last one sent",
			h.describeWallet(id), read.Policy.Version, first, last)
	}
}

// RecordFinalBusinessBudget records a business's budget that was read after all other calls had ended.
func (h *History) RecordFinalBusinessBudget(id BusinessID, budget api.Budget) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.businesses[id].budget = &budget
}

func (h *History) describeWallet(id WalletID) string {
	w := &h.wallets[id]
	return "wallet " + h.businesses[w.business].name + "/" + w.name
}
