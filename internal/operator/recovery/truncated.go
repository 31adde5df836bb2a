package recovery

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// TruncatedEntries describes the readable entries that follow a log's first damaged one.
type TruncatedEntries struct {
	LastIndex uint64 `json:"last_index"`
	LastTerm  uint64 `json:"last_term"`
	// Requests holds their payments and withdrawals, any of which may have been signed.
	Requests []logformat.DroppedSeal `json:"requests"`
}

// inspectTruncatedEntries adds the later entries of successor, which may be nil. That is the log with which a node has continued
// after it had quarantined the described one.
func (a *appliedLog) inspectTruncatedEntries(store Store, described *Log, successor disk.Log) error {
	lister, truncated := a.NewDroppedRequestLister(), &described.Truncated
	addEntry := func(entry disk.Entry) {
		truncated.LastIndex, truncated.LastTerm = entry.Index, entry.Term
		lister.AddEntry(replica.GetPayload(entry))
		truncated.Requests = lister.Requests
	}
	if err := store.VisitTruncatedEntries(described.Shard, addEntry); err != nil || successor == nil {
		return err
	}
	stored, err := successor.Load()
	if stored.BaseIndex > max(described.LastIndex, truncated.LastIndex) { // It continues a later copy.
		return err
	}
	for index := max(described.LastIndex, truncated.LastIndex) + 1; index <= stored.LastIndex; index++ {
		if entries, err := successor.TryEntries(index, index+1, 0); err == nil {
			addEntry(entries[0])
		} else if !errors.Is(err, disk.ErrCorrupt) {
			return err
		}
	}
	return err
}

// collectTruncatedRequests returns the distinct requests of the truncated entries that source may lack.
func collectTruncatedRequests(source *Log, logs, dropped []Log) (requests []logformat.DroppedSeal) {
	isListed := make(map[logformat.DroppedSeal]bool)
	for _, log := range logs {
		isAhead := cmp.Or(cmp.Compare(log.Truncated.LastTerm, source.LastTerm), cmp.Compare(log.Truncated.LastIndex, source.LastIndex)) > 0
		if !isAhead && !slices.ContainsFunc(dropped, func(other Log) bool { return other.getName() == log.getName() }) {
			continue
		}
		for _, request := range log.Truncated.Requests {
			if !isListed[request] {
				isListed[request], requests = true, append(requests, request)
			}
		}
	}
	return requests
}
