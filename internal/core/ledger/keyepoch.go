package ledger

import (
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// GetManifest returns the manifest in force after the last applied command.
func (l *Ledger) GetManifest() *cluster.Manifest { return l.store.Manifest }

// GetManifests returns the chain that ends with the result of GetManifest.
func (l *Ledger) GetManifests() *cluster.ManifestChain { return l.store.Manifests }

// GetSelectedSuccessor returns the proposal that the log has selected and not yet switched to, with the statement that
// continuing operators attest. The proposal is nil if there is none, and until the entry that selects it has been applied.
func (l *Ledger) GetSelectedSuccessor() (*cluster.Proposal, logformat.SwitchStatement) {
	if l.epoch.Proposal == nil {
		return nil, logformat.SwitchStatement{}
	}
	proposal, err := cluster.ParseProposal(l.epoch.Proposal)
	if err != nil {
		l.store.Fail(err)
	}
	hash := l.GetStoredHash(l.epoch.ProposalIndex)
	if hash == nil || l.store.Err != nil {
		return nil, logformat.SwitchStatement{}
	}
	return proposal, logformat.SwitchStatement{
		Shard: l.store.Shard, SuccessorHash: proposal.Manifest.ComputeHash(), Index: l.epoch.ProposalIndex, HeadHash: [storedHashSize]byte(hash),
	}
}

// VerifyProposal returns the proposal in the Data of a logformat.ProposeEpoch, if it may follow the manifest in force at
// the Unix time now, in milliseconds. Shard 0 takes a certificate too, because it may be restored from before its selection.
func (l *Ledger) VerifyProposal(data []byte, now int64) (*cluster.Proposal, error) {
	//guard:require K2 TestOnlyShardZeroSelectsWithoutACertificate
	if proposal, err := cluster.ParseProposal(data); err == nil && l.store.Shard == 0 {
		return proposal, l.store.Manifests.VerifyProposal(proposal, now)
	}
	certificate, err := cluster.ParseCertificate(data)
	if err != nil {
		return nil, err
	}
	_, err = l.store.Manifests.Extend(data)
	return &certificate.Proposal, err
}

func (l *Ledger) applyProposeEpoch(command *logformat.ProposeEpoch) {
	//guard:reject K2 TestFirstValidProposalSelectsTheSuccessor
	if l.epoch.Proposal != nil {
		return
	}
	if proposal, err := l.VerifyProposal(command.Data, l.meta.Head.Time); err == nil {
		l.epoch.Proposal, l.epoch.ProposalIndex = proposal.Encode(), l.meta.Head.Index
		l.saveEpochProgress()
	}
}

func (l *Ledger) applySwitchEpoch(command *logformat.SwitchEpoch) {
	//guard:reject K2 TestSwitchNeedsThreeContinuingAttestationsOfTheSelection only=statement
	if proposal, statement := l.GetSelectedSuccessor(); proposal == nil || command.Statement != statement {
		return
	}
	if manifests, err := command.Verify(l.store.Manifests, l.store.Shard); err == nil {
		l.switchEpoch(manifests, command.Certificate)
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
	l.epoch.Proposal, l.epoch.ProposalIndex = nil, 0
	l.epoch.LastOldBatch, l.epoch.PendingOriginCount = l.meta.LastKeyBatch, uint64(l.meta.LastKeyBatch)-l.epoch.AuxiliaryBatchCount
	l.saveEpochProgress()
}

func (l *Ledger) saveEpochProgress() {
	l.store.SaveEpochProgress(&l.epoch)
	l.verdicts = append(l.verdicts, verdictKeyEpoch)
}
