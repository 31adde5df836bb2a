package policyfile

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/cuvane/cuvane/api"
)

var (
	// chainConditionHeader matches the header of a column that holds only a chain's name or ID.
	chainConditionHeader = regexp.MustCompile(`(?i)^(chain|network)([ _-]?id)?$`)
	// titleShape matches text that is no payee's name, such as "[old]", "/*" or "Old:".
	titleShape = regexp.MustCompile(`^[^\pL\pN\x{fffd}]|[:：]$`)
)

// RowSelection says which rows of a table are allowed payees. The zero value accepts only a table
// in which nothing could exclude a row.
type RowSelection struct {
	// Column is the header of the addresses, in any case. If it is empty, the table must make their column evident.
	Column string
	// Where maps headers to the values that a row must have under them. Both ignore case.
	Where map[string]string
	// AcceptsAll allows every row that matches Where, whatever its other columns say.
	AcceptsAll bool
	// HasNoSections declares that a row with only a name is a payee without an address, and no title of the rows below it.
	HasNoSections bool
	// HasLabelsOnly declares that no name or title excludes a payee. AcceptsAll implies it.
	HasLabelsOnly bool
}

// payeeRows is a table whose layout is known. header has no cells if the table has no header.
type payeeRows struct {
	// titles precede the first payee. remarks are the later comments, and totals with text.
	titles, remarks, rows []row
	header                row
	addressColumn         int
	isColumnDeclared      bool
	delimiter             rune
}

// selectPayees returns the results of ParsePayees.
func (p *payeeRows) selectPayees(selection RowSelection) (payees []api.Address, notes []string, _ error) {
	conditions, err := p.resolveConditions(selection.Where)
	if err != nil {
		return nil, nil, err
	}
	payees, selected, skipped, err := p.partitionRows(conditions)
	if err != nil {
		return nil, nil, err
	}
	err = cmp.Or(checkNoUSDCAddress(payees), p.checkLeadingDelimiters(selected),
		p.checkSkippedRows(skipped, selected, conditions), p.checkRowAlignment(selected, conditions))
	if err == nil && !selection.AcceptsAll {
		err = p.checkUnambiguous(selected, skipped, conditions)
	}
	if err == nil && !selection.HasNoSections {
		err = checkNoLoneNames(skipped, selected)
	}
	if err == nil && !selection.AcceptsAll && !selection.HasLabelsOnly {
		err = p.checkNoFreeText(selected, skipped, conditions)
	}
	if err != nil {
		return nil, nil, err
	}
	return payees, p.listNotes(selected, skipped), nil
}

// partitionRows returns the rows with an address that match conditions, their distinct addresses, and the rows without one.
func (p *payeeRows) partitionRows(conditions map[int]string) (payees []api.Address, selected, skipped []row, _ error) {
	firstRows := make(map[api.Address]row)
	for _, r := range p.rows {
		isSelected, cell := r.matchesConditions(conditions), r.getCell(p.addressColumn)
		payee, err := api.ParseAddress(cell)
		first, isRepeated := firstRows[payee]
		switch {
		case err != nil && isSelected && isMalformedAddress(cell):
			return nil, nil, nil, fmt.Errorf("line %d, column %d: %w", r.line, p.addressColumn+1, err)
		case !isSelected && r.resemblesConditions(conditions):
			return nil, nil, nil, fmt.Errorf("line %d: %.120q differs from the selected values %.40q only in punctuation or spacing: correct it, or use a distinct value",
				r.line, r.getText(), slices.Sorted(maps.Values(conditions)))
		case err != nil:
			skipped = append(skipped, r)
			continue
		case !isSelected && p.differsOnlyInChain(r, conditions):
		case isRepeated && first.matchesConditions(conditions) != isSelected:
			return nil, nil, nil, newSelectionConflictError(first.line, r.line, payee.String())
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
		return nil, nil, nil, fmt.Errorf("no row has the selected values %.40q and an address", slices.Sorted(maps.Values(conditions)))
	}
	return payees, selected, skipped, nil
}

// isMalformedAddress reports whether an invalid cell was meant as an address, unlike a bank account's number.
func isMalformedAddress(cell string) bool {
	return strings.HasPrefix(strings.ToLower(cell), "0x") || embeddedAddress.MatchString(cell)
}

// differsOnlyInChain reports whether r would match conditions on another chain. An address book repeats an
// address for each chain, so such a row does not exclude it.
func (p *payeeRows) differsOnlyInChain(r row, conditions map[int]string) bool {
	for column, value := range conditions {
		cell := r.getCell(column)
		namesChain := chainConditionHeader.MatchString(p.header.getCell(column)) && plainName.MatchString(cell)
		if !namesChain && !strings.EqualFold(cell, value) {
			return false
		}
	}
	return !hasExclusionRemark(r.getText())
}

// checkLeadingDelimiters returns an error if a selected row starts with a delimiter that may be a comment marker.
// It is an empty cell only in a row that fits a header of several columns.
func (p *payeeRows) checkLeadingDelimiters(selected []row) error {
	if !commentMarker.MatchString(string(p.delimiter)) {
		return nil
	}
	isTable := len(p.header.listValues()) > 1
	for _, r := range selected {
		if r.cells[0] == "" && (!isTable || len(r.cells) > len(p.header.cells)) {
			return fmt.Errorf("line %d: the row starts with %c and fits no header of several columns, so it may be a comment: delete the row, or the %[2]c", r.line, p.delimiter)
		}
	}
	return nil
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

// checkSkippedRows returns an error if a row without a valid address may say
// something about a selected row: it quotes that row's address, or it starts the section or table that has the row.
func (p *payeeRows) checkSkippedRows(skipped, selected []row, conditions map[int]string) error {
	selectedLines, isValueOfPayee := make(map[string]int), make(map[string]bool)
	for _, r := range selected {
		for _, cell := range r.cells {
			isValueOfPayee[cell] = true
		}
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
		if r.line < selected[len(selected)-1].line && p.mayStartSection(r, conditions, isValueOfPayee) {
			return fmt.Errorf("line %d: %.80q has no valid address, and may be the title or header of the rows below it: "+
				"if they are payees, delete that line or complete it, and otherwise delete the rows too", r.line, r.getText())
		}
	}
	return nil
}

// checkNoLoneNames returns ErrAmbiguousSection if a skipped row with one value precedes a selected row.
func checkNoLoneNames(skipped, selected []row) error {
	causes := &ambiguityList{counts: make(map[ambiguityKind]int)}
	for _, r := range skipped {
		if r.line < selected[len(selected)-1].line && len(r.listValues()) == 1 {
			causes.add(ambiguityKind{}, "line %d has only %.80q", r.line, r.getText())
		}
	}
	return causes.buildError(ErrAmbiguousSection)
}

// checkRowAlignment returns an error if a row with an address may be omitted only because its cells are in
// the wrong columns.
func (p *payeeRows) checkRowAlignment(selected []row, conditions map[int]string) error {
	narrowest := slices.MinFunc(selected, func(a, b row) int { return len(a.cells) - len(b.cells) })
	maxWidth := max(len(p.header.cells), len(narrowest.cells)) // All rows but the header may end with a delimiter.
	for _, r := range p.rows {
		_, err := api.ParseAddress(r.getCell(p.addressColumn))
		if err == nil && r.matchesConditions(conditions) || !embeddedAddress.MatchString(r.getText()) {
			continue
		}
		isMisaligned := len(r.cells) > maxWidth
		if err != nil {
			isMisaligned = isMisaligned || len(r.cells) < len(p.header.cells)
			for column := range conditions {
				isMisaligned = isMisaligned || embeddedAddress.MatchString(r.getCell(column))
			}
		}
		if isMisaligned {
			return fmt.Errorf("line %d: the %d cells of %.120q do not fit the header's %d columns: use the header's delimiter, and quote a cell that contains it",
				r.line, len(r.cells), r.getText(), len(p.header.cells))
		}
	}
	return nil
}

// mayStartSection distinguishes a title or a second header from a payee without an address.
func (p *payeeRows) mayStartSection(r row, conditions map[int]string, isValueOfPayee map[string]bool) bool {
	for column, cell := range r.cells {
		if cell != "" && strings.EqualFold(cell, p.header.getCell(column)) {
			return true
		}
	}
	column := r.findFirstValueColumn()
	_, hasCondition := conditions[column]
	firstValue := r.cells[column]
	isLoneTitle := len(r.listValues()) == 1 && (hasCondition || column == p.addressColumn || titleShape.MatchString(firstValue))
	startsWithTitle := !hasCondition && (hasExclusionRemark(firstValue) || isKnownHeader(firstValue) && !isValueOfPayee[firstValue])
	return r.followsBlankRow || isLoneTitle || startsWithTitle || isKnownHeader(r.getCell(p.addressColumn))
}

func newSelectionConflictError(line, otherLine int, address string) error {
	return fmt.Errorf("lines %d and %d both hold %s, and only one of them is selected: delete the other", line, otherLine, address)
}
