package ledger

import (
	"bytes"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

var roundSigners = cluster.NewOperatorSet(1, 2, 3)

func newOpenRound(ordinals ...uint32) *logformat.OpenRound {
	round := &logformat.OpenRound{Hash: [32]byte{1}, Signers: roundSigners}
	for _, ordinal := range ordinals {
		round.Members = append(round.Members, logformat.RoundMember{Ordinal: ordinal})
	}
	return round
}

func encodeOpenRound(ordinals ...uint32) []byte {
	return logformat.AppendOpenRound(nil, newOpenRound(ordinals...))
}

// applyWithRound returns the payment of request, whose entry has a round of it, or nil if that payment is not signing.
func (f *fixture) applyWithRound(request *logformat.Request) *Payment {
	f.t.Helper()
	f.apply(append(f.AppendRequest(nil, request), encodeOpenRound(0)...))
	return f.outcomes[request.Signature].Open
}

func (f *fixture) pinPayment(requestID string, amount api.Amount) *Payment {
	f.t.Helper()
	p := f.applyWithRound(f.signPayment(agent1, requestID, requestID, amount))
	f.expectPin(p, record.PinOpen)
	return p
}

func (f *fixture) expectPin(p *Payment, expected record.PinState) {
	f.t.Helper()
	expectEqual(f.t, "pin", p.Pin.GetState(), expected)
}

func getMembers(p *Payment) logformat.Members { return logformat.Members(0).With(p.Pin.GetPosition()) }

func encodeClose(p *Payment, signers ...cluster.Operator) []byte {
	return logformat.AppendCloseRound(nil, logformat.CloseRound{Round: p.Pin.GetRound().ID, Members: getMembers(p), Signers: cluster.NewOperatorSet(signers...)})
}

// signVoid takes the levels of the first operators.
func (f *fixture) signVoid(p *Payment, levels ...logformat.VoidLevel) *logformat.VoidRound {
	void := &logformat.VoidRound{Round: p.Pin.GetRound().ID}
	for i, level := range levels {
		void.Signatures[i] = logformat.SignVoid(testManifest, newOperator(cluster.Operator(i+1)).private, f.MakeVoidSubject(void.Round), level, getMembers(p))
	}
	return void
}

func (f *fixture) encodeVoidByFour(p *Payment) []byte {
	return logformat.AppendVoidRound(nil, f.signVoid(p, slices.Repeat([]logformat.VoidLevel{logformat.VoidApplied}, 4)...))
}

func (f *fixture) encodeVoidByThree(p *Payment) []byte {
	return logformat.AppendVoidRound(nil, f.signVoid(p, slices.Repeat([]logformat.VoidLevel{logformat.VoidCleared}, 3)...))
}

func (f *fixture) voidByFour(p *Payment) {
	f.t.Helper()
	f.apply(append(encodeClose(p), f.encodeVoidByFour(p)...))
	f.expectPin(p, record.PinNone)
}

func (f *fixture) voidByThree(p *Payment) {
	f.t.Helper()
	f.apply(append(encodeClose(p), f.encodeVoidByThree(p)...))
	f.expectPin(p, record.PinVoided)
}

// newDirectSum has the R of newDirectSignature, which differs from that of newSeal.
func newDirectSum(p *Payment) logformat.Sum {
	return logformat.Sum{R: p.Evaluation.StatementDigest[:], Masked: p.Evaluation.Digest}
}

func newDirectSignature(p *Payment) []byte { return bytes.Repeat(newDirectSum(p).R, 2) }

func newInventedSum(number byte) logformat.Sum {
	return logformat.Sum{R: bytes.Repeat([]byte{number}, 32)}
}

func encodeDirectRecord(p *Payment) []byte {
	return logformat.AppendRecordBlock(nil, logformat.RecordBlock{{Payment: p.ID, Signature: newDirectSignature(p)}})
}

func newSealRound(p *Payment, sums ...logformat.Sum) logformat.SealRound {
	return logformat.SealRound{Round: p.Pin.GetRound().ID, Members: []logformat.MemberSums{{Position: p.Pin.GetPosition(), Sums: sums}}}
}

func encodeSealRound(p *Payment, sums ...logformat.Sum) []byte {
	return logformat.AppendSealRound(nil, new(newSealRound(p, sums...)))
}

func encodeObjection(p *Payment, objector cluster.Operator) []byte {
	digest := p.Evaluation.Digest
	return logformat.AppendAbort(nil, logformat.Abort{
		Payment: p.ID, Digest: digest, Objector: objector, Message: "no", Signature: logformat.SignObjection(testManifest, newOperator(objector).private, digest, "no"),
	})
}

func (f *fixture) hasVerdict(requestID string) bool {
	_, found, err := f.LookUpVerdict(&peerproto.VerdictKey{Business: "acme", Wallet: "w", RequestID: requestID})
	return must(found, err)
}
