package main

// This file has the operations that give and remove roles. Each creates its own business.

import (
	"crypto/ed25519"
	"fmt"
	"net/http"
)

// rotationOrder has the index of the agent's key in each version of the wallet's policy. It returns to earlier keys.
var rotationOrder = []int{0, 1, 2, 0, 1}

// raceWithRotations rotates the key of an agent with a cap of one dollar. Payments of the old and the new key race with each
// rotation, and follow its acknowledgement and a replay of the first rotation. Together they exceed the cap.
func (t *task) raceWithRotations() {
	keys, publicKeys := generateKeys(3)
	t.wallet = newWalletState("only", t.wallet.chain, &t.Plan)
	limits := []agentLimits{{DailyCap: dollar}, {TotalCap: dollar}}[t.random.IntN(2)]
	t.wallet.policy.Agents, t.wallet.policy.AgentLimits = publicKeys[:1], map[string]agentLimits{publicKeys[0]: limits}
	business := t.newOwnBusiness(t.wallet)
	if t.createBusiness(business) != nil {
		return // The record has the failed call.
	}
	payWithKey := func(payer task, key ed25519.PrivateKey, suffix string) {
		payer.id, payer.scheduled = t.id+suffix, t.getTime()
		sent := payer.buildPayment(intent{"USDC", t.wallet.payees[0], 10 * cent}, "")
		t.wallet.addPayment(sent)
		payer.sendCall(key, t.wallet.newPut(sent))
	}
	var rotations []call
	for step := 0; step+1 < len(rotationOrder) && len(rotations) == step; step++ {
		pair := rotationOrder[step : step+2]
		t.scheduled = t.getTime()
		t.runConcurrently(3, func(child *task, index int) {
			if index == 0 {
				request := t.wallet.newCall(rotateAgent)
				request.Version = step + 2
				request.Body = encodeJSON(rotationRequest{publicKeys[pair[0]], publicKeys[pair[1]], []string{request.Wallet}})
				signed := t.signCall(business.admins[0], request)
				if child.sendScheduled(signed).Status != http.StatusOK {
					return
				}
				if rotations = append(rotations, signed); step > 0 {
					child.sendScheduled(rotations[0])
				}
			}
			for _, keyIndex := range pair {
				payWithKey(*child, keys[keyIndex], fmt.Sprintf("-%d-%d-%d", step, index, keyIndex))
			}
		})
	}
	t.runConcurrently(8, func(child *task, index int) {
		payWithKey(*child, keys[rotationOrder[len(rotations)]], fmt.Sprint("-last-", index))
	})
}

// actAsReader has a reader read a business and try to change it, and read it again after an admin has removed the role.
func (t *task) actAsReader() {
	readers, publicKeys := generateKeys(1)
	w := newWalletState("only", t.wallet.chain, &t.Plan)
	business := t.newOwnBusiness(w)
	t.wallet, business.policy.Readers = w, publicKeys
	transfer := intent{"USDC", w.payees[0], approvalAbove + 1}
	if t.createBusiness(business) != nil || t.payIntent(transfer).Status != http.StatusAccepted {
		return // The record has the failed call.
	}
	reads := []call{business.newCall(getBusiness), business.newCall(getBudget), w.newCall(getWallet), w.newPaymentCall(getPayment, t.id)}
	edit, edited, approval, sent := w.newCall(putPolicy), w.policy, w.newPaymentCall(decidePayment, t.id), t.buildPayment(t.drawIntent(), "reader")
	edited.Version++
	edit.Body, approval.Body, sent.id = encodeJSON(edited), encodeJSON(decisionRequest{"approve", transfer}), t.id+"-reader"
	changes := []call{edit, approval, w.newPut(sent), w.newPaymentCall(cancelPayment, t.id), w.newCall(freezePolicy), business.newCall(freezePolicy)}
	for _, request := range append(changes, reads...) {
		t.sendCall(readers[0], request)
	}
	business.policy.Readers = nil
	t.putNextVersion(&business.policyState, "")
	for _, request := range reads {
		t.sendCall(readers[0], request)
	}
}
