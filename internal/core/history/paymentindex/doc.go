// Package paymentindex summarizes final payments by wallet, payee, agent and group (journal/payment-index.md).
//
// A table is a sorted list of entries. The key of an [Entry] is a term: a business, a dimension and a value of that
// dimension. The entry has the term's totals for each day, and its postings, which say where its payments are. A table is
// derived from events alone, so it is in no state, checkpoint or backup, and any node can build it again.
package paymentindex
