package signer

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

func TestRoundIDCoversAllThatTheSignersShare(t *testing.T) {
	newRequest := func() *peerproto.SignRequest {
		return &peerproto.SignRequest{Index: 1, Members: make([]peerproto.RoundMember, 1), NonceIDs: []uint64{1}, Parameters: []byte{1}}
	}
	original := ComputeRoundID(newRequest())
	for name, edit := range map[string]func(*peerproto.SignRequest){
		"index":      func(r *peerproto.SignRequest) { r.Index++ },
		"signers":    func(r *peerproto.SignRequest) { r.Signers++ },
		"seeds":      func(r *peerproto.SignRequest) { r.Seeds.SeedBatch++ },
		"scheme":     func(r *peerproto.SignRequest) { r.NonceIDs = nil },
		"tag":        func(r *peerproto.SignRequest) { r.Members[0].Tag[7]++ },
		"key batch":  func(r *peerproto.SignRequest) { r.Members[0].KeyBatch++ },
		"commitment": func(r *peerproto.SignRequest) { r.Parameters[0]++ },
	} {
		request := newRequest()
		if edit(request); ComputeRoundID(request).Hash == original.Hash {
			t.Errorf("the hash does not cover the %s", name)
		}
	}
	other := newRequest()
	if other.NonceIDs[0]++; ComputeRoundID(other) != original {
		t.Error("the ID depends on a nonce ID, which differs between the signers")
	}
}

// newPinnedPayment returns a payment at position 0 of the round with index 1, which has signers.
func newPinnedPayment(pinState record.PinState, signers cluster.OperatorSet) *ledger.Payment {
	payment := &ledger.Payment{Phase: record.PhaseSigning, Evaluation: &ledger.Evaluation{Index: 1}}
	state.NewRound(logformat.RoundID{Index: 1}, 0, signers, logformat.MaskSeeds{}, 1).AddPin(payment, 0, 0)
	payment.Pin.SetState(pinState)
	return payment
}

func TestDirectRequestNeedsItsOwnUndecidedPinInTime(t *testing.T) {
	signer, _ := newStalledSigner()
	for name, test := range map[string]struct {
		pinState        record.PinState
		hash            byte
		position        int
		now, validUntil int64
		isAllowed       bool
	}{
		"open":                {pinState: record.PinOpen, now: ledger.SigningTimeout - 1, isAllowed: true},
		"closed":              {pinState: record.PinClosed, now: 4, validUntil: 5, isAllowed: true},
		"voided":              {pinState: record.PinVoided},
		"another round":       {pinState: record.PinOpen, hash: 1},
		"another position":    {pinState: record.PinOpen, position: 1},
		"past the timeout":    {pinState: record.PinOpen, now: ledger.SigningTimeout},
		"past its validUntil": {pinState: record.PinOpen, now: 5, validUntil: 5},
	} {
		payment := newPinnedPayment(test.pinState, 0b111)
		payment.ValidUntil = test.validUntil
		round := &Round{Request: &peerproto.SignRequest{IsDirect: true}, id: logformat.RoundID{Index: 1, Hash: [32]byte{test.hash}}, confirmedTime: test.now}
		if isAllowed := signer.NewShardSigner(0, nil, nil).isAllowedByPin(round, test.position, payment); isAllowed != test.isAllowed {
			t.Errorf("%s: isAllowedByPin is %t, expected %t", name, isAllowed, test.isAllowed)
		}
	}
}

func TestOrdinaryRoundOfAPinnedPaymentNeedsACloseThatNamesTheSigner(t *testing.T) {
	signer, _ := newStalledSigner()
	shardSigner, round := signer.NewShardSigner(0, nil, nil), &Round{Request: new(peerproto.SignRequest)}
	if shardSigner.isAllowedByPin(round, 0, newPinnedPayment(record.PinOpen, 0b111)) {
		t.Error("the signer answers for an open pin")
	}
	payment := newPinnedPayment(record.PinVoided, 0b1110)
	if shardSigner.isAllowedByPin(round, 0, payment) {
		t.Error("the signer answers although the log has not named it")
	}
	if payment.Pin.AddNamedSigners(0b1); !shardSigner.isAllowedByPin(round, 0, payment) {
		t.Error("the signer does not answer although the log has named it")
	}
}

func TestVoteShareNeedsAnOpenPin(t *testing.T) {
	signer, _ := newStalledSigner()
	for _, pinState := range []record.PinState{record.PinNone, record.PinClosed, record.PinVoided, record.PinSealed} {
		payments := []*ledger.Payment{newPinnedPayment(pinState, 0b111)}
		if signer.NewShardSigner(0, nil, nil).PrepareVoteShares(0, payments, make([]logformat.Sum, 1), [32]byte{}) != nil {
			t.Errorf("a payment with the pin state %d has the fast share of a vote", pinState)
		}
	}
}
