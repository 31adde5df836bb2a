package main

import (
	"encoding/json"
	"fmt"
	"net/http"
)

// maxRestrictionAttempts bounds the retries of a denial after other tasks' changes of the same shard's list.
const maxRestrictionAttempts = 50

// A restrictionRequest is the body of a suspension, a resumption or a change of the denied payees.
type restrictionRequest struct {
	Previous string   `json:"previous,omitempty"`
	Add      []string `json:"add,omitempty"`
	Remove   []string `json:"remove,omitempty"`
}

// raceWithRestriction creates a business with a payee of its own. It then suspends that business or denies that payee, and
// lifts this, twice. Payments race with each change, and follow its acknowledgement and a replay of the previous change.
func (t *task) raceWithRestriction() {
	t.wallet = newWalletState("only", t.wallet.chain, &t.Plan)
	payee, isSuspension := derivePayee(t.wallet.chain, t.random.Int()), t.random.IntN(2) == 0
	t.wallet.policy.Payees = []string{payee}
	business := t.newOwnBusiness(t.wallet)
	if t.createBusiness(business) != nil {
		return // The record has the failed call.
	}
	payAs := func(payer task, step, index int) {
		payer.id = fmt.Sprintf("%s-%d-%d", t.id, step, index)
		payer.payIntent(intent{"USDC", payee, cent})
	}
	var changes []call
	for step := 0; step < 4 && len(changes) == step; step++ {
		t.scheduled = t.getTime()
		t.runConcurrently(4, func(child *task, index int) {
			if index == 0 {
				signed, acknowledged := child.sendRestriction(isSuspension, payee, step%2 == 0)
				if !acknowledged {
					return
				}
				if changes = append(changes, signed); step > 0 {
					child.sendScheduled(changes[step-1])
				}
			}
			payAs(*child, step, index)
		})
	}
}

func (t *task) sendRestriction(isSuspension bool, payee string, isInForce bool) (signed call, acknowledged bool) {
	read, change, body := t.wallet.business.newCall(getSuspension), t.wallet.business.newCall(resumeBusiness), restrictionRequest{}
	switch {
	case isSuspension && isInForce:
		change.Kind = suspendBusiness
	case isInForce:
		read.Kind, change.Kind, body.Add = getDeniedPayees, putDeniedPayees, []string{payee}
	case !isSuspension:
		read.Kind, change.Kind, body.Remove = getDeniedPayees, putDeniedPayees, []string{payee}
	}
	shard := t.Manifest.getShard(read.Business)
	read.Shard, change.Shard = shard, shard
	for range maxRestrictionAttempts {
		var current struct {
			Revision string `json:"revision"`
		}
		_ = json.Unmarshal(t.sendCall(t.platformKey, read).Body, &current) // After a failed read, the change gets 409.
		body.Previous = current.Revision
		change.Body = encodeJSON(body)
		signed = t.signCall(t.platformKey, change)
		if status := t.sendScheduled(signed).Status; status != http.StatusConflict {
			return signed, status == http.StatusOK
		}
	}
	return signed, false
}
