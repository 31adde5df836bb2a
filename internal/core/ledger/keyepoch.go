package ledger

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// GetManifest returns the manifest in force after the last applied command.
func (l *Ledger) GetManifest() *cluster.Manifest { return l.store.Manifest }

// GetManifests returns the chain that ends with the result of GetManifest.
func (l *Ledger) GetManifests() *cluster.ManifestChain { return l.store.Manifests }

// selection is the decoded state.EpochProgress.Proposal.
type selection struct {
	proposal  *cluster.Proposal
	statement logformat.SwitchStatement
	// manifests ends with the successor. It is nil until the log has the certificate.
	manifests *cluster.ManifestChain
}

// loadSelection returns the zero value if the log has selected no successor.
func (l *Ledger) loadSelection() *selection {
	if index := l.epoch.ProposalIndex; index == 0 {
		l.selection = selection{}
	} else if index != l.selection.statement.Index {
		proposal, manifests, err := l.decodeProposal(l.epoch.Proposal)
		if l.selection = (selection{}); err != nil {
			l.store.Fail(err)
		} else {
			l.selection = selection{proposal, logformat.SwitchStatement{Shard: l.store.Shard, SuccessorHash: proposal.Manifest.ComputeHash(), Index: index}, manifests}
		}
	}
	return &l.selection
}

// GetCertifiedManifests returns the result of GetManifests, with the selected successor if the log has its certificate.
func (l *Ledger) GetCertifiedManifests() *cluster.ManifestChain {
	return cmp.Or(l.loadSelection().manifests, l.store.Manifests)
}

// GetSelectedSuccessor returns the proposal that the log has selected and not yet switched to, with the statement that
// continuing operators attest. The proposal is nil if there is none, and until the entry that selects it has been applied.
func (l *Ledger) GetSelectedSuccessor() (*cluster.Proposal, logformat.SwitchStatement) {
	selected := l.loadSelection()
	if selected.proposal != nil && selected.statement.HeadHash == [storedHashSize]byte{} {
		hash := l.epoch.ProposalHash
		if len(hash) != storedHashSize || l.store.Err != nil {
			return nil, logformat.SwitchStatement{}
		}
		selected.statement.HeadHash = [storedHashSize]byte(hash)
	}
	return selected.proposal, selected.statement
}

// decodeProposal verifies a certificate, and returns the chain with it. Of a candidate it verifies only the readiness.
func (l *Ledger) decodeProposal(data []byte) (*cluster.Proposal, *cluster.ManifestChain, error) {
	//guard:require K2 TestOnlyShardZeroSelectsWithoutACertificate only=Shard
	if candidate, err := cluster.ParseCandidate(data); err == nil && l.store.Shard == 0 {
		return &candidate.Proposal, nil, candidate.VerifyReadiness()
	}
	certificate, err := cluster.ParseCertificate(data)
	if err != nil {
		return nil, nil, err
	}
	manifests, err := l.store.Manifests.Extend(data)
	return &certificate.Proposal, manifests, err
}

// CheckProposal returns an error unless a logformat.ProposeEpoch with data has an effect at the Unix time now, in milliseconds.
// A certificate supersedes a bare proposal, also of another manifest: shard 0 may be restored from before the certified selection.
func (l *Ledger) CheckProposal(data []byte, now int64) error {
	selected := l.loadSelection()
	proposal, manifests, err := l.decodeProposal(data)
	switch {
	case err != nil:
		return err
	//guard:reject K2 TestFirstValidProposalSelectsTheSuccessor
	case selected.manifests != nil || selected.proposal != nil && manifests == nil:
		return fmt.Errorf("manifest %s is already selected", selected.statement.SuccessorHash)
	case manifests == nil:
		return l.store.Manifests.VerifyProposal(proposal, now)
	}
	return nil
}

func (l *Ledger) applyProposeEpoch(command *logformat.ProposeEpoch) {
	if l.epoch.ProposalIndex != l.meta.Head.Index && l.CheckProposal(command.Data, l.meta.Head.Time) == nil {
		l.epoch.Proposal, l.epoch.ProposalIndex, l.epoch.ProposalHash = bytes.Clone(command.Data), l.meta.Head.Index, nil
		l.saveEpochProgress()
	}
}

// recordProposalHash follows each entry.
func (l *Ledger) recordProposalHash() {
	if l.epoch.ProposalIndex == l.meta.Head.Index {
		l.epoch.ProposalHash = bytes.Clone(l.meta.Head.Hash[:storedHashSize])
		l.store.SaveEpochProgress(&l.epoch)
	}
}

func (l *Ledger) applySwitchEpoch(command *logformat.SwitchEpoch) {
	//guard:reject K2 TestSwitchNeedsThreeContinuingAttestationsOfTheSelection only=statement
	if proposal, statement := l.GetSelectedSuccessor(); proposal == nil || command.Statement != statement {
		return
	}
	// Package fork needs the attested entry to be one that activates the epoch.
	//guard:reject K7 TestSwitchNeedsTheCertificateInTheAttestedEntry
	if l.selection.manifests == nil {
		return
	}
	// The Void of a round needs signatures of the operators that could vote in it. A voided payment may wait for a client to
	// confirm the time, and takes the keys of any epoch.
	//guard:reject K7 TestEpochSwitchWaitsForUndecidedRounds
	if l.FindOldestUndecidedRound() != nil {
		return
	}
	if manifests, err := command.Verify(l.store.Manifests, l.store.Shard); err == nil {
		l.switchEpoch(manifests, command.Certificate)
	}
}

func (l *Ledger) applyRecoverEpochs(command *logformat.RecoverEpochs) {
	missing := command.Successors[min(int(l.store.Manifest.Epoch), len(command.Successors)):]
	chains := []*cluster.ManifestChain{l.store.Manifests}
	for i, certificate := range missing {
		extended, err := chains[i].Extend(certificate)
		if err != nil {
			return
		}
		chains = append(chains, extended)
	}
	//guard:reject K7 TestRecoverySwitchNeedsThreeSignaturesOfTheNewestEpoch
	if !l.isSignedForThisEntry(chains[len(missing)].GetNewest(), command.Index, command.MakeStatement(l.store.Shard), &command.Signatures) {
		return
	}
	for i, certificate := range missing {
		l.switchEpoch(chains[i+1], certificate)
	}
}

// switchEpoch puts in force the successor that certificate has added to manifests. Its work does not grow with the state.
func (l *Ledger) switchEpoch(manifests *cluster.ManifestChain, certificate []byte) {
	for operator := range (cluster.AllOperators &^ manifests.GetContinuingOperators(l.store.Manifest.Epoch)).All() {
		// The departed operator may have used the highest nonce, so that its successor could sign no recovery.
		l.meta.FreezeNonces[operator-1] = min(l.meta.FreezeNonces[operator-1], maxNonceTime)
	}
	//guard:effect K3 TestManifestInForceFollowsTheLog
	l.store.SwitchManifest(manifests, certificate)
	l.epoch.Proposal, l.epoch.ProposalIndex, l.epoch.ProposalHash = nil, 0, nil
	l.epoch.LastOldBatch, l.epoch.PendingOriginCount = l.meta.LastKeyBatch, uint64(l.meta.LastKeyBatch)-l.epoch.AuxiliaryBatchCount
	l.saveEpochProgress()
}

func (l *Ledger) saveEpochProgress() {
	l.store.SaveEpochProgress(&l.epoch)
	l.verdicts = append(l.verdicts, verdictKeyEpoch)
}
