package audit

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/server/servertest"
)

const business, walletID = "acme", "travel"

var (
	payee   = api.Address{Chain: api.ChainSolana, Bytes: client.GenerateKey().Public()}
	builder = client.SolanaTransfer{GetBlockhash: func(context.Context) ([32]byte, error) { return [32]byte{1}, nil }}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newIntent(dollars api.Amount) api.Intent {
	return api.Intent{Asset: api.AssetUSDC, Payee: payee, Amount: dollars * api.Dollar}
}

// fixture is the export of a history that has every kind of event.
type fixture struct {
	cluster            *servertest.Cluster
	manifest           *cluster.Manifest
	admin, secondAdmin *client.Client
	wallet             *client.Wallet
	header             *Header
	// lines holds the header, the wallet and the records.
	lines [][]byte
}

const firstRecordLine = 2

func newFixture(t testing.TB) *fixture {
	f, ctx := &fixture{cluster: servertest.Start(t)}, t.Context()
	platform := must(client.Connect(ctx, client.Config{
		URLs: []string{f.cluster.Nodes[0].URL}, ClusterID: f.cluster.ID, RootCAs: f.cluster.RootCAs, Key: client.PrivateKey(f.cluster.PlatformKey),
	}))
	t.Cleanup(platform.Close)
	f.manifest, f.admin = must(cluster.ParseManifest(must(platform.GetCluster(ctx)).Manifest)), platform.WithKey(client.GenerateKey())
	secondAdmin, agent, approver := platform.WithKey(client.GenerateKey()), platform.WithKey(client.GenerateKey()), platform.WithKey(client.GenerateKey())
	businessPolicy := api.BusinessPolicy{Version: 1, Admins: []api.Key{f.admin.PublicKey(), secondAdmin.PublicKey()}, Approvers: []api.Key{approver.PublicKey()}}
	walletPolicy := api.WalletPolicy{
		Version: 1, Agents: []api.Key{agent.PublicKey()}, Payees: []api.Address{payee}, PerPaymentLimit: 500 * api.Dollar,
		DailyCap: 300 * api.Dollar, Approvals: []api.ApprovalTier{{Above: 100 * api.Dollar, Required: 1}},
	}
	must(platform.PutBusiness(ctx, business, businessPolicy))
	must(platform.PutBusiness(ctx, "other", businessPolicy))
	must(f.admin.WithUnconfirmedAddresses().CreateWallets(ctx, business, []api.NewWallet{{ID: walletID, Chain: api.ChainSolana, Policy: walletPolicy}}))
	f.wallet = must(agent.OpenWallet(ctx, business, walletID))

	must(f.wallet.Pay(ctx, "small", newIntent(1), builder))
	_, _ = f.wallet.Pay(ctx, "over-limit", newIntent(501), builder)
	must(f.wallet.StartPayment(ctx, "rejected", newIntent(200), builder))
	var previous api.Hash
	for _, decision := range []api.Decision{api.DecisionApprove, api.DecisionRetract, api.DecisionReject} {
		previous = must(approver.ReplaceDecision(ctx, business, walletID, "rejected", decision, newIntent(200), previous)).DecisionIDs[approver.PublicKey()]
	}
	must(f.wallet.StartPayment(ctx, "canceled", newIntent(200), builder))
	must(agent.CancelPayment(ctx, business, walletID, "canceled"))
	must(f.wallet.StartPayment(ctx, "approved", newIntent(200), builder))
	must(approver.DecidePayment(ctx, business, walletID, "approved", api.DecisionApprove, newIntent(200)))
	must(f.wallet.Pay(ctx, "approved", newIntent(200), builder))

	must(secondAdmin.PutBusiness(ctx, business, businessPolicy)) // This proves the key.
	businessPolicy.Version, businessPolicy.AdminQuorum, walletPolicy.Version = 2, 2, 3
	must(f.admin.PutBusiness(ctx, business, businessPolicy))
	walletPolicy.FreezeID = must(secondAdmin.FreezeWallet(ctx, business, walletID)).FreezeID
	_, _ = f.admin.PutWalletPolicy(ctx, business, walletID, walletPolicy)
	must(secondAdmin.PutWalletPolicy(ctx, business, walletID, walletPolicy))
	f.secondAdmin = secondAdmin
	f.export(ctx)
	return f
}

func (f *fixture) export(ctx context.Context) {
	var output bytes.Buffer
	f.header = must(Export(ctx, f.admin, business, &output, func(uint64, uint64) {}))
	f.lines = slices.Collect(bytes.Lines(output.Bytes()))
}

func (f *fixture) verify(lines [][]byte) (*Summary, error) {
	return Verify(f.manifest, bytes.NewReader(bytes.Join(lines, nil)), nil)
}

func (f *fixture) decodeRecords() (records [][]byte) {
	for _, data := range f.lines[firstRecordLine:] {
		var decoded line
		must(0, json.Unmarshal(data, &decoded))
		records = append(records, decoded.Record)
	}
	return records
}

func encodeLine(value any) []byte { return append(must(api.Encode(value)), '\n') }

// encodeExport numbers the records in order, under the given header.
func (f *fixture) encodeExport(header *Header, records [][]byte) [][]byte {
	lines := [][]byte{encodeLine(header), f.lines[1]}
	for i, record := range records {
		lines = append(lines, encodeLine(line{Sequence: uint64(i + 1), Record: record}))
	}
	return lines
}

// signExport returns the export that three dishonest operators would make of records.
func (f *fixture) signExport(records [][]byte) [][]byte {
	header := *f.header
	header.Head, header.Attestations = startChain(&header), nil
	for _, record := range records {
		header.Head = extendChain(header.Head, record)
	}
	for _, node := range f.cluster.Nodes[:cluster.Threshold] {
		header.Attestations = append(header.Attestations, node.SignAuditHead(business, header.Head))
	}
	return f.encodeExport(&header, records)
}

func TestVerifySummarizesExport(t *testing.T) {
	f := newFixture(t)
	var events []*api.Event
	summary := must(Verify(f.manifest, bytes.NewReader(bytes.Join(f.lines, nil)), func(event *api.Event, _ api.AuditHead) error {
		events = append(events, event)
		return nil
	}))
	const format = "%d changes, %d signed for %s, %d refused, %d approvals"
	actual := fmt.Sprintf(format, summary.ChangeCount, summary.SignedCount, summary.SignedAmount, summary.RefusedCount, summary.ApprovalCount)
	if expected := fmt.Sprintf(format, 5, 2, 201*api.Dollar, 3, 1); actual != expected {
		t.Errorf("the summary has %s, expected %s", actual, expected)
	}
	served, _, err := f.admin.WithPendingChanges().GetEvents(t.Context(), business, 0, 0)
	if actual, expected := encodeLine(events), encodeLine(must(served, err)); !bytes.Equal(actual, expected) {
		t.Errorf("the export's events are\n%s, and the API's are\n%s", actual, expected)
	}
}

func TestVerifySkipsBlankLines(t *testing.T) {
	f, blank := newFixture(t), []byte(" \r\n")
	if _, err := f.verify([][]byte{bytes.Join(f.lines, blank), blank}); err != nil {
		t.Error(err)
	}
	if _, err := f.verify([][]byte{blank, blank}); err == nil {
		t.Error("an export of only blank lines is valid")
	}
}

func TestExportSpansPages(t *testing.T) {
	f := newFixture(t)
	expected := f.header.Head.Count + api.MaxPageSize
	for i := range api.MaxPageSize {
		_, _ = f.wallet.Pay(t.Context(), fmt.Sprint("refused-", i), newIntent(501), builder)
	}
	f.export(t.Context())
	if summary, err := f.verify(f.lines); err != nil || summary.Head.Count != expected {
		t.Errorf("Verify = %+v, %v: expected %d events", summary, err, expected)
	}
}

func TestVerifyDetectsEveryEditOfRecords(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	records := f.decodeRecords()
	must(f.verify(f.encodeExport(f.header, records)))
	for i, record := range records {
		edits := map[string][][]byte{
			"dropped": slices.Delete(slices.Clone(records), i, i+1), "repeated": slices.Insert(slices.Clone(records), i, record), "last": records[:i],
			"moved": slices.Insert(slices.Delete(slices.Clone(records), i, i+1), (i+1)%len(records), record),
		}
		for range 20 {
			edited, offset := slices.Clone(records), random.IntN(len(record))
			edited[i] = bytes.Clone(record)
			edited[i][offset] ^= 1 << random.IntN(8)
			edits[fmt.Sprint("changed at byte ", offset)] = edited
		}
		for name, edited := range edits {
			if _, err := f.verify(f.encodeExport(f.header, edited)); err == nil {
				t.Errorf("record %d %s: the export is accepted", i+1, name)
			}
		}
	}
}

func TestVerifyChecksHeaderAndWallets(t *testing.T) {
	f := newFixture(t)
	for expected, edit := range map[string]func(*Header){
		"expected at least 3":     func(h *Header) { h.Attestations[1] = h.Attestations[0] },
		"operator 257 is invalid": func(h *Header) { h.Attestations[0].Operator = 257 },
		"is invalid":              func(h *Header) { h.Business = "other" },
		"attestations":            func(h *Header) { h.Head.Count-- },
		"the manifest's":          func(h *Header) { h.ClusterID[0]++ },
	} {
		header := *f.header
		header.Attestations = slices.Clone(header.Attestations)
		edit(&header)
		if _, err := f.verify(f.encodeExport(&header, f.decodeRecords())); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Verify = %v, expected an error with %q", err, expected)
		}
	}
	for expected, walletLine := range map[string][]byte{
		"address_proof":  bytes.Replace(f.lines[1], []byte(f.wallet.PayerAddress().String()), []byte(payee.String()), 1),
		"has no address": nil,
	} {
		if _, err := f.verify(slices.Replace(slices.Clone(f.lines), 1, 2, walletLine)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Verify = %v, expected an error with %q", err, expected)
		}
	}
}

// The sequence numbers of some of the fixture's events.
const (
	smallPayment    = 3
	rejectedPayment = 8
	approvedPayment = 13
	quorumChange    = 14
	walletFreeze    = 15
	walletEdit      = 17
)

// TestVerifyDoesNotTrustOperators edits the decoded events, as if three operators had signed for the result.
func TestVerifyDoesNotTrustOperators(t *testing.T) {
	f := newFixture(t)
	f.expectEditsRejected(t, map[string]func(events []*record.Event){
		"refuses it with payee_not":        func(e []*record.Event) { e[smallPayment].Payment.Intent.Payee.Bytes[0]++ },
		"exceeds per_payment_limit":        func(e []*record.Event) { e[smallPayment].Payment.Intent.Amount = 501 * api.Dollar },
		"was not an agent":                 func(e []*record.Event) { e[smallPayment].Payment.Submitter[0]++ },
		"were not in force":                func(e []*record.Event) { e[smallPayment].Payment.PolicyVersion.Wallet = 2 },
		"expected three operators":         func(e []*record.Event) { e[smallPayment].Payment.Signers = cluster.NewOperatorSet(1, 2) },
		"0 approvers approved it":          func(e []*record.Event) { e[approvedPayment].Payment.Approvals = nil },
		"has an invalid signature, or":     func(e []*record.Event) { e[approvedPayment].Payment.Approvals[0].Timestamp++ },
		"or one on another payment":        func(e []*record.Event) { e[approvedPayment].Payment.RequestID = "another" },
		"signed another decision":          func(e []*record.Event) { e[rejectedPayment].Payment.Retractions = e[rejectedPayment].Payment.Veto },
		"has an invalid signature":         func(e []*record.Event) { e[rejectedPayment].Payment.RetractedApprovals[0].Timestamp++ },
		"an invalid signature, or":         func(e []*record.Event) { e[rejectedPayment].Payment.Retractions[0].Timestamp++ },
		"exceed daily_cap":                 func(e []*record.Event) { e[approvedPayment-1] = e[approvedPayment] },
		"1 authorized keys signed":         func(e []*record.Event) { e[walletEdit].Change.Calls[1] = e[walletEdit].Change.Calls[0] },
		"signed another change":            func(e []*record.Event) { e[quorumChange].Change.Calls = e[walletFreeze].Change.Calls },
		"version is 3, expected 2":         func(e []*record.Event) { e[walletFreeze] = e[walletEdit] },
		"by operator 1 has an invalid sig": func(e []*record.Event) { e[quorumChange].Change.FreezeAll = &logformat.FreezeAll{Operator: 1} },
	})
}

func (f *fixture) expectEditsRejected(t *testing.T, edits map[string]func([]*record.Event)) {
	for expected, edit := range edits {
		events := []*record.Event{nil}
		for _, encoded := range f.decodeRecords() {
			events = append(events, must(record.DecodeEvent(encoded)))
		}
		edit(events)
		var records [][]byte
		for _, event := range events[1:] {
			records = append(records, event.Encode())
		}
		if _, err := f.verify(f.signExport(records)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Verify = %v, expected an error with %q", err, expected)
		}
	}
}

// FuzzVerify replaces one record, or one whole line. Verify must not panic, or accept other records.
func FuzzVerify(f *testing.F) {
	history := newFixture(f)
	records := history.decodeRecords()
	for i, record := range records {
		f.Add(uint8(i), record)
		f.Add(uint8(i), history.lines[i])
	}
	f.Fuzz(func(t *testing.T, position uint8, data []byte) {
		i := int(position) % len(records)
		_, _ = history.verify(slices.Replace(slices.Clone(history.lines), i, i+1, data))
		_, err := history.verify(history.encodeExport(history.header, slices.Replace(slices.Clone(records), i, i+1, data)))
		if isUnchanged := bytes.Equal(data, records[i]); (err == nil) != isUnchanged {
			t.Errorf("Verify = %v for record %d replaced by %x", err, i+1, data)
		}
	})
}
