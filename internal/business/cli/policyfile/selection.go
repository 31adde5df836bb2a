package policyfile

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cuvane/cuvane/api"
)

// RowSelection says which rows of a table are allowed payees. The zero value accepts only a table
// in which nothing could exclude a row.
type RowSelection struct {
	// Where maps headers to the values that a row must have under them. Both ignore case.
	Where map[string]string
	// AcceptsAll allows every row that matches Where, whatever its other columns say.
	AcceptsAll bool
}

// payeeRows is a table whose layout is known. header has no cells if the table has no header.
type payeeRows struct {
	// titles precede the first payee. remarks are the later comments, and totals with text.
	titles, remarks, rows []row
	header                row
	addressColumn         int
}

// selectPayees returns the distinct addresses of the selected rows, in order.
func (p *payeeRows) selectPayees(selection RowSelection) (payees []api.Address, _ error) {
	conditions, err := p.resolveConditions(selection.Where)
	if err != nil {
		return nil, err
	}
	var selected, skipped []row
	firstRows := make(map[api.Address]row)
	for _, r := range p.rows {
		isSelected := r.matchesConditions(conditions)
		payee, err := api.ParseAddress(r.getCell(p.addressColumn))
		first, isRepeated := firstRows[payee]
		switch {
		case err != nil && isSelected:
			return nil, fmt.Errorf("line %d, column %d: %w", r.line, p.addressColumn+1, err)
		case !isSelected && r.resemblesConditions(conditions):
			return nil, fmt.Errorf("line %d: %.120q differs from the selected values %.40q only in punctuation or spacing: correct it, or use a distinct value",
				r.line, r.getText(), slices.Sorted(maps.Values(conditions)))
		case err != nil:
			skipped = append(skipped, r)
			continue
		case isRepeated && first.matchesConditions(conditions) != isSelected:
			return nil, newSelectionConflictError(first.line, r.line, payee.String())
		case !isRepeated:
			if firstRows[payee] = r; isSelected {
				payees = append(payees, payee)
			}
		}
		if isSelected {
			selected = append(selected, r)
		}
	}
	if len(payees) == 0 {
		return nil, fmt.Errorf("no row has the selected values %.40q", slices.Sorted(maps.Values(conditions)))
	}
	if err := p.checkSkippedRows(skipped, selected, conditions); err != nil {
		return nil, err
	}
	if err := p.checkRowAlignment(selected, conditions); err != nil {
		return nil, err
	}
	if !selection.AcceptsAll {
		if err := p.checkUnambiguous(selected, conditions); err != nil {
			return nil, err
		}
	}
	return payees, nil
}

// resolveConditions returns where with column indexes in place of headers.
func (p *payeeRows) resolveConditions(where map[string]string) (map[int]string, error) {
	conditions := make(map[int]string)
	for _, name := range slices.Sorted(maps.Keys(where)) {
		previousCount := len(conditions)
		for column, cell := range p.header.cells {
			if strings.EqualFold(cell, strings.TrimSpace(name)) {
				conditions[column] = strings.TrimSpace(where[name])
			}
		}
		if len(conditions) != previousCount+1 {
			return nil, fmt.Errorf("column %.40q must be selected once and appear once in the header, which is %.40q", name, p.header.cells)
		}
	}
	return conditions, nil
}

func (r row) matchesConditions(conditions map[int]string) bool {
	for column, value := range conditions {
		if !strings.EqualFold(r.getCell(column), value) {
			return false
		}
	}
	return true
}

// resemblesConditions reports whether r has the words of each condition, as "active." has those of "active".
func (r row) resemblesConditions(conditions map[int]string) bool {
	for column, value := range conditions {
		cell, words := r.getCell(column), normalizeWords(value)
		if !strings.EqualFold(cell, value) && (words == "" || normalizeWords(cell) != words) {
			return false
		}
	}
	return true
}

// checkSkippedRows returns an error if a row without a valid address, which conditions do not select, may say
// something about a selected row: it quotes that row's address, or it starts the section or table that has the row.
func (p *payeeRows) checkSkippedRows(skipped, selected []row, conditions map[int]string) error {
	selectedLines := make(map[string]int)
	for _, r := range selected {
		selectedLines[strings.ToLower(r.getCell(p.addressColumn))] = r.line
	}
	for _, r := range slices.Concat(p.titles, skipped) {
		for _, address := range embeddedAddress.FindAllString(r.getText(), -1) {
			if line, isSelected := selectedLines[strings.ToLower(address)]; isSelected {
				return newSelectionConflictError(line, r.line, address)
			}
		}
	}
	for _, r := range skipped {
		if r.line < selected[len(selected)-1].line && p.mayStartSection(r, conditions) {
			return fmt.Errorf("line %d: %.80q has no valid address, and may be the title or header of the rows below it: "+
				"if they are payees, delete that line or complete it, and otherwise delete the rows too", r.line, r.getText())
		}
	}
	return nil
}

// checkRowAlignment returns an error if a row with an address may miss conditions only because its cells are in
// the wrong columns.
func (p *payeeRows) checkRowAlignment(selected []row, conditions map[int]string) error {
	narrowest := slices.MinFunc(selected, func(a, b row) int { return len(a.cells) - len(b.cells) })
	maxWidth := max(len(p.header.cells), len(narrowest.cells)) // All rows but the header may end with a delimiter.
	for _, r := range p.rows {
		if r.matchesConditions(conditions) || !embeddedAddress.MatchString(r.getText()) {
			continue
		}
		isMisaligned := len(r.cells) > maxWidth
		if _, err := api.ParseAddress(r.getCell(p.addressColumn)); err != nil {
			for column := range conditions {
				isMisaligned = isMisaligned || len(r.cells) < len(p.header.cells) || embeddedAddress.MatchString(r.getCell(column))
			}
		}
		if isMisaligned {
			return fmt.Errorf("line %d: the %d cells of %.120q do not fit the header's %d columns: use the header's delimiter, and quote a cell that contains it",
				r.line, len(r.cells), r.getText(), len(p.header.cells))
		}
	}
	return nil
}

// mayStartSection distinguishes a title or a second header from an excluded payee whose address is missing.
func (p *payeeRows) mayStartSection(r row, conditions map[int]string) bool {
	hasConditionValue := false
	for column, cell := range r.cells {
		if cell != "" && strings.EqualFold(cell, p.header.getCell(column)) {
			return true
		}
		_, hasCondition := conditions[column]
		if column == 0 && !hasCondition && hasExclusionRemark(cell) {
			return true
		}
		hasConditionValue = hasConditionValue || hasCondition && cell != ""
	}
	return !hasConditionValue || r.followsBlankRow || len(r.listValues()) == 1 || isKnownHeader(r.cells[0]) || isKnownHeader(r.getCell(p.addressColumn))
}

func newSelectionConflictError(line, otherLine int, address string) error {
	return fmt.Errorf("lines %d and %d both hold %s, and only one of them is selected: delete the other", line, otherLine, address)
}
