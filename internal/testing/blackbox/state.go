package main

// This file has what the recorder remembers in order to build its calls. The checker uses none of it.

import (
	"crypto/ed25519"
	"sync"
)

const (
	payeeCount      = 16
	approvalAbove   = 2 * dollar // Ordinary payments are at most this large.
	perPaymentLimit = 5 * dollar
)

// A policyState is the latest acknowledged policy of a business or a wallet.
type policyState struct {
	businessID, walletID string
	editing              sync.Mutex // Held throughout a change, so that each version has one content.
	policy               policy     // Guarded by editing.
}

func (s *policyState) newCall(kind callKind) call {
	return call{Kind: kind, Business: s.businessID, Wallet: s.walletID}
}

type businessState struct {
	policyState
	admins, approvers []ed25519.PrivateKey // A change needs all the admins.
	wallets           []*walletState
}

func newBusinessState(id string, adminCount int, wallets []*walletState) *businessState {
	b := &businessState{wallets: wallets}
	b.businessID, b.policy = id, policy{Version: 1, AdminQuorum: adminCount}
	b.admins, b.policy.Admins = generateKeys(adminCount)
	b.approvers, b.policy.Approvers = generateKeys(2)
	for _, w := range wallets {
		w.business, w.businessID = b, id
	}
	return b
}

type walletState struct {
	policyState
	business       *businessState
	chain, address string
	agent          ed25519.PrivateKey
	payees         []string // Those of version 1: payeeCount ordinary ones, and then the denied one, if any.

	mutex    sync.Mutex
	payments []sentPayment // Guarded by mutex.
}

type sentPayment struct {
	id         string
	request    paymentRequest
	forged     bool
	validUntil int64
}

func newWalletState(id, chain string, p *plan) *walletState {
	agents, agentKeys := generateKeys(1)
	w := &walletState{chain: chain, agent: agents[0]}
	for index := range payeeCount {
		w.payees = append(w.payees, derivePayee(chain, index))
	}
	if denied, ok := p.Deny.Payees[chain]; ok {
		w.payees = append(w.payees, denied)
	}
	w.walletID, w.policy = id, policy{
		Version: 1, Agents: agentKeys, Payees: w.payees, PerPaymentLimit: perPaymentLimit, DailyCap: p.DailyCap,
		Approvals: []approvalTier{{Above: approvalAbove, Required: 2}},
	}
	return w
}

func (w *walletState) newPaymentCall(kind callKind, requestID string) call {
	request := w.newCall(kind)
	request.RequestID = requestID
	return request
}

func (w *walletState) newPut(sent sentPayment) call {
	request := w.newPaymentCall(putPayment, sent.id)
	request.Body, request.Forged, request.ValidUntil = encodeJSON(sent.request), sent.forged, sent.validUntil
	return request
}

// addPayment makes a payment the subject of later retries and of a final read.
func (w *walletState) addPayment(sent sentPayment) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.payments = append(w.payments, sent)
}

func generateKeys(count int) (privateKeys []ed25519.PrivateKey, publicKeys []string) {
	for range count {
		_, key, _ := ed25519.GenerateKey(nil) // The default source of randomness cannot fail.
		privateKeys, publicKeys = append(privateKeys, key), append(publicKeys, formatPublicKey(key))
	}
	return privateKeys, publicKeys
}
