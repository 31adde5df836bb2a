package audit

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// An export of a range has all changes, which give the policies, but only the range's payments. The hash chain cannot cover that,
// so the operators attest its records in excerpts, which together span the whole history (journal/state-certificates.md).

const (
	exportFormatWithRange = "cuvane-audit-v4"
	// An excerpt of changes has one change, or stays within these bounds. Each change can cost a node a read of its bucket.
	maxExcerptChangeCount, maxExcerptChangeSize = 32, 2 << 20
)

// A Range selects the events from Since on and before Until. A zero time is no bound.
type Range struct {
	Since time.Time `json:"since,omitzero"`
	Until time.Time `json:"until,omitzero"`
}

func (r *Range) startsAfter(logTime int64) bool { return time.UnixMilli(logTime).Before(r.Since) }

func (r *Range) hasEndedAt(logTime int64) bool {
	return !r.Until.IsZero() && !time.UnixMilli(logTime).Before(r.Until)
}

// excerptLine follows the records of its excerpt.
type excerptLine struct {
	api.AuditExcerpt `json:",inline"`
	Attestations     []api.OperatorSignature `json:"attestations"`
}

// rangeExporter is the state of one ExportRange.
type rangeExporter struct {
	client *client.Client
	header *Header
	output *bufio.Writer
	// changes holds all of the business's, oldest first. The last ones may follow the header's head.
	changes []api.AuditRecord
}

// ExportRange is Export for the payments of one range. Its time and memory grow with the changes, and not with other payments.
func ExportRange(ctx context.Context, c *client.Client, business string, selected Range, destination io.Writer, reportProgress func(done, total uint64)) (*Header, error) {
	header, epoch, err := fetchHeader(ctx, c, business)
	if err != nil {
		return nil, err
	}
	header.Format, header.Range, header.Head.Hash, header.Attestations = exportFormatWithRange, &selected, api.Hash{}, nil
	e := &rangeExporter{client: c, header: header, output: bufio.NewWriter(destination)}
	if err := e.fetchChanges(ctx); err != nil {
		return nil, err
	}
	earlierCount, err := e.countEvents(ctx, selected.startsAfter)
	if err != nil {
		return nil, err
	}
	endCount, err := e.countEvents(ctx, func(logTime int64) bool { return !selected.hasEndedAt(logTime) })
	if err == nil {
		err = exportStart(ctx, c, header, epoch, e.output)
	}
	// One event on each side shows that the range is whole.
	after, through := max(earlierCount, 1)-1, min(max(endCount, earlierCount)+1, header.Head.Count)
	if err == nil {
		err = e.exportChanges(ctx, 0, after)
	}
	if err == nil {
		err = e.exportEvents(ctx, after, through, reportProgress)
	}
	if err == nil {
		err = e.exportChanges(ctx, through, header.Head.Count)
	}
	if err != nil {
		return nil, err
	}
	return header, e.output.Flush()
}

func (e *rangeExporter) fetchChanges(ctx context.Context) error {
	for from, hasMore := uint64(0), true; hasMore; hasMore = from != 0 {
		page, err := e.client.GetAuditChanges(ctx, e.header.Business, from)
		if err != nil {
			return err
		}
		e.header.Recovery, e.changes = page.Recovery, append(e.changes, page.Changes...)
		oldest := e.changes[len(e.changes)-1]
		event, err := record.DecodeEvent(oldest.Record)
		if err != nil {
			return err
		}
		if from = event.Links.InBusiness; from >= oldest.Sequence {
			return fmt.Errorf("change %d names %d as the previous one", oldest.Sequence, from)
		}
	}
	slices.Reverse(e.changes)
	return nil
}

// countEvents returns the number of events whose time satisfies isCounted, which must hold for no event after another.
func (e *rangeExporter) countEvents(ctx context.Context, isCounted func(logTime int64) bool) (count uint64, _ error) {
	for end := e.header.Head.Count; count < end; {
		middle := count + (end-count)/2
		records, err := e.fetchRecords(ctx, middle, 1)
		if err != nil {
			return 0, err
		}
		if logTime, err := record.DecodeEventTime(records[0].Record); err != nil {
			return 0, err
		} else if isCounted(logTime) {
			count = middle + 1
		} else {
			end = middle
		}
	}
	return count, nil
}

// fetchRecords returns from 1 to limit records.
func (e *rangeExporter) fetchRecords(ctx context.Context, after, limit uint64) (records []api.AuditRecord, _ error) {
	page, err := e.client.GetAuditRecords(ctx, e.header.Business, after, int(min(limit, api.MaxPageSize)))
	if err != nil {
		return nil, err
	}
	if count := uint64(len(page.Records)); count == 0 || count > limit {
		return nil, fmt.Errorf("the page after event %d has %d records, expected 1 to %d", after, count, limit)
	}
	for i, stored := range page.Records {
		records = append(records, api.AuditRecord{Sequence: after + 1 + uint64(i), Record: stored})
	}
	return records, nil
}

func (e *rangeExporter) exportEvents(ctx context.Context, after, through uint64, reportProgress func(done, total uint64)) error {
	for position := after; position < through; reportProgress(position-after, through-after) {
		records, err := e.fetchRecords(ctx, position, through-position)
		if err == nil {
			err = e.writeExcerpt(ctx, api.AuditExcerpt{After: position, Through: position + uint64(len(records))}, 0, records)
		}
		if err != nil {
			return err
		}
		position += uint64(len(records))
	}
	return nil
}

// findChange returns the index of the first change from sequence on.
func (e *rangeExporter) findChange(sequence uint64) int {
	index, _ := slices.BinarySearchFunc(e.changes, sequence, func(c api.AuditRecord, sequence uint64) int { return cmp.Compare(c.Sequence, sequence) })
	return index
}

func (e *rangeExporter) exportChanges(ctx context.Context, after, through uint64) error {
	for after < through {
		changes, size := e.changes[e.findChange(after+1):e.findChange(through+1)], 0
		excerpt, laterChange := api.AuditExcerpt{After: after, Through: through, HasOnlyChanges: true}, uint64(0)
		for i, change := range changes {
			if size += len(change.Record); i > 0 && (i == maxExcerptChangeCount || size > maxExcerptChangeSize) {
				changes, excerpt.Through = changes[:i], changes[i-1].Sequence
				break
			}
		}
		if index := e.findChange(excerpt.Through); index < len(e.changes) {
			laterChange = e.changes[index].Sequence
		}
		if err := e.writeExcerpt(ctx, excerpt, laterChange, changes); err != nil {
			return err
		}
		after = excerpt.Through
	}
	return nil
}

func (e *rangeExporter) writeExcerpt(ctx context.Context, excerpt api.AuditExcerpt, laterChange uint64, records []api.AuditRecord) error {
	var hashes []api.Hash
	for _, stored := range records {
		hashes = append(hashes, stored.ComputeHash())
		if err := writeLine(e.output, line{Sequence: stored.Sequence, Record: stored.Record}); err != nil {
			return err
		}
	}
	head := excerpt.ComputeHead(e.header.Recovery, hashes)
	attestations, err := e.client.AttestExcerpt(ctx, e.header.Business, excerpt, laterChange, head)
	if err != nil {
		return err
	}
	if _, err := checkQuorum(e.header.attesting, api.AppendAuditStatement(nil, e.header.ClusterID, e.header.Business, head), attestations); err != nil {
		return errEpochChanged
	}
	return writeLine(e.output, line{Excerpt: &excerptLine{excerpt, attestations}})
}
