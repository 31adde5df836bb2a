package replica

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// Offline recovery restarts a shard that has lost three or more voters. With the surviving nodes
// stopped, the operators call InspectLog on each, agree on PlanRecovery's result, sign its
// statement, and append BuildRecoveryWrite's result to each surviving log. The most up-to-date
// survivor becomes the only voter, and all others rejoin as learners. Entries that only the lost
// replicas held are gone, so a lost replica whose data returns with such entries has forked.

// recoveryTermStep moves the term past any that the lost or dropped replicas are likely to have used.
const recoveryTermStep = 1 << 20

// Survivor describes the log of a stopped replica.
type Survivor struct {
	ID                        ID
	Term, LastIndex, LastTerm uint64
	// BaseIndex is the last index that was archived or came as a checkpoint.
	BaseIndex uint64
	// RecoveryIndex and RecoveryTime are those of Status.
	RecoveryIndex, RecoveryTime uint64
	// IsMember says that the replica's own membership counts it as a voter, and that its log is complete.
	IsMember bool
	// IsIncomplete is that of disk.LogState.
	IsIncomplete bool
	// IsRecoveryUnfinished says that the replica has the term of a recovery, but not the entry after that recovery's. Its commit
	// index may then cover entries that only that recovery has committed.
	IsRecoveryUnfinished bool
	// CommitTime and LastTime are the log times at the commit index and at LastIndex. InspectLog leaves them zero.
	CommitTime, LastTime uint64
	// HostState is the stored argument of SaveHostState.
	HostState string
}

func (s Survivor) getLastPosition() position { return position{s.LastTerm, s.LastIndex} }

func (s Survivor) lacksCommittedEntriesOf(other Survivor) bool {
	return s.LastIndex < other.BaseIndex || s.LastTime != 0 && s.LastTime < other.CommitTime
}

// LacksRecoveryOf reports whether the latest recovery in other's log is missing from this one. The log's terms
// may exceed those from which that recovery was planned, so the step between the two can be smaller. It is
// zero if this log has another recovery from the same backup.
func (s Survivor) LacksRecoveryOf(other Survivor) bool {
	return s.RecoveryIndex > 0 && s.RecoveryTime < other.RecoveryTime ||
		other.RecoveryIndex > 0 && isRecoveryBetween(s.LastTerm, other.LastTerm) && s.RecoveryIndex != other.RecoveryIndex
}

func isRecoveryBetween(earlierTerm, laterTerm uint64) bool {
	return earlierTerm+recoveryTermStep/2 < laterTerm
}

// LacksTermOf reports whether other has the term of a recovery of which this log has no entry.
func (s Survivor) LacksTermOf(other Survivor) bool { return isRecoveryBetween(s.LastTerm, other.Term) }

// saltBits is the number of bits of a derived ID's suffix that do not depend on the log.
const saltBits = suffixBits / 2

// DeriveID returns an ID on node under which a log can be a recovery's source, if it was restored, was copied from another node, or
// has been prepared to rejoin. Its original may return with the stored ID, and the source of another recovery from the same
// backup with a derived one, so each recovery needs its own salt.
func (s Survivor) DeriveID(node cluster.NodeID, salt uint64) ID {
	hash := sha256.Sum256(appendWords(nil, s.LastTerm, s.LastIndex))
	const saltMask, topBit = 1<<saltBits - 1, 1 << (suffixBits - 1)
	return newID(node, getWord(hash[:], 0)>>(64-suffixBits)&^saltMask|topBit|salt&saltMask)
}

// IsSource reports whether source, which a plan names, is an ID of this log on node.
func (s Survivor) IsSource(node cluster.NodeID, source ID) bool {
	return source.Node() == node && source == s.ID || source == s.DeriveID(node, uint64(source))
}

// ListStableVoters returns the voters of the stored membership that no change after the index applied replaces.
func ListStableVoters(scope Scope, log disk.Log, applied uint64) ([]ID, error) {
	store, stored, err := openLog(log)
	if err != nil {
		return nil, err
	}
	last, err := applyLaterChanges(scope, store, stored.membership, applied, store.lastIndex)
	return slices.DeleteFunc(stored.membership.voters[:], func(voter ID) bool { return !last.getNextVoters().contains(voter) }), err
}

// FindCommittedRecovery returns the index and time of the latest recovery in log. A learner can have committed that entry
// without having applied it.
func FindCommittedRecovery(scope Scope, log disk.Log, applied uint64) (index, recoveryTime uint64, _ error) {
	store, stored, err := openLog(log)
	if err != nil {
		return 0, 0, err
	}
	last, err := applyLaterChanges(scope, store, stored.membership, applied, min(store.hardState.Commit, store.lastIndex))
	return last.recoveryIndex, last.recoveryTime, err
}

// applyLaterChanges returns last after the valid changes that follow the index applied, up to lastIndex.
func applyLaterChanges(scope Scope, store *logStore, last membership, applied, lastIndex uint64) (membership, error) {
	for index := max(applied, last.changedAt.index) + 1; index <= lastIndex; {
		entries, err := store.Entries(index, lastIndex+1, maxApplyBytes)
		if err != nil {
			return last, err
		}
		for _, entry := range entries {
			if entry.GetType() == raftpb.EntryNormal {
				continue
			}
			if next, err := last.applyChange(scope, position{entry.GetTerm(), entry.GetIndex()}, entry.Data); err == nil {
				last = next
			}
		}
		index += uint64(len(entries))
	}
	return last, nil
}

// openSurvivingLog is openLog without a trailing placeholder of BuildTruncatingRejoinWrite, whose term would
// outrank longer logs. The placeholder is empty and uncommitted, and its term is a recovery's step ahead.
func openSurvivingLog(log disk.Log) (*logStore, metadata, error) {
	store, stored, err := openLog(log)
	if err != nil || store.lastIndex <= max(store.hardState.Commit, store.baseIndex) {
		return store, stored, err
	}
	previousTerm, err := store.Term(store.lastIndex - 1)
	if err != nil || store.getLastTerm() < previousTerm+recoveryTermStep-1 {
		return store, stored, err
	}
	entries, err := log.Entries(store.lastIndex, store.lastIndex+1, MaxEntryBytes)
	if err == nil && len(entries[0].Data) == 0 {
		store.lastIndex--
		store.termRuns = []position{{previousTerm, store.lastIndex}}
	}
	return store, stored, err
}

// InspectLog describes the log of a stopped replica.
func InspectLog(log disk.Log) (Survivor, error) {
	store, stored, err := openSurvivingLog(log)
	if err != nil {
		return Survivor{}, err
	}
	previousTerm, err := store.Term(max(store.lastIndex, store.baseIndex+1) - 1)
	state, loadErr := log.Load()
	if err := errors.Join(err, loadErr); err != nil {
		return Survivor{}, err
	}
	return Survivor{
		ID: stored.id, Term: store.hardState.Term, LastIndex: store.lastIndex, LastTerm: store.getLastTerm(),
		RecoveryIndex: stored.membership.recoveryIndex, RecoveryTime: stored.membership.recoveryTime,
		BaseIndex: store.baseIndex, IsMember: stored.id != 0 && stored.membership.hasMember(stored.id) && !state.IsIncomplete,
		IsIncomplete: state.IsIncomplete, HostState: stored.hostState,
		IsRecoveryUnfinished: isRecoveryBetween(previousTerm, store.hardState.Term) || stored.membership.recoveryIndex >= max(store.lastIndex, 1),
	}, nil
}

// RecoveryPlan names the replica whose log a shard continues from, and the index and term of the
// entry that records the recovery. A signature on it is valid for that entry only.
type RecoveryPlan struct {
	Source      ID
	Index, Term uint64
	// Time orders recoveries, also those that are not in each other's logs. It is a Unix time in milliseconds,
	// and zero in the plans of earlier releases.
	Time uint64
	// Hash, unless it is zero, identifies the effects that the next entries must have (see ConfirmRecoveryHash).
	Hash api.Hash
}

// PlanRecovery chooses the survivor with the most up-to-date log, and of equal ones the first that starts
// at index 1, or else the first complete one. The plan's Time is at least minTime, and exceeds that of every survivor's recovery.
func PlanRecovery(survivors []Survivor, minTime uint64) (RecoveryPlan, error) {
	var source Survivor
	var term uint64
	for _, survivor := range survivors {
		term, minTime = max(term, survivor.Term), max(minTime, survivor.RecoveryTime+1)
		avoidsCopy := source.getLastPosition() == survivor.getLastPosition() && source.BaseIndex > 0 &&
			(survivor.BaseIndex == 0 || source.IsIncomplete && !survivor.IsIncomplete)
		if survivor.ID.isValid() && (avoidsCopy || source.getLastPosition().isBehind(survivor.getLastPosition())) {
			source = survivor
		}
	}
	// An incomplete log's base is committed, but its term is only a lower bound.
	for _, survivor := range survivors {
		if survivor.ID.isValid() && survivor.IsIncomplete && survivor.BaseIndex == survivor.LastIndex && source.lacksCommittedEntriesOf(survivor) {
			//guard:effect I8 recovery.TestCommittedEntriesOutrankAShorterLogWithALaterTerm
			source = survivor
		}
	}
	if source.ID == 0 {
		return RecoveryPlan{}, errors.New("no survivor has both a replica ID and a log")
	}
	return RecoveryPlan{Source: source.ID, Index: source.LastIndex + 1, Term: term + recoveryTermStep, Time: min(minTime, maxCounter)}, nil
}

// BuildStatement returns the bytes that each approving operator signs with SignStatement of the newest manifest.
func (p RecoveryPlan) BuildStatement(scope Scope) []byte {
	if p.Hash != (api.Hash{}) {
		return append(scope.buildStatement("cuvane/replica/recover/v3\x00", uint64(p.Source), p.Index, p.Term, p.Time), p.Hash[:]...)
	}
	if p.Time != 0 {
		return scope.buildStatement("cuvane/replica/recover/v2\x00", uint64(p.Source), p.Index, p.Term, p.Time)
	}
	return scope.buildStatement("cuvane/replica/recover/v1\x00", uint64(p.Source), p.Index, p.Term)
}

// RecoverySignatures holds operator i's signature at index i-1, or zeros. At least
// cluster.Threshold must be valid; an operator that lost its disk can still sign.
type RecoverySignatures [cluster.OperatorCount][ed25519.SignatureSize]byte

// BuildRecoveryWrite returns the write that carries out plan on the log of node self.
func BuildRecoveryWrite(scope Scope, self cluster.NodeID, log disk.Log, plan RecoveryPlan, signatures RecoverySignatures) (disk.LogWrite, error) {
	store, stored, err := openSurvivingLog(log)
	if err != nil {
		return disk.LogWrite{}, err
	}
	body := appendWords(nil, uint64(plan.Source))
	for _, signature := range signatures {
		body = append(body, signature[:]...)
	}
	if plan.Time != 0 {
		body = appendCertificates(appendWords(body, plan.Time), scope.Successors)
	}
	change := encodeChange(changeRecover, body)
	if plan.Hash != (api.Hash{}) {
		change = encodeChange(changeRecoverWithHash, append(plan.Hash[:], body...))
	}
	recovered, err := stored.membership.applyChange(scope, position{plan.Term, plan.Index}, change)
	survivor := Survivor{ID: stored.id, LastIndex: store.lastIndex, LastTerm: store.getLastTerm()}
	switch {
	case err != nil:
		return disk.LogWrite{}, err
	case store.hardState.Term >= plan.Term || store.hardState.Commit >= plan.Index:
		return disk.LogWrite{}, fmt.Errorf("log with term %d and commit index %d is past the plan's term %d or index %d",
			store.hardState.Term, store.hardState.Commit, plan.Term, plan.Index)
	case !survivor.IsSource(self, plan.Source):
		return BuildRejoinWrite(log)
	case store.lastIndex+1 != plan.Index:
		return disk.LogWrite{}, fmt.Errorf("log ends at index %d, but the plan expects %d", store.lastIndex, plan.Index-1)
	}
	return buildCommittedChange(metadata{id: plan.Source, membership: recovered, incarnations: stored.incarnations}, change), nil
}

// BuildRejoinWrite returns the write after which a replica keeps its log and joins as a learner under a new ID.
func BuildRejoinWrite(log disk.Log) (disk.LogWrite, error) {
	_, stored, err := openLog(log)
	return disk.LogWrite{Metadata: metadata{membership: stored.membership}.encodeMetadata()}, err
}

// BuildTruncatingRejoinWrite is BuildRejoinWrite after a fork, where two entries of one index and term may
// differ. It discards the entries after the applied index, and raises the term to the plan's.
func BuildTruncatingRejoinWrite(log disk.Log, applied, term uint64) (disk.LogWrite, error) {
	base, err := BuildRejoinBase(log, applied, term)
	// A log is truncated only by writing a conflicting entry. No leader has the term of this placeholder, so
	// the first append replaces it.
	return disk.LogWrite{Entries: []disk.Entry{{Index: applied + 1, Term: term - 1}}, HardState: base.HardState, Metadata: base.Metadata}, err
}

// BuildRejoinBase returns the start of an empty log that continues log after the applied index. A replica
// that opens it joins as a learner in the given term.
func BuildRejoinBase(log disk.Log, applied, term uint64) (disk.LogState, error) {
	store, stored, err := openLog(log)
	if err != nil {
		return disk.LogState{}, err
	}
	baseTerm, err := store.Term(applied)
	// A recovery after applied may be begun again at a lower index, and a replica's recovery ID must not fall.
	if stored.membership.recoveryIndex > applied {
		stored.membership.recoveryIndex, stored.membership.recoveryTime, stored.membership.changedAt = 0, 0, position{baseTerm, applied}
	}
	return disk.LogState{
		HardState: disk.HardState{Term: term, Commit: applied}, Metadata: metadata{membership: stored.membership}.encodeMetadata(),
		BaseIndex: applied, BaseTerm: baseTerm, LastIndex: applied,
	}, err
}

// applyRecovery leaves nothing of the earlier membership, because the source computes the result
// without applying the entries before it.
func (m *membership) applyRecovery(scope Scope, body []byte, hash api.Hash) error {
	const size = 8 + cluster.OperatorCount*ed25519.SignatureSize
	if len(body) != size && len(body) < size+8 {
		return fmt.Errorf("recovery has %d bytes, expected %d or at least %d", len(body), size, size+8)
	}
	plan := RecoveryPlan{Source: ID(getWord(body, 0)), Index: m.changedAt.index, Term: m.changedAt.term, Hash: hash}
	if len(body) > size {
		plan.Time = getWord(body[size:], 0)
	}
	if !plan.Source.isValid() {
		return fmt.Errorf("recovery has invalid source %v", plan.Source)
	}
	manifests, err := m.verifyCertificates(scope, body[min(len(body), size+8):])
	if err != nil {
		return err
	}
	keys, statement, signerCount := manifests.GetNewest().ComputeStatementKeys(), plan.BuildStatement(scope), 0
	for operator := range cluster.AllOperators.All() {
		signature := body[8+int(operator-1)*ed25519.SignatureSize:]
		if keys.Verify(operator, statement, [ed25519.SignatureSize]byte(signature)) {
			signerCount++
		}
	}
	if signerCount < cluster.Threshold {
		return fmt.Errorf("recovery has %d valid operator signatures, expected at least %d", signerCount, cluster.Threshold)
	}
	*m = membership{changedAt: m.changedAt, recoveryIndex: plan.Index, recoveryTime: plan.Time, recoveryHash: hash}
	if keys.Epoch > 0 {
		m.keys = keys
	}
	m.voters[plan.Source.getSlot()] = plan.Source
	for slot := range m.generations {
		m.generations[slot] = plan.Index
	}
	return nil
}
