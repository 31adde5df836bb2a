package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// maxLineSize is the size of the largest response that Export can receive.
const maxLineSize = min(api.MaxAuditPageSize, math.MaxInt)

// Summary describes a verified export.
type Summary struct {
	ClusterID api.Hash      `json:"cluster_id"`
	Business  string        `json:"business"`
	Head      api.AuditHead `json:"head"`
	Operators []int         `json:"operators"`
	// Epoch and ManifestHash identify the manifest under which Operators attested the export.
	Epoch        api.KeyEpoch `json:"epoch,omitzero"`
	ManifestHash api.Hash     `json:"manifest_hash"`
	// Range is that of the export, if it has one. The counts of changes and recoveries still cover the whole history.
	Range *Range `json:"range,omitzero"`
	// LastTime is that of the last event, or the end of Range if that is earlier. The export proves nothing about later times.
	LastTime time.Time `json:"last_time"`

	ChangeCount   uint64     `json:"changes"`
	SignedCount   uint64     `json:"signed_payments"`
	SignedAmount  api.Amount `json:"signed_amount"`
	RefusedCount  uint64     `json:"refused_payments"`
	FailedCount   uint64     `json:"failed_payments"`
	ApprovalCount uint64     `json:"approvals"`
	// WithdrawalCount is the number of signed payments that are withdrawals.
	WithdrawalCount uint64 `json:"withdrawals"`
	// InternalAmount is the part of SignedAmount that internal transfers have moved.
	InternalAmount api.Amount `json:"internal_amount,omitzero"`
	// InvalidSignatureCount is the number of failed payments whose record has an invalid signature.
	InvalidSignatureCount uint64 `json:"invalid_signatures"`
	// RecoveryCount is the number of freezes after a recovery, before each of which events may be missing.
	RecoveryCount uint64 `json:"recoveries"`
}

// A Visitor receives each event and the head after it. Neither is verified until Verify returns nil.
type Visitor func(event *api.Event, head api.AuditHead) error

// verifier replays one export.
type verifier struct {
	// manifest is the one that the caller trusts, and manifests the chain that contains it.
	manifest  *cluster.Manifest
	manifests *cluster.ManifestChain
	// eventManifest is that of the latest event's epoch.
	eventManifest *cluster.Manifest
	chains        map[api.Chain]chain.Chain
	header        Header
	head          api.AuditHead
	summary       Summary
	visit         Visitor
	records       *inspect.RecordReader
	policies      policyHistory
	// derived holds the wallet policies that must come next, because the last change implies them.
	derived []*api.Change
	batch   batchEffects
	// addresses holds the wallets whose proofs are valid, and roots the Merkle roots that three operators signed.
	addresses map[string]api.Address
	roots     map[api.Hash]bool
	// countedVotes holds the signatures of the requests of all changes so far.
	countedVotes map[[ed25519.SignatureSize]byte]bool
	// unreported holds the events whose payments' signatures are not verified yet.
	unreported []checkedEvent
	excerptState
}

func newChains(manifest *cluster.Manifest) map[api.Chain]chain.Chain {
	return map[api.Chain]chain.Chain{api.ChainSolana: solana.NewForNetwork(manifest.Solana), api.ChainBase: evm.New(manifest.Base)}
}

func newVerifier(manifest *cluster.Manifest, chains map[api.Chain]chain.Chain, visit Visitor) *verifier {
	return &verifier{
		manifest: manifest, chains: chains, visit: visit, policies: policyHistory{wallets: make(map[string]*walletHistory)},
		addresses: make(map[string]api.Address), roots: make(map[api.Hash]bool), countedVotes: make(map[[ed25519.SignatureSize]byte]bool),
	}
}

// Verify checks an export in one pass. Its memory grows with the changes, the payments that a person decided
// and each wallet's days with payments. visit may be nil.
func Verify(manifest *cluster.Manifest, export io.Reader, visit Visitor) (*Summary, error) {
	v := newVerifier(manifest, newChains(manifest), visit)
	err := v.readLines(export)
	if err == nil {
		err = cmp.Or(v.reportEvents(), v.policies.checkAgentCaps())
	}
	if err != nil {
		return nil, err
	}
	return &v.summary, nil
}

// errUnknownRecord marks a failure to decode, because the export's format has one name for all kinds of record.
var errUnknownRecord = errors.New("the record is forged or of a later release, so verify it with the cluster's release")

// VerifyFile is Verify for the export at path.
func VerifyFile(manifest *cluster.Manifest, path string, visit Visitor) (*Summary, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	summary, err := Verify(manifest, file, visit)
	if _, isFileError := errors.AsType[*fs.PathError](err); isFileError || errors.Is(err, errUnknownRecord) {
		return nil, fmt.Errorf("%s cannot be verified: %w", path, err)
	} else if err != nil {
		return nil, fmt.Errorf("%s is not valid: %w", path, err)
	}
	return summary, nil
}

func (v *verifier) readLines(export io.Reader) error {
	scanner := bufio.NewScanner(export)
	scanner.Buffer(nil, maxLineSize)
	number := 1
	for read := v.readHeader; scanner.Scan(); read, number = v.readLine, number+1 {
		if number > 1 && len(bytes.TrimSpace(scanner.Bytes())) == 0 {
			continue
		}
		if err := read(scanner.Bytes()); err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
	}
	if err := scanner.Err(); err != nil {
		return fmt.Errorf("line %d: %w", number, err)
	}
	if number == 1 {
		return errors.New("the export is empty")
	}
	if err := v.checkEnd(); err != nil {
		return fmt.Errorf("line %d: the export ends: %w", number, err)
	}
	return nil
}

func (v *verifier) checkEnd() error {
	if v.header.Range != nil {
		return v.finishRange()
	}
	return checkChain(v.head, &v.header)
}

func (v *verifier) readHeader(data []byte) (err error) {
	header, clusterID := &v.header, api.Hash(v.manifest.ComputeClusterID())
	if err := json.Unmarshal(data, header, json.RejectUnknownMembers(true)); err != nil {
		return err
	}
	if !slices.Contains([]string{exportFormatV1, exportFormat, exportFormatWithChain, exportFormatWithRange}, header.Format) || header.ClusterID != clusterID {
		return fmt.Errorf("format is %.80q and cluster_id is %s: expected at most %q and the manifest's %s", header.Format, header.ClusterID, exportFormatWithRange, clusterID)
	}
	if hasRange := header.Range != nil; hasRange != (header.Format == exportFormatWithRange) || hasRange && (header.Head.Hash != api.Hash{} || header.Attestations != nil) {
		return fmt.Errorf("format %q requires a range, and no hash or attestations of the head. Other formats have no range", exportFormatWithRange)
	}
	if v.manifests, err = header.verifyManifests(v.manifest); err != nil {
		return err
	}
	attesting := v.manifests.GetNewest()
	operators, err := header.checkAttestations(attesting)
	if err != nil && header.Range == nil {
		return fmt.Errorf("attestations: %w", err)
	}
	v.summary = Summary{
		ClusterID: clusterID, Epoch: attesting.Epoch, ManifestHash: v.manifests.GetNewestHash(), Business: header.Business, Head: header.Head, Operators: operators,
		Range: header.Range,
	}
	v.head, v.records = startChain(header), inspect.NewRecordReader(v.manifest, v.chains, header.Business)
	v.eventManifest = v.manifests.GetFirst()
	return nil
}

// verifyManifests returns the export's chain if that contains pinned. So no key from before pinned can attest an export.
func (h *Header) verifyManifests(pinned *cluster.Manifest) (manifests *cluster.ManifestChain, err error) {
	if h.Chain == nil && pinned.Epoch == 0 {
		return cluster.NewManifestChain(pinned)
	}
	hash, epoch := h.ClusterID, api.KeyEpoch(0)
	if h.Chain != nil {
		if manifests, err = h.Chain.Verify(pinned.ComputeClusterID()); err != nil {
			return nil, fmt.Errorf("chain: %w", err)
		}
		hash, epoch = manifests.GetNewestHash(), manifests.GetNewest().Epoch
	}
	//guard:reject K3 TestVerifyRequiresPinnedManifest
	if manifests == nil || !manifests.ContainsManifest(pinned.ComputeHash()) {
		return nil, fmt.Errorf("the export is attested under manifest %s of epoch %d: expected the given manifest of epoch %d or a successor of it", hash, epoch, pinned.Epoch)
	}
	return manifests, nil
}

func (h *Header) checkAttestations(manifest *cluster.Manifest) (operators []int, err error) {
	return checkQuorum(manifest, api.AppendAuditStatement(nil, h.ClusterID, h.Business, h.Head), h.Attestations)
}

// checkQuorum requires that all signatures are valid, and that they are those of at least three operators.
func checkQuorum(manifest *cluster.Manifest, statement []byte, signatures []api.OperatorSignature) (operators []int, err error) {
	var signers cluster.OperatorSet
	for _, signed := range signatures {
		operator := cluster.Operator(signed.Operator)
		if signed.Operator < 1 || signed.Operator > cluster.OperatorCount || len(signed.Signature) != ed25519.SignatureSize ||
			!manifest.VerifyStatement(operator, statement, [ed25519.SignatureSize]byte(signed.Signature)) {
			return nil, fmt.Errorf("the signature of operator %d is invalid", signed.Operator)
		}
		signers = signers.With(operator)
	}
	if operators = signers.ListNumbers(); len(operators) < cluster.Threshold {
		return nil, fmt.Errorf("operators %v signed, expected at least %d", operators, cluster.Threshold)
	}
	return operators, nil
}

func (v *verifier) readLine(data []byte) error {
	var next line
	if err := json.Unmarshal(data, &next, json.RejectUnknownMembers(true)); err != nil {
		return err
	}
	switch isRecord, hasRange := next.Sequence != 0 || next.Record != nil, v.header.Range != nil; {
	case next.Wallet != nil && next.Excerpt == nil && !isRecord:
		return v.readWallet(next.Wallet)
	case hasRange && next.Excerpt != nil && next.Wallet == nil && !isRecord:
		return v.readExcerpt(next.Excerpt)
	case hasRange && next.Excerpt == nil && next.Wallet == nil:
		if err := v.readRangeRecord(api.AuditRecord{Sequence: next.Sequence, Record: next.Record}); err != nil {
			return fmt.Errorf("record %d: %w", next.Sequence, err)
		}
		return nil
	case next.Wallet != nil || next.Excerpt != nil || next.Sequence != v.head.Count+1:
		return fmt.Errorf("sequence is %d: expected a wallet or record %d", next.Sequence, v.head.Count+1)
	}
	v.head = extendChain(v.head, next.Record)
	if checksum := formatChecksum(v.head); next.Checksum != "" && next.Checksum != checksum {
		return fmt.Errorf("record %d was changed or moved: the chain has checksum %s, expected %.20q", next.Sequence, checksum, next.Checksum)
	}
	if err := v.readRecord(next.Record); err != nil {
		return fmt.Errorf("record %d: %w", next.Sequence, err)
	}
	return nil
}

func (v *verifier) readWallet(wallet *walletLine) error {
	// The attested head does not cover the addresses, so a proof of an earlier epoch could be forged with leaked keys.
	if err := v.manifests.CheckNewestEpoch(wallet.Proof.Epoch); err != nil {
		return fmt.Errorf("address_proof of wallet %.160q: %w", wallet.ID, err)
	}
	return v.verifyAddress(wallet)
}

// verifyAddress verifies a proof under the manifest of the epoch that it names.
func (v *verifier) verifyAddress(wallet *walletLine) error {
	root := wallet.Proof.ComputeRoot(api.HashWalletLeaf(v.header.Business, wallet.ID, wallet.Address))
	manifest, err := v.manifests.GetManifest(wallet.Proof.Epoch)
	if err == nil && !v.roots[root] {
		_, err = checkQuorum(manifest, api.AppendWalletsStatement(nil, v.header.ClusterID, root), wallet.Proof.Signatures)
	}
	if err != nil {
		return fmt.Errorf("address_proof of wallet %.160q: %w", wallet.ID, err)
	}
	v.roots[root], v.addresses[wallet.ID] = true, wallet.Address
	return nil
}

// enterEpoch selects the manifest for the next event. Epochs never decrease, so a removed key cannot act again.
func (v *verifier) enterEpoch(epoch api.KeyEpoch) (err error) {
	//guard:reject K3 TestEventsAreVerifiedInTheirEpochs
	if epoch < v.eventManifest.Epoch {
		return fmt.Errorf("its key epoch %d is before that of the previous record, %d", epoch, v.eventManifest.Epoch)
	}
	//guard:effect K3 TestEventsAreVerifiedInTheirEpochs
	v.eventManifest, err = v.manifests.GetManifest(epoch)
	return err
}

func (v *verifier) readRecord(encoded []byte) error {
	stored, err := record.DecodeEvent(encoded)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnknownRecord, err)
	}
	return v.checkEvent(stored)
}

// checkEvent checks the event at v.head.
func (v *verifier) checkEvent(stored *record.Event) (err error) {
	if err := v.enterEpoch(stored.KeyEpoch); err != nil {
		return err
	}
	event := &api.Event{Sequence: stored.SequenceOffset + v.head.Count, Time: time.UnixMilli(stored.Time).UTC()}
	switch {
	case len(v.derived) > 0:
		event.Change, err = v.checkDerivedChange(stored)
	case stored.Pending != nil:
		event.PendingChange = stored.Pending
	case v.batch.batch != nil && stored.Change != nil && stored.Change.Cause != api.Hash{}:
		event.Change, err = v.checkBatchEffect(stored)
	case stored.Change != nil:
		v.batch = batchEffects{}
		event.Change, err = v.checkChange(stored.Change, stored.Time)
	default:
		event.Payment, err = v.checkDecidedPayment(stored.Payment)
	}
	if err != nil {
		return err
	}
	if event.Payment != nil {
		event.CapWarnings = stored.Payment.ListCapWarnings()
	} else if event.Change != nil && stored.Change.FreezeAll != nil { // No event has the operators' estimate.
		event.Change.LostSince, event.RecoveryID = time.UnixMilli(1).UTC(), stored.GetRecoveryID()
	}
	if event.Time.Before(v.summary.LastTime) {
		return fmt.Errorf("its time %v is before that of the previous record, %v", event.Time, v.summary.LastTime)
	}
	checked := checkedEvent{Event: event, head: v.head}
	if v.summary.LastTime = event.Time; event.Payment != nil {
		checked.address, checked.supersedesRefusal = v.addresses[event.Payment.Wallet], stored.Payment.SupersedesRefusal()
	}
	if v.unreported = append(v.unreported, checked); len(v.unreported) < maxUnreportedEvents {
		return nil
	}
	return v.reportEvents()
}
