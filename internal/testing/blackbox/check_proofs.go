package main

// This file checks address proofs and receipts, as api/openapi.yaml describes them.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/common"
)

// receiptQuorums has the number of operators that must sign a receipt, by its level.
var receiptQuorums = map[string]int{"applied": 4, "cleared": 3}

// computeRoot returns the root of the Merkle tree whose leaf is the given lines.
func (p *proof) computeRoot(lines ...string) []byte {
	hash := sha256.Sum256([]byte("\x00" + strings.Join(lines, "\n")))
	if p.Holders != nil {
		text := fmt.Appendf(nil, "\x02%x\n%d", hash, p.Epoch)
		for _, holder := range p.Holders {
			text = fmt.Appendf(text, "\n%d", holder)
		}
		hash = sha256.Sum256(text)
	}
	for _, sibling := range p.Path {
		pair := [][]byte{hash[:], common.FromHex(sibling)}
		slices.SortFunc(pair, bytes.Compare)
		hash = sha256.Sum256(slices.Concat([]byte{1}, pair[0], pair[1]))
	}
	return hash[:]
}

// operatorSignatures caches verifyOperatorSignature, because many proofs share one signed root.
var operatorSignatures sync.Map

func verifyOperatorSignature(key string, message, signature []byte) bool {
	cacheKey := [3]string{key, string(message), string(signature)}
	valid, ok := operatorSignatures.Load(cacheKey)
	if !ok {
		valid = len(common.FromHex(key)) == keySize && ed25519.Verify(common.FromHex(key), message, signature)
		operatorSignatures.Store(cacheKey, valid)
	}
	return valid.(bool)
}

// countSigners returns the number of distinct operators that signed domain, the cluster ID and content in the proof,
// with their keys of the epoch that it names.
func (c *checker) countSigners(p *proof, domain string, content []byte) (count int) {
	message := slices.Concat([]byte(domain), common.FromHex(c.ClusterID), content)
	if p.Epoch < 0 || p.Epoch >= len(c.epochs) {
		return 0
	}
	if p.Epoch > 0 {
		message = slices.Concat([]byte("cuvane-epoch-v1\n"), c.epochs[p.Epoch].hash, message)
	}
	for _, operator := range c.epochs[p.Epoch].Operators {
		for _, entry := range p.Signatures {
			if entry.Operator == operator.Operator && verifyOperatorSignature(operator.IdentityKey, message, entry.Signature) {
				count++
				break
			}
		}
	}
	return count
}

func (h *history) checkAddresses() {
	for id, w := range h.wallets {
		for _, seen := range w.views {
			if seen.value.Address != w.address {
				h.addViolation("API.address_changed", seen.call, "wallet %s has the addresses %s and %s", id, w.address, seen.value.Address)
			}
			root := seen.value.AddressProof.computeRoot(h.business, id, w.chain, seen.value.Address)
			if count := h.countSigners(&seen.value.AddressProof, "cuvane-wallets-v1\n", root); count < threshold {
				h.addViolation("API.address_proof", seen.call, "%d operators signed the address of wallet %s", count, id)
			}
		}
	}
}

// checkPaymentReceipt checks the receipt of a refusal, and that of a read of a signed payment.
func (h *history) checkPaymentReceipt(seen view[payment]) {
	p := seen.value
	formatHash := func(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }
	// The recorder sends no description and no withdrawal.
	subject := strings.Join([]string{h.business, p.Wallet, p.RequestID, p.Intent.Asset, p.Intent.Payee, p.Intent.Amount.String(), formatHash(nil)}, "\n")
	switch {
	case p.isRefused():
		h.checkReceipt(seen.call, seen.attempt, "refusal", subject, strconv.Itoa(p.PolicyVersion.Business), strconv.Itoa(p.PolicyVersion.Wallet),
			p.Reason.Code, p.Reason.Limit, p.Reason.Remaining, strconv.Itoa(p.Reason.Objector))
	case p.isSigned() && seen.call.Kind == getPayment:
		h.checkReceipt(seen.call, seen.attempt, "seal", subject, "", formatHash(p.Transaction))
	}
}

func (h *history) checkReceipt(request *call, answer *attempt, lines ...string) {
	var receipt proof
	err := json.Unmarshal([]byte(answer.Receipt), &receipt)
	shard := binary.BigEndian.AppendUint16(nil, h.Manifest.getShard(h.business))
	count := h.countSigners(&receipt, "cuvane-receipt-v1\n", slices.Concat(shard, receipt.computeRoot(lines...), []byte(receipt.Level)))
	if quorum, ok := receiptQuorums[receipt.Level]; err != nil || !ok || count < quorum {
		h.addViolation("API.receipt", request, "%d operators' signatures are valid in the receipt %q", count, answer.Receipt)
	}
}
