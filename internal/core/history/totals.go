package history

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/cuvane/cuvane/internal/core/history/paymentindex"
)

// totalsTimeout exceeds hedgeDelay, because totals read more, and have no cheap alternative to a table.
const totalsTimeout = time.Second

// An eventRange holds a business's sequences above skippedCount, up to last.
type eventRange struct{ skippedCount, last uint64 }

// SelectEntries implements paymentindex.Searcher.
func (s *snapshot) SelectEntries(selected paymentindex.Range, first, last uint64, isLate func() bool) (tables []paymentindex.Entries, err error) {
	x := s.openBusinessIndex(selected.Lower.GetBusiness())
	dimension, tabledCount := selected.Lower.GetDimension(), x.evictedCount
	if x.err == nil && last >= first && last > x.evictedCount {
		tables, tabledCount = x.sumRecentEvents(dimension, first, last, isLate)
		for i := range tables {
			tables[i] = tables[i].Select(selected)
		}
	}
	var pending []indexNode
	if last = min(last, tabledCount); last >= first {
		pending = x.listNodes(first, last, tabledCount)
	}
	for len(pending) > 0 && x.err == nil {
		count := min(len(pending), maxParallelReads)
		var children []indexNode
		for i, stored := range x.readNodes(pending[:count], []paymentindex.Range{selected}, totalsTimeout) {
			if stored != nil {
				tables = append(tables, stored[0])
			} else if nodeFirst, nodeLast := x.findEvents(pending[i]); max(nodeFirst, first) > min(nodeLast, last) {
				continue
			} else if pending[i].level > 0 {
				children = append(children, pending[i].listChildren()...)
			} else if x.checkScanTime(isLate) {
				tables = append(tables, x.summarizeEvents(dimension, nodeFirst, nodeLast).Select(selected))
			}
		}
		pending = append(children, pending[count:]...)
	}
	return tables, x.err
}

// checkScanTime reports whether another scan may start. The first one may always, so that each retry makes progress.
func (x *businessIndex) checkScanTime(isLate func() bool) bool {
	if x.err == nil && x.scanCount > 0 && isLate() {
		x.err = paymentindex.ErrNotIndexed
	}
	return x.err == nil
}

// sumRecentEvents returns tables of the events above skippedCount, up to last or later. skippedCount is below first, or else
// the business's last sequence in a segment. The cache keeps one running total, whose size depends only on the number of terms.
func (x *businessIndex) sumRecentEvents(dimension paymentindex.Dimension, first, last uint64, isLate func() bool) (tables []paymentindex.Entries, skippedCount uint64) {
	var unalignedCount uint64
	if first-1 > x.evictedCount {
		unalignedCount = first - 1
	}
	id := partID{sha256.Sum256(fmt.Append(nil, x.loader.number, x.business, dimension, unalignedCount)), runningTotalIndex}
	total := x.loader.findCachedPart(id)
	if skippedCount = max(unalignedCount, x.evictedCount); total == nil || !total.summed.isWorthExtending(skippedCount) {
		total = &part{summed: eventRange{skippedCount, skippedCount}}
	}
	tables, summed := []paymentindex.Entries{total.entries}, total.summed
	for summed.last < last && x.checkScanTime(isLate) {
		chunkLast := min(summed.last+largeChunkSize, last)
		var table paymentindex.Entries
		if table, x.err = paymentindex.SummarizeEvents(x.snapshot, x.business, dimension, summed.last+1, chunkLast); x.err != nil {
			return nil, summed.skippedCount
		}
		if chunkLast < last { // Every call has a last chunk, so that one is no progress.
			x.scanCount++
		}
		tables, summed.last = append(tables, table), chunkLast
	}
	// A few new events are quicker to scan again than to merge with many terms.
	if x.err != nil || summed.last-total.summed.last > uint64(len(total.entries)/4) {
		tables = []paymentindex.Entries{paymentindex.SumTables(tables)}
		x.loader.cachePart(id, &part{entries: tables[0], entriesSize: tables[0].GetMemorySize(), summed: summed})
	}
	return tables, summed.skippedCount
}

// isWorthExtending takes the start of a new running total. It is false once that would lack three quarters of r, so that terms
// which no longer occur leave the memory. It is also false for a snapshot that lacks the segments before r.
func (r eventRange) isWorthExtending(skippedCount uint64) bool {
	return skippedCount >= r.skippedCount && 4*(skippedCount-r.skippedCount) <= 3*(r.last-r.skippedCount)
}
