package audit

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// excerptState is a verifier's progress in the export of a range.
type excerptState struct {
	// attestedCount is the end of the last excerpt. hashes covers the records since, whose log times are from firstTime to lastTime.
	attestedCount       uint64
	hashes              []api.Hash
	firstTime, lastTime int64
	// completeCount is the end of the excerpts that have all their events, or zero. The last of those has completeTime.
	completeCount uint64
	completeTime  int64
}

func (v *verifier) readRangeRecord(stored api.AuditRecord) error {
	if stored.Sequence <= v.head.Count {
		return fmt.Errorf("its sequence must exceed %d", v.head.Count)
	}
	event, err := record.DecodeEvent(stored.Record)
	if err != nil {
		return fmt.Errorf("%w: %w", errUnknownRecord, err)
	}
	if len(v.hashes) == 0 {
		v.firstTime = event.Time
	}
	v.head.Count, v.hashes, v.lastTime = stored.Sequence, append(v.hashes, stored.ComputeHash()), event.Time
	if selected := v.header.Range; event.Change == nil && (selected.startsAfter(event.Time) || selected.hasEndedAt(event.Time)) {
		return nil
	}
	return v.checkEvent(event)
}

func (v *verifier) readExcerpt(excerpt *excerptLine) error {
	statement := api.AppendAuditStatement(nil, v.header.ClusterID, v.header.Business, excerpt.ComputeHead(v.header.Recovery, v.hashes))
	operators, err := checkQuorum(v.manifests.GetNewest(), statement, excerpt.Attestations)
	switch {
	//guard:reject I1 TestRangeExportHidesNoEvent
	case len(operators) < cluster.Threshold:
		return fmt.Errorf("the excerpt of records %d to %d was changed, or its attestations are false: %w", excerpt.After+1, excerpt.Through, err)
	//guard:reject I1 TestRangeExportHidesNoEvent
	case excerpt.After != v.attestedCount:
		return fmt.Errorf("the excerpt starts after record %d, expected %d", excerpt.After, v.attestedCount)
	case excerpt.HasOnlyChanges:
	//guard:reject I1 TestRangeExportHidesNoEvent only=startsAfter
	case v.completeCount == 0 && excerpt.After > 0 && !v.header.Range.startsAfter(v.firstTime):
		return fmt.Errorf("the export lacks the payments before record %d, which may be in its range", excerpt.After+1)
	//guard:reject I1 TestRangeExportHidesNoEvent only=After
	case v.completeCount != 0 && v.completeCount != excerpt.After:
		return fmt.Errorf("the export lacks the payments after record %d", v.completeCount)
	default:
		v.completeCount, v.completeTime = excerpt.Through, v.lastTime
	}
	v.summary.Operators = slices.Compact(slices.Sorted(slices.Values(append(v.summary.Operators, operators...))))
	v.attestedCount, v.hashes = excerpt.Through, v.hashes[:0]
	return nil
}

// finishRange follows the last line.
func (v *verifier) finishRange() error {
	hasEnded := v.header.Range.hasEndedAt(v.completeTime)
	switch {
	//guard:reject I1 TestRangeExportHidesNoEvent
	case len(v.hashes) > 0 || v.attestedCount != v.header.Head.Count:
		return fmt.Errorf("the operators attested %d of %d records, and none of the last %d lines", v.attestedCount, v.header.Head.Count, len(v.hashes))
	//guard:reject I1 TestRangeExportHidesNoEvent
	case v.completeCount == 0:
		return errors.New("it has only changes")
	//guard:reject I1 TestRangeExportHidesNoEvent only=completeCount
	case !hasEnded && v.completeCount != v.attestedCount:
		return fmt.Errorf("it lacks the payments after record %d, which may be in its range", v.completeCount)
	}
	if v.summary.LastTime = time.UnixMilli(v.completeTime).UTC(); hasEnded {
		v.summary.LastTime = v.header.Range.Until
	}
	return nil
}
