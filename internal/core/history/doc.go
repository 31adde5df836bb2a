// Package history moves a shard's old events and entry hashes from its state to immutable segments in the operator's
// object store, and reads them back (journal/history-segments.md).
//
// A series is the events of one business, or the blocks of entry hashes. Its keys share a prefix and end in a serial
// number. A segment takes the oldest records of one or more series. Its boundaries and its root are a function of the
// ledger's records, so all replicas compute the same segments, each at its own pace and without a log command.
//
// One batch evicts a segment: it deletes the records, and adds the segment to the state's catalog. A [State] hides the
// catalog and shows the evicted records, so a ledger sees the same keys in either tier. A [LiveState] does the opposite,
// for checkpoints: it shows a state as if every closed segment had been evicted.
//
// Every page is verified against the root in the catalog, so neither the store nor a peer is trusted.
//
// Each replica also derives tables of package paymentindex from its segments of events, and keeps them in the same store.
// They have only checksums, and never come from a peer. A query that cannot read a table scans its segments instead.
package history
