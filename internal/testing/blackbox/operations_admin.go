package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"time"
)

// replayDelay is the time after which an admin change is sent again with its first timestamp and signature.
const replayDelay = time.Second

// newOwnBusiness returns a business with one admin, which no other task uses.
func (t *task) newOwnBusiness(wallets ...*walletState) *businessState {
	return newBusinessState(fmt.Sprintf("check-%d-%s", t.Seed, t.id), 1, wallets)
}

func (t *task) createBusiness(b *businessState) error {
	request := b.newCall(putPolicy)
	request.Body, request.Version = encodeJSON(b.policy), 1
	if answer := t.sendCall(t.platformKey, request); answer.Status != http.StatusOK {
		return fmt.Errorf("create business %s: status %d: %s", b.businessID, answer.Status, answer.Body)
	}
	var requested, created walletList
	for _, w := range b.wallets {
		requested.Wallets = append(requested.Wallets, wallet{ID: w.walletID, Chain: w.chain, Policy: w.policy})
	}
	request.Kind, request.Body = createWallets, encodeJSON(requested)
	_, answer := t.sendAsAllAdmins(b, request)
	if json.Unmarshal(answer.Body, &created) != nil || answer.Status != http.StatusOK || len(created.Wallets) != len(b.wallets) {
		return fmt.Errorf("create the wallets of business %s: status %d: %.200s", b.businessID, answer.Status, answer.Body)
	}
	for index, w := range b.wallets {
		w.address = created.Wallets[index].Address
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.businesses = append(t.businesses, b)
	return nil
}

// sendAsAllAdmins returns the last admin's signed call and its answer.
func (t *task) sendAsAllAdmins(b *businessState, request call) (signed call, answer *attempt) {
	for _, admin := range b.admins {
		signed = t.signCall(admin, request)
		answer = t.sendScheduled(signed)
	}
	return signed, answer
}

// changeAndReplay runs change unless the policy is being changed, and later replays the call that change returns.
// A change without an acknowledgement keeps the lock for good, because the current version is then unknown.
func (t *task) changeAndReplay(target *policyState, change func() (signed call, acknowledged bool)) {
	if !target.editing.TryLock() {
		return
	}
	if signed, acknowledged := change(); acknowledged {
		target.editing.Unlock()
		t.delayNextCall(replayDelay)
		t.sendScheduled(signed)
	}
}

// policyWithFreezeID is the answer to a freeze, and the body of an edit.
type policyWithFreezeID struct {
	policy
	FreezeID string `json:"freeze_id,omitempty"`
}

// putNextVersion sends target.policy as the next version. freezeID is empty unless that lifts a freeze. The caller holds target.editing.
func (t *task) putNextVersion(target *policyState, freezeID string) (signed call, acknowledged bool) {
	target.policy.Version++
	request := target.newCall(putPolicy)
	request.Body, request.Version = encodeJSON(policyWithFreezeID{target.policy, freezeID}), target.policy.Version
	signed, answer := t.sendAsAllAdmins(t.wallet.business, request)
	return signed, answer.Status == http.StatusOK
}

// editWallet restores the wallet's first policy, and most often restricts it in a way that changes verdicts.
func (t *task) editWallet() {
	w := t.wallet
	t.changeAndReplay(&w.policyState, func() (call, bool) {
		w.policy.Payees, w.policy.PerPaymentLimit, w.policy.DailyCap = w.payees, perPaymentLimit, t.Plan.DailyCap
		switch t.random.IntN(4) {
		case 0:
			w.policy.Payees = w.payees[1:]
		case 1:
			w.policy.PerPaymentLimit = dollar
		case 2:
			w.policy.DailyCap /= 2
		}
		return t.putNextVersion(&w.policyState, "")
	})
}

func (t *task) freezeAndLift(target *policyState) {
	t.changeAndReplay(target, func() (call, bool) {
		target.policy.Version++
		freeze := t.signCall(t.wallet.business.admins[0], target.newCall(freezePolicy))
		freeze.Version = target.policy.Version
		var frozen policyWithFreezeID
		if answer := t.sendScheduled(freeze); answer.Status != http.StatusOK || json.Unmarshal(answer.Body, &frozen) != nil {
			return freeze, false
		}
		t.delayNextCall(100 * time.Millisecond)
		_, lifted := t.putNextVersion(target, frozen.FreezeID)
		return freeze, lifted
	})
}
