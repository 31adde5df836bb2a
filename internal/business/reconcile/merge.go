package reconcile

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cuvane/cuvane/api"
)

// This file decides which lines of one request ID describe one transaction. Without evidence for that, both count.

// isPlaceholder reports whether line is that of a request which may have been signed as any transaction.
func isPlaceholder(line *api.LostPayment) bool { return line.IsDropped && len(line.TransactionID) == 0 }

func haveSamePayload(a, b *api.LostPayment) bool {
	return a.PayloadHash != api.Hash{} && a.PayloadHash == b.PayloadHash
}

// haveSameID reports whether one line can replace the other. A seal's ID is the start of its signature.
func haveSameID(a, b *api.LostPayment) bool {
	switch size := min(len(a.TransactionID), len(b.TransactionID)); {
	case isPlaceholder(a) || isPlaceholder(b):
		return isPlaceholder(a) && isPlaceholder(b) && a.Payee == b.Payee && a.Agent == b.Agent
	case size > 0:
		return bytes.Equal(a.TransactionID[:size], b.TransactionID[:size])
	}
	return len(a.TransactionID) == len(b.TransactionID) && (a.PayloadHash == b.PayloadHash || a.PayloadHash == api.Hash{} || b.PayloadHash == api.Hash{})
}

// appendNewTransactions appends each of added whose transaction lines lacks.
func appendNewTransactions(lines, added []api.LostPayment) []api.LostPayment {
	for _, line := range added {
		if !slices.ContainsFunc(lines, func(known api.LostPayment) bool { return haveSameID(&known, &line) }) {
			lines = append(lines, line)
		}
	}
	return lines
}

// mergeLines returns one line for each ID. An admin's line replaces an earlier list's and a reported one. Among the others, the
// larger cost wins, so that no operator's file lowers another report.
func mergeLines(given, earlier, reported []api.LostPayment) (lines []api.LostPayment) {
	for index, line := range slices.Concat(given, earlier, reported) {
		line.Offsets = nil
		position := slices.IndexFunc(lines, func(known api.LostPayment) bool { return haveSameID(&known, &line) })
		if position < 0 {
			lines = append(lines, line)
			continue
		}
		kept := &lines[position]
		if kept.IsDropped && !line.IsDropped {
			*kept, line = line, *kept
		} else if kept.IsDropped == line.IsDropped && (line.IsDropped || index < len(given)) {
			kept.Amount, kept.Fee = max(kept.Amount, line.Amount), max(kept.Fee, line.Fee)
		}
		completeLine(kept, &line)
	}
	return lines
}

// completeLine gives line what only other, which describes the same transaction, states.
func completeLine(line, other *api.LostPayment) {
	if len(other.TransactionID) > len(line.TransactionID) && !line.IsDropped {
		line.TransactionID = other.TransactionID
	}
	if line.Payee == other.Payee {
		line.IsUnlistedPayee = cmp.Or(line.IsUnlistedPayee, other.IsUnlistedPayee)
	}
	if line.Groups == nil {
		line.Groups = other.Groups
	}
	line.Agent, line.PayloadHash = cmp.Or(line.Agent, other.Agent), cmp.Or(line.PayloadHash, other.PayloadHash)
	line.CountsForSuccessors = cmp.Or(line.CountsForSuccessors, other.CountsForSuccessors)
}

// compareEvidence puts the admins' lines first and the placeholders last, and otherwise the larger amount first.
func compareEvidence(a, b api.LostPayment) int {
	getRank := func(line *api.LostPayment) int {
		return slices.Index([]bool{!line.IsDropped, !isPlaceholder(line), true}, true)
	}
	return cmp.Or(cmp.Compare(getRank(&a), getRank(&b)), cmp.Compare(b.Amount, a.Amount), api.CompareLostPayments(a, b))
}

// isCovered reports whether an earlier one of lines, which compareEvidence has ordered, counts for lines[index].
func isCovered(lines []api.LostPayment, index int) bool {
	line, isSeal := &lines[index], isOnlySeal(lines, index)
	return slices.ContainsFunc(lines[:index], func(other api.LostPayment) bool {
		switch {
		case haveSamePayload(line, &other): // The chain executes one payload once, whatever its signatures.
			return true
		case isPlaceholder(line):
			return !other.IsDropped
		}
		// An admin's line with neither bytes nor a signature can only mean the request ID's one seal.
		return isSeal && lacksBytes(other) && len(other.TransactionID) <= len(api.Hash{})
	})
}

// findOverlappingLine returns nil, or an earlier line that may be the transaction of lines[index], which then counts only its excess.
func findOverlappingLine(lines []api.LostPayment, index int) *api.LostPayment {
	if index > 0 && isPlaceholder(&lines[index]) {
		return &lines[0]
	}
	// The ID of such a line may be the fee payer's signature of the seal's bytes.
	if other := slices.IndexFunc(lines, lacksBytes); other >= 0 && isOnlySeal(lines, index) {
		return &lines[other]
	}
	return nil
}

// lacksBytes reports whether line is an admin's, and does not show which transaction it is.
func lacksBytes(line api.LostPayment) bool { return !line.IsDropped && line.PayloadHash == api.Hash{} }

// isOnlySeal reports whether lines[index] is a reported seal, and no other line is.
func isOnlySeal(lines []api.LostPayment, index int) bool {
	for i := range lines {
		if isSeal := lines[i].IsDropped && !isPlaceholder(&lines[i]); isSeal != (i == index) {
			return false
		}
	}
	return true
}
