package ledger

import (
	"bytes"
	"cmp"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/passkey/passkeytest"
	"github.com/cuvane/cuvane/internal/crypto/dkg"
)

const businessPath = "/v1/businesses/acme"

var (
	platform, unauthorized = newActor("platform"), newActor("stranger")
	admin1, admin2         = newActor("admin1"), newActor("admin2")
	admin3                 = newActor("admin3")
	approver1, approver2   = newActor("approver1"), newActor("approver2")
	agent1, agent2         = newActor("agent1"), newActor("agent2")

	testManifest = newManifest()
	testChains   = map[api.Chain]chain.Chain{api.ChainSolana: solana.New()}
	// StartTime is shortly before the end of a month.
	startTime = time.Date(2027, 1, 31, 23, 50, 0, 0, time.UTC).UnixMilli()
)

type actor struct {
	private ed25519.PrivateKey
	key     api.Key
	// authenticator signs instead of private unless it is nil.
	authenticator *passkeytest.Authenticator
}

func newActor(name string) actor {
	seed := sha256.Sum256([]byte(name))
	private := ed25519.NewKeyFromSeed(seed[:])
	return actor{private: private, key: api.Key(private.Public().(ed25519.PublicKey))}
}

func newOperator(operator cluster.Operator) actor { return newActor(fmt.Sprint("operator", operator)) }

func listKeys(actors ...actor) (keys []api.Key) {
	for _, a := range actors {
		keys = append(keys, a.key)
	}
	return keys
}

func newManifest() *cluster.Manifest {
	manifest := &cluster.Manifest{
		Version: 1, ShardCount: 1, PlatformKeys: [][32]byte{platform.key}, Base: cluster.NewDefaultBaseSettings(),
	}
	for operator := range cluster.AllOperators.All() {
		identity := newOperator(operator)
		decryptionKey := must(ecdh.X25519().NewPrivateKey(identity.private.Seed()))
		manifest.Operators[operator-1] = cluster.OperatorKeys{
			Name: fmt.Sprint(operator), IdentityKey: identity.key, EncryptionKey: [32]byte(decryptionKey.PublicKey().Bytes()),
		}
	}
	return manifest
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newPayee(number int) api.Address {
	return api.Address{Chain: api.ChainSolana, Bytes: sha256.Sum256(fmt.Append(nil, "payee", number))}
}

func newBusinessPolicy() api.BusinessPolicy {
	return api.BusinessPolicy{Version: 1, Admins: listKeys(admin1, admin2, admin3), Approvers: listKeys(approver1, approver2)}
}

// newWalletPolicy counts in micro-dollars, to keep the numbers in tests short.
func newWalletPolicy() api.WalletPolicy {
	return api.WalletPolicy{
		Version: 1, Agents: listKeys(agent1, agent2), Payees: []api.Address{newPayee(0), newPayee(1), newPayee(2)},
		PerPaymentLimit: 500, DailyCap: 1000, Approvals: []api.ApprovalTier{{Above: 250, Required: 1}},
	}
}

// recorder is an Observer that keeps what the current entry reported.
type recorder struct {
	outcomes    map[[64]byte]Outcome
	payments    []*api.Payment
	batches     []*KeyBatch
	checkpoints int
}

func (r *recorder) AwaitsRequest(*[64]byte) bool          { return r.outcomes != nil }
func (r *recorder) HandleEvent(string)                    {}
func (r *recorder) HandleTopic(Topic)                     {}
func (r *recorder) HandleCheckpoint(logformat.Checkpoint) { r.checkpoints++ }

func (r *recorder) HandleOutcome(signature *[64]byte, outcome Outcome) {
	if outcome.Open != nil {
		outcome.Payment = outcome.Open.Describe()
	}
	r.outcomes[*signature] = outcome
}

func (r *recorder) HandlePayment(p *Payment) {
	if r.outcomes != nil {
		r.payments = append(r.payments, p.Describe())
	}
}

func (r *recorder) HandleKeyBatch(k *KeyBatch) { r.batches = append(r.batches, k) }

// A fixture applies each entry to two replicas. The primary flushes only when a test lists. The
// mirror has the smallest cache, and flushes, crashes and replays at random. Their heads must agree
// after each entry, and their stored states at the end of the test.
type fixture struct {
	t testing.TB
	*Ledger
	recorder
	mirror     *Ledger
	mirrorDisk *memorydisk.Disk
	random     *rand.Rand
	entries    [][]byte
	now        int64
	timestamp  int64
	// entryVersion, unless it is zero, replaces the version of each entry.
	entryVersion logformat.EntryVersion
}

func openLedger(diskState disk.State, observer Observer, cacheSize int) *Ledger {
	l := must(Open(Config{Manifest: testManifest, State: diskState, Chains: testChains, Observer: observer, CacheBudget: state.NewCacheBudget(cmp.Or(cacheSize, 1<<20) * state.CacheUnitSize)}))
	l.AcceptFakeSignatures()
	return l
}

// AcceptFakeSignatures is exported for the tests of package ledger_test.
func (l *Ledger) AcceptFakeSignatures() { l.preparer.verifySignatures = verifyFakeSignatures }

// verifyFakeSignatures accepts the signatures of newRecord. The simulation tests real ones.
func verifyFakeSignatures(signatures []*state.RecordedSignature) {
	for i, recorded := range signatures {
		signatures[i].IsValid = len(recorded.Signature) == 64 && bytes.Equal(recorded.Signature[:32], recorded.Signature[32:])
	}
}

// RecordLog, unless it is nil, gets each fixture's entries at the end of its test.
var RecordLog func(t *testing.T, manifest *cluster.Manifest, entries [][]byte)

func newEmptyFixture(t testing.TB, seed uint64) *fixture {
	f := &fixture{t: t, mirrorDisk: memorydisk.New(), random: rand.New(rand.NewPCG(seed, 0)), now: startTime}
	f.Ledger, f.mirror = openLedger(memorydisk.New().State(), &f.recorder, 0), openLedger(f.mirrorDisk.State(), &recorder{}, 1)
	t.Cleanup(func() {
		if test, isTest := t.(*testing.T); isTest && RecordLog != nil {
			RecordLog(test, testManifest, f.entries)
		}
		if f.mirror != nil && !reflect.DeepEqual(dumpState(f.Ledger), dumpState(f.mirror)) {
			t.Error("the replicas' stored states differ")
		}
		if f.mirror != nil {
			f.check(checkDerivedState(f.mirror))
			f.checkStalePreparation(f.random)
			f.replayWithEvictions()
		}
	})
	return f
}

// newFixture has the business "acme" with the wallet "w".
func newFixture(t testing.TB) *fixture {
	f := newEmptyFixture(t, 1)
	f.expect(f.call(platform, "PUT", "", newBusinessPolicy()), "ok")
	f.createWallets(newWalletPolicy(), "w")
	return f
}

func dumpState(l *Ledger) (lines []string) {
	err := errors.Join(l.Flush(), l.state.Scan(nil, nil, false, func(key, value []byte) bool {
		lines = append(lines, fmt.Sprintf("%c %x %x", key[0], key[1:], value))
		return true
	}))
	return must(lines, err)
}

func (f *fixture) apply(commands []byte) { f.applyEntry(logformat.EncodeEntry(f.now, commands)) }

func (f *fixture) applyEntry(entry []byte) {
	f.t.Helper()
	if f.entryVersion != 0 && len(entry) > 0 {
		entry[0] = byte(f.entryVersion)
	}
	f.recorder, f.entries = recorder{outcomes: make(map[[64]byte]Outcome)}, append(f.entries, entry)
	f.check(f.Apply(uint64(len(f.entries)), entry))
	if f.mirror == nil {
		return
	}
	switch f.random.IntN(4) {
	case 0:
		f.check(f.mirror.Flush())
		f.sampleDerivedState()
	case 1:
		f.mirrorDisk.Crash(f.random)
		f.mirror = openLedger(f.mirrorDisk.State(), &recorder{}, 1)
	}
	for index := f.mirror.GetHead().Index; index < uint64(len(f.entries)); index++ {
		f.check(f.mirror.Apply(index+1, f.entries[index]))
	}
	if f.GetHead() != f.mirror.GetHead() {
		f.t.Fatalf("heads differ: %v and %v", f.GetHead(), f.mirror.GetHead())
	}
}

func (f *fixture) check(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) advance(duration time.Duration) {
	f.now += duration.Milliseconds()
	f.apply(nil)
}

// sign returns a request with a later timestamp than all before. path follows businessPath.
func (f *fixture) sign(caller actor, method, path string, document any) *logformat.Request {
	var body []byte
	if document != nil {
		body = must(api.Encode(document))
	}
	return f.signBody(caller, method, path, body)
}

func (f *fixture) signBody(caller actor, method, path string, body []byte) *logformat.Request {
	f.timestamp = max(f.timestamp+1, f.now)
	text := api.AppendSigningText(nil, api.Hash(f.store.ClusterID), method, businessPath+path, f.timestamp, body)
	if caller.authenticator != nil {
		return withAssertion(must(logformat.ParseRequest(method, businessPath+path, caller.key, f.timestamp, [64]byte{}, body)), caller.authenticator.SignText(text))
	}
	return must(logformat.ParseRequest(method, businessPath+path, caller.key, f.timestamp, [64]byte(ed25519.Sign(caller.private, text)), body))
}

// submit always applies request. If predictOutcome had an answer, it must be the one that Apply gives.
func (f *fixture) submit(request *logformat.Request) Outcome {
	f.t.Helper()
	predicted, done, err := f.predictOutcome(request)
	f.check(err)
	predicted.IsProvisional = false
	isSameTime := f.now == f.GetHead().Time
	f.apply(f.AppendRequest(nil, request))
	outcome := f.outcomes[request.Signature]
	if predicted.Open != nil {
		predicted.Payment = outcome.Payment
	}
	if done && isSameTime && summarize(outcome) != "unauthenticated" && !reflect.DeepEqual(predicted, outcome) {
		f.t.Fatalf("predictOutcome gave %+v, and Apply %+v", predicted, outcome)
	}
	return outcome
}

func (f *fixture) call(caller actor, method, path string, document any) Outcome {
	f.t.Helper()
	if _, isVote := document.(api.Withdrawal); isVote && !strings.Contains(path, "?") {
		path += f.formatFreezeCount(strings.Split(path, "/")[2])
	}
	return f.submit(f.sign(caller, method, path, document))
}

// summarize returns the code of a problem or a reason, a status, "pending" or "ok".
func summarize(outcome Outcome) string {
	switch {
	case outcome.Problem != nil:
		return string(outcome.Problem.Code)
	case outcome.Payment != nil && outcome.Payment.Reason != nil:
		return string(outcome.Payment.Reason.Code)
	case outcome.Payment != nil:
		return string(outcome.Payment.Status)
	case outcome.Pending != nil:
		return "pending"
	case reflect.DeepEqual(outcome, Outcome{}):
		return "no outcome"
	}
	return "ok"
}

func summarizeError(err error) string {
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return string(problem.Code)
	}
	return must("ok", err)
}

func (f *fixture) expect(outcome Outcome, expected string) Outcome {
	f.t.Helper()
	if summary := summarize(outcome); summary != expected {
		f.t.Fatalf("got %s (problem %v, payment %+v), expected %s", summary, outcome.Problem, outcome.Payment, expected)
	}
	return outcome
}

func expectEqual[T any](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}

// newCreation puts the wallets on the chain of their payees, or on Solana if they have none.
func newCreation(document api.WalletPolicy, ids ...string) (request api.CreateWalletsRequest) {
	chainID := api.ChainSolana
	if len(document.Payees) > 0 {
		chainID = document.Payees[0].Chain
	}
	for _, id := range ids {
		request.Wallets = append(request.Wallets, api.NewWallet{ID: id, Chain: chainID, Policy: document})
	}
	return request
}

func (f *fixture) createWallets(document api.WalletPolicy, ids ...string) {
	f.t.Helper()
	f.expect(f.call(admin1, "POST", "/wallets", newCreation(document, ids...)), "ok")
	for _, batch := range f.batches {
		f.sendKeyMessages(batch.ID, logformat.KeyDealing, 1, 2, 3)
		f.sendKeyMessages(batch.ID, logformat.KeyConfirmation, 1, 2, 3)
	}
}

func (f *fixture) signKeyMessage(id logformat.KeyBatchID, operator cluster.Operator, kind logformat.KeyMessageKind, data []byte) []byte {
	batch := must(f.GetKeyBatch(id))
	if kind == logformat.KeyDealing && data == nil {
		data = must(dkg.Deal(rand.NewChaCha8([32]byte{byte(id), byte(id >> 8), byte(operator)}), batch.Batch, operator))
	}
	return logformat.AppendKeyMessage(nil, batch.SignMessage(f.GetManifest(), 0, newOperator(operator).private, operator, kind, data))
}

func (f *fixture) sendKeyMessages(id logformat.KeyBatchID, kind logformat.KeyMessageKind, operators ...cluster.Operator) {
	var commands []byte
	for _, operator := range operators {
		commands = append(commands, f.signKeyMessage(id, operator, kind, nil)...)
	}
	f.apply(commands)
}

func (f *fixture) getWallet(id string) *api.Wallet {
	return must(f.GetWallet(admin1.key, "acme", id, f.now))
}

func (f *fixture) getPayment(requestID string) Outcome {
	return Outcome{Payment: must(f.GetPayment(admin1.key, "acme", "w", requestID, f.now))}
}

func (f *fixture) expectBudget(signed, reserved api.Amount) {
	f.t.Helper()
	budget := f.getWallet("w").Budget
	expectEqual(f.t, "signed and reserved", [2]api.Amount{budget.Signed, budget.Reserved}, [2]api.Amount{signed, reserved})
}

// editWallet sends the next version of the policy of "w".
func (f *fixture) editWallet(edit func(*api.WalletPolicy)) Outcome {
	document := f.getWallet("w").Policy
	document.Version++
	if edit(&document); document.Frozen || !f.hasRule(rule.NamedFreezes) { // Some tests replay the edit in an earlier entry version.
		document.FreezeID = nil
	}
	return f.call(admin1, "PUT", "/wallets/w/policy", document)
}

func (f *fixture) editBusiness(edit func(*api.BusinessPolicy)) Outcome {
	document := *must(f.GetBusiness(admin1.key, "acme", f.now))
	document.Version++
	if edit(&document); document.Frozen || !f.hasRule(rule.NamedFreezes) { // Some tests replay the edit in an earlier entry version.
		document.FreezeID = nil
	}
	return f.call(admin1, "PUT", "", document)
}

// newPayment returns a body whose transaction has memo, so different memos give different bytes.
func (f *fixture) newPayment(walletID, memo string, payee int, amount api.Amount) api.PaymentRequest {
	intent := api.Intent{Asset: api.AssetUSDC, Payee: newPayee(payee), Amount: amount}
	transfer := f.store.LoadWallet(f.store.LoadBusiness("acme"), walletID).MakeTransfer(&intent)
	return api.PaymentRequest{Intent: intent, Transaction: must(solana.BuildTransfer(transfer, solana.BuildOptions{Memo: memo}))}
}

func (f *fixture) put(caller actor, requestID string, body api.PaymentRequest) Outcome {
	f.t.Helper()
	return f.call(caller, "PUT", "/wallets/w/payments/"+requestID, body)
}

func (f *fixture) reserve(requestID string, amount api.Amount) Outcome {
	f.t.Helper()
	return f.put(agent1, requestID, f.newPayment("w", requestID, 0, amount))
}

func (f *fixture) decide(caller actor, requestID string, decision api.Decision) Outcome {
	f.t.Helper()
	body := api.DecisionRequest{Decision: decision, Intent: f.getPayment(requestID).Payment.Intent}
	return f.call(caller, "POST", f.getDecisionPath(caller, requestID), body)
}

// getDecisionPath names caller's latest decision, if any.
func (f *fixture) getDecisionPath(caller actor, requestID string) string {
	path := "/wallets/w/payments/" + requestID + "/approvals"
	if id, found := f.getPayment(requestID).Payment.DecisionIDs[caller.key]; found {
		return path + "?previous=" + id.String()
	}
	return path
}

func newSeal(p *Payment) logformat.Seal {
	digest := p.Evaluation.Digest
	return logformat.Seal{Payment: p.ID, Digest: digest, Signers: cluster.NewOperatorSet(1, 3, 4), R: digest[:], Masked: digest}
}

func newRecord(seal logformat.Seal) logformat.Record {
	return logformat.NewRecord(&seal, bytes.Repeat(seal.R, 2))
}

// finish seals and records the payment of a signing outcome, and returns what it became.
func (f *fixture) finish(outcome Outcome) Outcome {
	f.t.Helper()
	p := f.expect(outcome, "signing").Open
	f.apply(logformat.AppendRecord(logformat.AppendSeal(nil, newSeal(p)), newRecord(newSeal(p))))
	if p.Phase == record.PhaseSigning {
		return Outcome{Payment: p.Describe(), Open: p}
	}
	return Outcome{Payment: p.Describe()}
}
