package recovery

import (
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node"
)

// Each file carries the certificates of its key epoch. A participant adopts the longest chain that it reads, so a recovery
// takes place in the newest epoch that any participant knows, and switches each planned shard to that.
//
// Of two certified successors, the operators choose one by storing its chain. A log with the other one is a side of a fork.

func (p *Participant) listSuccessors() [][]byte { return p.credentials.Manifests.Encode().Successors }

func (p *Participant) getNewestManifest() *cluster.Manifest {
	return p.credentials.Manifests.GetNewest()
}

// adoptChain verifies the certificates of a file, and returns the manifest under which that is signed.
func (p *Participant) adoptChain(successors [][]byte) (*cluster.Manifest, error) {
	offered, err := cluster.EncodedChain{Manifest: p.manifest.Encode(), Successors: successors}.Verify(p.clusterID)
	if err != nil {
		return nil, err
	}
	merged, err := p.credentials.Manifests.Merge(offered)
	if err != nil {
		return nil, fmt.Errorf("%w: agree on one, store its chain.json on every node, and run inspect again", err)
	}
	p.credentials = p.credentials.Extend(merged)
	return offered.GetNewest(), nil
}

// adoptLoggedChain adopts each epoch to which a replica's log switches, also after its commit index. The ledger would ignore
// a freeze that is signed in an earlier one. It records in described if the log has a rejected successor instead.
func (p *Participant) adoptLoggedChain(applied *appliedLog, described *Log) error {
	manifests := applied.GetManifests()
	for index := applied.GetHead().Index + 1; index <= applied.stored.LastIndex; index++ {
		commands, _ := new(logformat.CommandDecoder).DecodeCommands(applied.readPayload(index)) // The ledger too stops at a malformed one.
		for _, command := range commands {
			var certificates [][]byte
			switch command := command.(type) {
			case *logformat.SwitchEpoch:
				certificates = [][]byte{command.Certificate}
			case *logformat.RecoverEpochs:
				certificates = command.Successors
			}
			for _, certificate := range certificates {
				if extended, err := manifests.Extend(certificate); err == nil {
					//guard:effect K3 sim.TestRecoveryLearnsTheEpochFromTheLog
					manifests = extended
				}
			}
		}
	}
	if described.HasRejectedSwitch = p.isRejected(manifests); !described.HasRejectedSwitch {
		if _, err := p.adoptChain(manifests.Encode().Successors); err != nil {
			return err
		}
	}
	described.HasRejectedCertificate = described.HasRejectedSwitch || p.isRejected(applied.GetCertifiedManifests())
	// Its operators may have erased the key files that the other successor would reshare from.
	//guard:reject K2 sim.TestRecoveryRejectsNoSuccessorThatHasRetiredAShard
	if retiring := manifests.Truncate(described.OldestKeyEpoch); p.isRejected(retiring) {
		return fmt.Errorf("the log has retired the shares from before manifest %s, which the stored chain.json lacks: all operators must use the chain with that manifest",
			retiring.GetNewestHash())
	}
	return nil
}

// isRejected reports whether manifests conflicts with the participant's chain.
func (p *Participant) isRejected(manifests *cluster.ManifestChain) bool {
	_, err := p.credentials.Manifests.Merge(manifests)
	return err != nil
}

// hasManifestConflict reports whether some nodes have followed a rejected successor. They exchanged no heads with the others, in any shard.
func hasManifestConflict(reports []*Report) bool {
	return slices.ContainsFunc(reports, func(report *Report) bool {
		return slices.ContainsFunc(report.Logs, func(log Log) bool { return log.HasRejectedCertificate && log.Quarantine == "" })
	})
}

// checkOwnKey returns an error unless signStatement signs in the newest epoch.
func (p *Participant) checkOwnKey() error {
	switch epoch := p.getNewestManifest().Epoch; {
	case p.credentials.HasDeparted():
		return fmt.Errorf("this operator has no slot in key epoch %d: another operator can use a copy of its data_dir", epoch)
	case !p.credentials.IsCurrent():
		return fmt.Errorf("the key file of key epoch %d is not beside key_file", epoch)
	}
	return nil
}

func (p *Participant) signStatement(statement []byte) []byte {
	return new(p.credentials.Manifest.SignStatement(p.credentials.Identity, statement))[:]
}

// checkNewestEpoch rejects a file of an earlier epoch, whose keys may have leaked.
func (p *Participant) checkNewestEpoch(successors [][]byte) error {
	//guard:reject K3 sim.TestRecoveryTakesPlaceInTheNewestKnownEpoch
	if epoch := p.getNewestManifest().Epoch; len(successors) < int(epoch) {
		return fmt.Errorf("it is of key epoch %d, expected %d: run inspect on that node again, with the other nodes' reports", len(successors), epoch)
	}
	return nil
}

// listMissingKeyEpochs returns the epochs for whose shares the node has no key file.
func (p *Participant) listMissingKeyEpochs() (epochs []api.KeyEpoch) {
	for manifest := range p.credentials.Manifests.All() {
		if p.keyFiles.FindKeyFile(manifest) == nil {
			epochs = append(epochs, manifest.Epoch)
		}
	}
	return epochs
}

// checkSourceOpens returns an error if the reports show that no three operators can open some shares of source.
func (p *Participant) checkSourceOpens(source *Log, reports []*Report) error {
	for epoch := source.OldestKeyEpoch; epoch <= min(source.KeyEpoch, p.getNewestManifest().Epoch); epoch++ {
		var reporting, holding cluster.OperatorSet
		for _, report := range reports {
			if reporting = reporting.With(report.Operator); !slices.Contains(report.MissingKeyEpochs, epoch) {
				holding = holding.With(report.Operator)
			}
		}
		//guard:reject K6 sim.TestRecoveryRefusesABackupWhoseKeyFilesAreErased
		if lacking := reporting &^ holding; lacking.Len() > cluster.OperatorCount-cluster.Threshold {
			return fmt.Errorf("the newest log of shard %d has shares of key epoch %d, and operators %v lack that epoch's key file: supply those files, or a later backup",
				source.Shard, epoch, lacking.ListNumbers())
		}
	}
	return nil
}

// buildEpochCommand returns, without signatures, the command that precedes the others of plan.
func (p *Participant) buildEpochCommand(plan Plan) *logformat.RecoverEpochs {
	return &logformat.RecoverEpochs{Index: plan.Index + 1, Successors: p.listSuccessors()}
}

// checkDataDirectoryOwner keeps a newcomer from continuing its predecessor's replicas. Those of another slot get new IDs anyway.
// It writes nothing. isUnclaimed says that store exists, and has no replica of this slot.
func (p *Participant) checkDataDirectoryOwner(store Store) (isUnclaimed bool, _ error) {
	opened, exists := store.(diskStore)
	for _, shard := range store.ListShards() {
		if _, stored, _, err := openReplica(store, shard); err != nil || stored.ID.Node().Operator() == p.node.Operator() {
			return false, node.ClaimDataDirectory(p.settings, opened.Store, p.credentials)
		}
	}
	return exists, nil
}
