package audit

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

// An export of a range has all changes, which give the policies, but only the range's payments. The hash chain cannot cover that,
// so the operators attest its records in excerpts, which together span the whole history (journal/state-certificates.md).
//
// The header has a range and the shard's last recovery, and no hash or attestations. The excerpts have no gap, and a line follows each:
//
//	{"excerpt":{"after":0,"through":90,"only_changes":true,"attestations":[]}}
//
// Those without only_changes hold the range and one event on each side. Each attestation is that of a head with count 0. Its hash is the
// SHA-256 of "cuvane-excerpt-v1\nRECOVERY AFTER THROUGH ONLY_CHANGES\n", in hex, decimal and true or false, followed by each record's
// hash: the SHA-256 of its sequence, as 8 big-endian bytes, and its bytes.

const exportFormatWithRange = "cuvane-audit-v4"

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
	// The last of changes may follow the header's head.
	changes storedChanges
}

// ExportRange is Export for the payments of one range. Its time and memory grow with the changes, and not with other payments.
func ExportRange(ctx context.Context, c *client.Client, business string, selected Range, destination io.Writer, reportProgress func(done, total uint64)) (*Header, error) {
	header, epoch, err := fetchHeader(ctx, c, business)
	if err != nil {
		return nil, err
	}
	header.Format, header.Range, header.Head.Hash, header.Attestations = exportFormatWithRange, &selected, api.Hash{}, nil
	e := &rangeExporter{client: c, header: header, output: bufio.NewWriter(destination)}
	if e.changes, header.Recovery, err = fetchStoredChanges(ctx, c, business); err != nil {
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

func (e *rangeExporter) exportChanges(ctx context.Context, after, through uint64) error {
	for _, part := range e.changes.split(after, through) {
		if err := e.writeExcerpt(ctx, part.AuditExcerpt, part.laterChange, part.changes); err != nil {
			return err
		}
	}
	return nil
}

func (e *rangeExporter) writeExcerpt(ctx context.Context, excerpt api.AuditExcerpt, laterChange uint64, records []api.AuditRecord) error {
	for _, stored := range records {
		if err := writeLine(e.output, line{Sequence: stored.Sequence, Record: stored.Record}); err != nil {
			return err
		}
	}
	head := excerpt.ComputeHead(e.header.Recovery, hashRecords(records))
	attestations, err := e.client.AttestExcerpt(ctx, e.header.Business, excerpt, laterChange, head)
	if err != nil {
		return err
	}
	if _, err := checkQuorum(e.header.attesting, api.AppendAuditStatement(nil, e.header.ClusterID, e.header.Business, head), attestations); err != nil {
		return errEpochChanged
	}
	return writeLine(e.output, line{Excerpt: &excerptLine{excerpt, attestations}})
}
