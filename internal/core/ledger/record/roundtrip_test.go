package record

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

const (
	roundTripCount = 2000
	baseTime       = 1_800_000_000_000
)

// generator sets each optional part of a record in half of its results.
type generator struct{ *rand.Rand }

func (g generator) drawBool() bool { return g.IntN(2) == 0 }

func (g generator) drawNumber() uint64 { return g.Uint64N(1<<g.IntN(40)) * g.Uint64N(2) }

func (g generator) drawBytes() []byte { return bytes.Repeat([]byte{byte(g.IntN(256))}, 1+g.IntN(200)) }

func (g generator) drawFields() (fields codec.Fields) {
	for range g.IntN(2) * (1 + g.IntN(4)) {
		fields = fields.With(codec.FieldTag(1+g.IntN(int(TagLimit)-1)), g.drawBytes())
	}
	return fields
}

func (g generator) drawCalls() (calls []logformat.SignedCall) {
	for i := range g.IntN(2) * (1 + g.IntN(3)) {
		calls = append(calls, logformat.SignedCall{Kind: logformat.DecidePayment, Target: "/target", Key: api.Key{byte(i)}, Timestamp: baseTime, Body: []byte{byte(g.IntN(2))}})
	}
	return calls
}

func (g generator) drawPayment() *Payment {
	payee := api.Address{Chain: api.ChainSolana, Bytes: [32]byte{1}}
	p := &Payment{
		Wallet: "travel", RequestID: "invoice", Status: statuses[g.IntN(len(statuses))],
		Intent:             api.Intent{Asset: api.AssetUSDC, Payee: payee, Amount: api.Dollar},
		CompactTransaction: g.drawBytes(), Signature: g.drawBytes(), Submitter: api.Key{byte(g.IntN(2))},
		EvaluationIndex: g.drawNumber(), CreatedAt: baseTime - 2, EvaluatedAt: baseTime - 1, ExpiresAt: int64(g.drawNumber()),
		ApprovalsRequired: g.IntN(2), Approvals: g.drawCalls(), Veto: g.drawCalls(), Retractions: g.drawCalls(), Fields: g.drawFields(),
	}
	if p.ExpiresAt == 0 {
		p.DecidedAt = baseTime
	}
	if p.Retractions != nil {
		p.RetractedApprovals = g.drawCalls()
	}
	if g.drawBool() {
		p.Refusal = &policy.Refusal{Code: api.ReasonOutcomeUnknown, Limit: g.drawNumber(), Remaining: g.drawNumber(), Detail: "detail"[:6*g.IntN(2)]}
	}
	if g.drawBool() {
		p.Withdrawal = &api.Withdrawal{Asset: api.AssetUSDC, Payee: payee, MaxFee: g.drawNumber(), Description: "refund"[:6*g.IntN(2)]}
		p.Intent = p.Withdrawal.GetIntent()
	}
	return p
}

func (g generator) drawChange() *Change {
	c := &Change{
		ID: api.Hash{1}, Kind: ChangeKinds[g.IntN(len(ChangeKinds))], Required: g.IntN(3), Calls: g.drawCalls(),
		Cause: api.Hash{byte(g.IntN(2))}, Content: g.drawBytes(), Fields: g.drawFields(),
	}
	if g.drawBool() {
		c.FreezeAll = &logformat.FreezeAll{Operator: 1, Nonce: g.drawNumber()}
	}
	if c.Kind == api.ChangeWalletPolicy && c.Cause != (api.Hash{}) && g.drawBool() {
		c.RevokedAgent, c.Content = &api.Key{2}, nil
	}
	return c
}

func (g generator) drawEvent() *Event {
	event := &Event{Time: baseTime, SequenceOffset: g.drawNumber(), KeyEpoch: api.KeyEpoch(g.drawNumber()), Links: EventLinks{g.drawNumber(), g.drawNumber(), g.drawNumber()}}
	if g.drawBool() {
		event.Payment = g.drawPayment()
	} else {
		event.Change = g.drawChange()
	}
	return event
}

func (g generator) drawMetadata() *Metadata {
	m := &Metadata{
		Version: logformat.EntryVersion(1 + g.IntN(int(logformat.CurrentEntryVersion))), Head: Head{Index: g.drawNumber(), Time: baseTime},
		WalletCount: g.drawNumber(), SequenceOffset: g.drawNumber(),
	}
	for range g.IntN(3) {
		m.Losses, m.Supersession = append(m.Losses, DataLoss{g.drawNumber(), g.drawNumber()}), supersessionProgress{g.Uint32N(2), g.Uint32N(2)}
	}
	if m.Version.Has(rule.TaggedFields) {
		m.Fields = g.drawFields()
	}
	return m
}

func (g generator) drawPin(phase Phase) Pin {
	pin := Pin{
		State: PinOpen + PinState(g.IntN(3)), RoundHash: [32]byte{31: 1}, Position: logformat.Position(g.IntN(logformat.MaxRoundSize)), Signers: 0b111, NamedSigners: 0b10111,
		Keys: logformat.SigningKeys{KeyBatch: logformat.KeyBatchID(g.drawNumber())},
	}
	if phase == PhaseSealed {
		pin.State, pin.ChargeTime = PinSealed, baseTime
		for i := range g.IntN(logformat.MaxSumCount) {
			pin.OtherSums = append(pin.OtherSums, logformat.Sum{R: []byte{byte(i)}, Masked: [32]byte{1}})
		}
	}
	return pin
}

func (g generator) drawOpenPayment(request logformat.SignedCall) *OpenPayment {
	p := &OpenPayment{Payment: *g.drawPayment(), Phase: Phase(1 + g.IntN(int(PhaseSealed))), ApprovalDeadline: int64(g.drawNumber()), Request: request}
	p.Fields, p.HasRequestDigest = p.Fields.With(TagHasRequestDigest, nil), g.drawBool()
	if p.Phase == PhaseSealed {
		p.Seal.R, p.Seal.Masked[0] = g.drawBytes(), 1
		p.Fields = p.Fields.With(TagSigningKeys, nil)
		p.Seal.Keys.Seeds.Epoch, p.Seal.Keys.KeyBatch = api.KeyEpoch(g.IntN(2)), logformat.KeyBatchID(g.drawNumber())
	}
	if p.Fields = p.Fields.With(TagPin, nil); p.Phase >= PhaseSigning && g.drawBool() {
		p.Pin = g.drawPin(p.Phase)
	}
	if g.drawBool() {
		p.TransactionTerms = TransactionTerms{g.drawNumber(), int64(g.drawNumber()), g.drawBool()}
	}
	if g.drawBool() {
		p.CallOrder = CallOrder{ConflictTimestamp: int64(g.drawNumber()), ApprovalCount: g.drawNumber(), HasLateStop: g.drawBool()}
	}
	for i := range g.IntN(3) {
		p.SetDecisionID(api.Hash{1}, api.Key{byte(i)})
	}
	if g.drawBool() {
		p.Decisions = []DecisionTimes{{LatestTimestamp: baseTime, Fingerprints: []uint64{g.drawNumber()}}}
	} else if p.hasCallOrder() {
		p.Decisions = []DecisionTimes{}
	}
	return p
}

func checkRoundTrips[T any](t *testing.T, draw func(generator) *T, encode func(*T, []byte) []byte, decode func(*T, *codec.Decoder)) {
	t.Helper()
	for seed := range uint64(roundTripCount) {
		expected, actual := draw(generator{rand.New(rand.NewPCG(seed, 0))}), new(T)
		d := codec.NewDecoder(encode(expected, nil))
		decode(actual, &d)
		if err := d.Finish(); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("seed %d: decoding gives %+v and error %v, expected %+v", seed, actual, err, expected)
		}
	}
}

func TestEventsRoundTrip(t *testing.T) {
	checkRoundTrips(t, generator.drawEvent, (*Event).Append, (*Event).Read)
}

func TestMetadataRoundTrips(t *testing.T) {
	checkRoundTrips(t, generator.drawMetadata, (*Metadata).Append, (*Metadata).Read)
}

func TestOpenPaymentsRoundTrip(t *testing.T) {
	request := &logformat.Request{Kind: logformat.FreezeBusiness, Business: "acme"}
	d := codec.NewDecoder(request.AppendSignedCall(nil))
	call := logformat.ReadSignedCall(&d)
	checkRoundTrips(t, func(g generator) *OpenPayment { return g.drawOpenPayment(call) },
		func(p *OpenPayment, data []byte) []byte { return p.Append(data, request) }, (*OpenPayment).Read)
}
