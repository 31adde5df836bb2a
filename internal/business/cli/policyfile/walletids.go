package policyfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/cuvane/cuvane/api"
)

var (
	// idHeader matches a row that can only be a header.
	idHeader = regexp.MustCompile(`(?i)^(wallet[ ._-]?(id|name)|id)s?$`)
	// serialPart matches what varies within a series of IDs: a UUID or one digit.
	serialPart = regexp.MustCompile(`[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}|\d`)
	// delimiterDirective matches Excel's first line "sep=,".
	delimiterDirective = regexp.MustCompile(`^"?sep=.?"?(\r|\n)`)
)

// ErrAmbiguousHeader matches the error for a first row that may be either a header or a wallet's ID.
var ErrAmbiguousHeader = errors.New("may be a header, and a wallet cannot be deleted")

// ParseWalletIDs returns the IDs in a table of one column. It skips blank rows and # comments.
// hasHeader says whether the first row is a header; if it is nil, that row must be a header such as "id".
func ParseWalletIDs(text string, hasHeader *bool) (ids []string, _ error) {
	rows, err := splitRows(text, ',')
	firstLine := 1
	if delimiterDirective.MatchString(text) {
		firstLine++
	}
	rows = slices.DeleteFunc(rows, func(r row) bool {
		return r.line < firstLine || strings.HasPrefix(r.cells[0], "#") && !formulaError.MatchString(r.cells[0])
	})
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	first := strings.Join(rows[0].listValues(), ",")
	skipsFirst := idHeader.MatchString(first)
	if hasHeader != nil {
		skipsFirst = *hasHeader
	}
	if skipsFirst && !idHeader.MatchString(first) {
		if err := checkHeaderPosition(rows, firstLine); err != nil {
			return nil, err
		}
	}
	var idColumn int
	for _, r := range rows {
		id := strings.Join(r.listValues(), ",")
		if skipsFirst && id == first {
			continue
		}
		if err := api.CheckID("wallet", id); err != nil {
			return nil, fmt.Errorf("line %d must hold one ID and nothing else: %w", r.line, err)
		}
		if totalLabel.MatchString(id) || len(ids) > 0 && idHeader.MatchString(id) || skipsFirst && idHeader.MatchString(id) {
			return nil, fmt.Errorf("line %d: %q looks like a header or a total: delete the row, and pass the ID as an argument if it is one", r.line, id)
		}
		if column := slices.Index(r.cells, id); len(ids) == 0 {
			idColumn = column
		} else if column != idColumn {
			return nil, fmt.Errorf("line %d: %q is in column %d and %q in column %d, expected all IDs in one column", r.line, id, column+1, ids[0], idColumn+1)
		}
		ids = append(ids, id)
	}
	if hasHeader == nil && !skipsFirst {
		return nil, fmt.Errorf("line %d: %q %w", rows[0].line, first, ErrAmbiguousHeader)
	}
	return ids, nil
}

// checkHeaderPosition returns an error if another row than rows[0] may be the header: a blank row or a
// comment above it, or the row below a title.
func checkHeaderPosition(rows []row, firstLine int) error {
	values := make([]string, len(rows))
	for index, r := range rows {
		values[index] = r.getText()
	}
	index := 0
	switch {
	case rows[0].line > firstLine && api.CheckID("wallet", values[0]) == nil:
	case len(rows) > 1 && rows[1].followsBlankRow && !isInSeries(values[1], values[2:]):
		index = 1
	default:
		return nil
	}
	return fmt.Errorf(`line %d: %.80q follows a blank row or a comment, so it may be the header or an ID: start the file with the header "id"`,
		rows[index].line, values[index])
}

// isInSeries reports whether first differs from one of others only in its digits or its UUID, as team-1
// does from team-2. A bare number does not count, because a year or a column index can be a header.
func isInSeries(first string, others []string) bool {
	pattern := serialPart.ReplaceAllString(first, "#")
	return !isInteger(first) && slices.ContainsFunc(others, func(id string) bool {
		return id != first && serialPart.ReplaceAllString(id, "#") == pattern
	})
}
