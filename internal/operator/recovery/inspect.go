package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/node/storage"
)

// An inspection builds one report.
type inspection struct {
	*Participant
	report *Report
	// others holds the logs of the earlier reports.
	others map[cluster.Shard][]Log
	// sealBudget is what remains of maxForkSealsPerReport.
	sealBudget int
	// statelessLogs holds the store's logs whose state is damaged. A quarantined copy can have their earlier entries.
	statelessLogs map[cluster.Shard]disk.Log
}

// Inspect describes each copy of a log in the node's data directory, and compares it with the heads in earlier, the reports of
// a first run. It changes no file there. A damaged log is described as Apply will repair it, and its intact entries are written
// to salvageDirectory, unless that is empty.
func (p *Participant) Inspect(earlier []*Report, salvageDirectory string) (_ *Report, err error) {
	paths, listErr := p.listStoredApprovals(appliedInfix)
	applied, readErr := p.readOwnApprovals(paths...)
	names, err := storage.ListQuarantinedCopies(p.settings.DataDir)
	if err := cmp.Or(listErr, readErr, err); err != nil {
		return nil, err
	}
	stores := storeSet{Participant: p, overlayParent: p.settings.DataDir}
	if _, err := os.Stat(stores.overlayParent); err != nil {
		stores.overlayParent = os.TempDir()
	}
	defer stores.close(&err)
	store, err := stores.openOwnCopy("", salvageDirectory)
	if err == nil {
		_, err = p.checkDataDirectoryOwner(store)
	}
	if err != nil {
		return nil, err
	}
	i, err := p.startInspection(store, earlier, applied)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		copySalvageDirectory := salvageDirectory
		if salvageDirectory != "" { // Its log may conflict with the store's.
			copySalvageDirectory = filepath.Join(salvageDirectory, name)
		}
		if err := i.addQuarantinedCopy(stores.overlayParent, name, copySalvageDirectory); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return i.finish(store)
}

// InspectStore is Inspect for an opened store, without quarantined copies. applied holds the approvals of earlier recoveries.
func (p *Participant) InspectStore(store Store, earlier []*Report, applied ...*SignedPlan) (*Report, error) {
	i, err := p.startInspection(store, earlier, applied)
	if err != nil {
		return nil, err
	}
	return i.finish(store)
}

func (p *Participant) startInspection(store Store, earlier []*Report, applied []*SignedPlan) (*inspection, error) {
	others, err := p.groupLogs(earlier)
	if err != nil {
		return nil, err
	}
	i := &inspection{Participant: p, others: others, sealBudget: maxForkSealsPerReport, statelessLogs: map[cluster.Shard]disk.Log{}, report: &Report{
		header: p.newHeader(reportFormat), Operator: p.node.Operator(), Node: p.node.Number(), IsRestored: store.Trust() == disk.TrustRestored,
		Time: uint64(p.now().UnixMilli()), AppliedPlans: listPreviousPlans(applied),
	}}
	return i, i.addLogs(store, "")
}

func (i *inspection) finish(store Store) (*Report, error) {
	if err := i.checkOwnKey(); err != nil { // A log may have shown a later epoch.
		return nil, err
	}
	i.inspectSegments(store, i.report)
	i.report.Successors, i.report.MissingKeyEpochs = i.listSuccessors(), i.listMissingKeyEpochs()
	i.report.Signature = i.signStatement(i.report.buildStatement())
	return i.report, nil
}

func (i *inspection) addQuarantinedCopy(overlayParent, name, salvageDirectory string) (err error) {
	stores := storeSet{Participant: i.Participant, overlayParent: overlayParent}
	defer stores.close(&err)
	copied, err := stores.openOwnCopy(name, salvageDirectory)
	if errors.Is(err, disk.ErrCorrupt) || errors.Is(err, storage.ErrOtherCluster) {
		i.logger.Warn("the report lacks a quarantined copy that cannot be opened", "copy", name, "error", err)
		return nil
	} else if err != nil {
		return err
	}
	return i.addLogs(copied, name)
}

func (i *inspection) addLogs(store Store, quarantineName string) error {
	for _, shard := range store.ListShards() {
		described, err := i.inspectShard(store, shard, quarantineName)
		// The other shards' recovery must not wait for this one.
		if errors.Is(err, disk.ErrCorrupt) {
			i.logger.Warn("the report lacks a damaged replica", "shard", shard, "copy", described.getName(), "error", err)
			if described, err = (Log{}), nil; quarantineName == "" {
				i.statelessLogs[shard], _, err = store.OpenShard(shard)
			}
		}
		if err != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
		if i.sealBudget -= len(described.ForkSeals); described.LastIndex > 0 || described.Term > 0 {
			i.report.Logs = append(i.report.Logs, described)
		}
	}
	return nil
}

func (i *inspection) inspectShard(store Store, shard cluster.Shard, quarantineName string) (Log, error) {
	log, stored, appliedIndex, err := openReplica(store, shard)
	described := Log{
		Shard: shard, Quarantine: quarantineName, Replica: uint64(stored.ID), IsMember: stored.IsMember, Term: stored.Term,
		BaseIndex: stored.BaseIndex, LastIndex: stored.LastIndex, LastTerm: stored.LastTerm,
		IsRecoveryUnfinished: stored.IsRecoveryUnfinished, IsIncomplete: stored.IsIncomplete,
	}
	//guard:require I8 TestQuarantinedCopyIsNoVoter only=TrustRestored
	if store.Trust() == disk.TrustRestored || stored.ID.Node() != i.node {
		described.Replica, described.IsMember = uint64(stored.DeriveID(i.node, uint64(i.now().UnixMilli()))), false
	}
	if err != nil {
		return described, err
	}
	if described.RecoveryIndex, described.RecoveryTime, err = replica.FindCommittedRecovery(i.getScope(shard), log, appliedIndex); err != nil {
		return described, err
	}
	voters, err := replica.ListStableVoters(i.getScope(shard), log, appliedIndex)
	if err != nil {
		return described, err
	}
	for _, voter := range voters {
		described.Voters = append(described.Voters, voter.String())
	}
	if quarantineName != "" {
		i.inspectLogSegments(store, &described)
	}
	err = i.inspectHeads(store, &described, []byte(stored.HostState))
	return described, err
}

// openReplica returns a shard's log, its description, and the applied index of its stored state.
func openReplica(store Store, shard cluster.Shard) (disk.Log, replica.Survivor, uint64, error) {
	log, state, err := store.OpenShard(shard)
	if err != nil {
		return nil, replica.Survivor{}, 0, err
	}
	stored, inspectErr := replica.InspectLog(log)
	appliedIndex, err := inspect.ReadAppliedIndex(state)
	return log, stored, appliedIndex, cmp.Or(inspectErr, err)
}

// compareLogs completes described with its comparison to the logs of the earlier reports, and with the seals that they may lack.
func (i *inspection) compareLogs(applied *appliedLog, described *Log) error {
	others := i.others[described.Shard]
	var commonIndexes []uint64
	for _, other := range others {
		if described.findComparison(other.getHead()) == nil {
			described.Compared = append(described.Compared, applied.compareHead(other.getHead()))
		}
		if !described.findComparison(other.getHead()).IsOnLog && !other.isAbandonedBy(described) {
			commonIndexes = append(commonIndexes, applied.findCommonIndex(other.Heads))
		}
	}
	if len(commonIndexes) > 0 {
		described.ForkTime = applied.findForkTime(slices.Min(commonIndexes))
	}
	if source := i.Sources.find(others); source != nil {
		described.SourceHead = new(source.getHead())
		return applied.inspectForkSeals(described, applied.findCommonIndex(source.Heads), unlimitedSealCount)
	}
	if len(commonIndexes) == 0 {
		return nil
	}
	return applied.inspectForkSeals(described, slices.Min(commonIndexes), min(max(i.sealBudget, 0), maxForkSealsPerLog))
}
