package main

import (
	"bytes"
	"encoding/hex"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"
)

// loadEpochRecord returns a real run of testdata/epochs-schedule.json.
func loadEpochRecord() *record { return readCompressedRecord("testdata/epochs.jsonl.gz") }

func editCertificates(edit func([][]byte) [][]byte) func(*fixture) {
	return func(f *fixture) {
		for index := range f.statuses {
			f.statuses[index].Successors = edit(f.statuses[index].Successors)
		}
	}
}

// editReaderAnswer changes the status of a reader's call.
func editReaderAnswer(kind callKind, from, to int) func(*fixture) {
	return func(f *fixture) {
		f.findPayment(func(p *paymentHistory) bool { return strings.HasPrefix(p.RequestID, "reader") })
		index := slices.IndexFunc(f.calls, func(c *call) bool { return f.isFromReader(c) && c.Kind == kind && c.Attempts[0].Status == from })
		f.calls[index].Attempts[0].Status = to
	}
}

// findRotated returns a payment that the second key of an agent got signed.
func (f *fixture) findRotated() *paymentHistory {
	return f.findPayment(func(p *paymentHistory) bool { return p.isSigned() && p.PolicyVersion.Wallet == 2 })
}

func signAfterRotations(code string) func(*fixture) {
	return func(f *fixture) {
		editPayment(f.findRefused(code), func(p *payment) { p.Status, p.Day, p.Intent.Amount = "signed", f.listDays(0, 0)[0], 1 })
	}
}

var epochCorruptions = []corruption{
	{"P1.role", "reader freezes", editReaderAnswer(freezePolicy, 403, 200)},
	{"P1.role", "reader pays", editReaderAnswer(putPayment, 403, 202)},
	{"P1.role", "reader cannot read", editReaderAnswer(getBudget, 200, 403)},
	{"P1.role", "removed reader reads", editReaderAnswer(getBudget, 403, 200)},
	{"P1.role", "replaced key pays", func(f *fixture) {
		delayCall(f.findPayment(func(p *paymentHistory) bool { return p.PolicyVersion.Wallet == 3 && p.isSigned() }).submissions[0].call, time.Minute)
	}},
	{"P1.content", "key of another version", func(f *fixture) { editPayment(f.findRotated(), func(p *payment) { p.PolicyVersion.Wallet = 3 }) }},
	{"P2.cap", "total across rotations", signAfterRotations("agent_total_cap_exceeded")},
	{"P2.cap", "day across rotations", signAfterRotations("agent_daily_cap_exceeded")},
	{"P5.wrong_refusal", "current key is revoked", func(f *fixture) {
		editPayment(f.findPayment(func(p *paymentHistory) bool { return strings.Contains(p.RequestID, "last") }),
			func(p *payment) { p.Status, p.Reason.Code = "refused", "agent_revoked" })
	}},
	{"API.receipt", "absent from a rotation", editAnswer(rotateAgent, 200, func(a *attempt) { a.Receipt = "" })},
	{"API.receipt", "other epoch", editReceipt(func(p *proof) { p.Epoch = 1 - p.Epoch })},
	{"API.receipt", "unknown epoch", editReceipt(func(p *proof) { p.Epoch = 2 })},
	{"API.address_proof", "unsigned holders", editFinalRead(getWallet, func(w *wallet) { w.AddressProof.Holders = []int{1} })},
	{"API.stale_epoch", "valid proof of epoch 0", func(f *fixture) {
		views := f.findPayment(func(p *paymentHistory) bool { return p.wallet.views[0].value.AddressProof.Epoch == 0 }).wallet.views
		editBody(views[len(views)-1].attempt, func(w *wallet) { w.AddressProof = views[0].value.AddressProof })
	}},
	{"API.manifest_chain", "one node lacks the epoch", func(f *fixture) { f.statuses[2].Successors = nil }},
	{"API.certificate", "repeated", editCertificates(func(chain [][]byte) [][]byte { return append(chain, chain[0]) })},
	{"record.no_epoch", "no certificate", editCertificates(func([][]byte) [][]byte { return nil })},
}

func TestRecordWithAnEpochHasNoViolation(t *testing.T) {
	if result := must(checkRecord(loadEpochRecord(), nil)); len(result.Violations) > 0 || result.NewestEpoch != 1 {
		t.Errorf("got epoch %d and violations %s, expected epoch 1 and none", result.NewestEpoch, encodeJSON(result.Violations))
	}
}

func TestEachCorruptionOfEpochsAndRolesViolatesItsRule(t *testing.T) {
	for _, c := range epochCorruptions {
		t.Run(c.rule+"/"+c.name, func(t *testing.T) {
			recorded := loadEpochRecord()
			c.apply(&fixture{&history{checker: &checker{record: recorded}}, t})
			if violations := must(checkRecord(recorded, nil)).Violations; violations[c.rule] == nil {
				t.Errorf("got violations %v, expected %s", slices.Collect(maps.Keys(violations)), c.rule)
			}
		})
	}
}

func TestEveryByteOfACertificateIsVerified(t *testing.T) {
	recorded := loadEpochRecord()
	first, certificate := epoch{recorded.Manifest, must(hex.DecodeString(recorded.ClusterID))}, recorded.statuses[0].Successors[0]
	for index := range certificate {
		flipped := bytes.Clone(certificate)
		flipped[index] ^= 1
		if _, err := first.verifySuccessor(recorded.ClusterID, flipped); err == nil {
			t.Errorf("the certificate is valid with byte %d changed", index)
		}
	}
	for _, resized := range [][]byte{nil, certificate[:len(certificate)-1], append(bytes.Clone(certificate), 0)} {
		if _, err := first.verifySuccessor(recorded.ClusterID, resized); err == nil {
			t.Errorf("the certificate is valid with %d of its %d bytes", len(resized), len(certificate))
		}
	}
}
