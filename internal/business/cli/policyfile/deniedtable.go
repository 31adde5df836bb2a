package policyfile

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sort"
	"strings"
)

// currencyHeader matches the header of a column that names a chain or its currency.
var currencyHeader = regexp.MustCompile(`(?i)(chain|network|currency|asset|coin)s?$`)

// A denialTable locates candidates in the rows and columns of a file. It has no rows if the file is no table with a header.
type denialTable struct {
	header row
	// rows follow the header.
	rows []row
	// width is the expected number of cells in a row.
	width int
	// columns and conditions are the selection, by column index.
	columns    []int
	conditions map[int]string
}

// parseDenialTable returns ErrAmbiguousColumn if selection names no column and two headers have
// addresses, which may be an attacker's and a victim's.
func parseDenialTable(text string, selection DenialSelection) (*denialTable, error) {
	names := slices.Concat(selection.Columns, slices.Sorted(maps.Keys(selection.Where)))
	if isMarkup := strings.IndexAny(strings.TrimSpace(text), "<{[") == 0; isMarkup && len(names) == 0 {
		return &denialTable{}, nil
	}
	if len(selection.Columns) == 0 {
		if detected, err := detectDenialTable(text); err != nil || len(names) == 0 {
			return detected, err
		}
	}
	for _, delimiter := range ",;\t|" {
		rows, err := splitRows(text, delimiter)
		headerIndex := slices.IndexFunc(rows, func(r row) bool { return r.hasHeaders(names) })
		if headerIndex < 0 {
			continue
		} else if err != nil {
			return nil, fmt.Errorf("expected CSV text: %w", err)
		}
		t := newDenialTable(rows, headerIndex)
		return t, t.resolveSelection(selection, names)
	}
	return nil, fmt.Errorf("no row has the headers %.40q, expected CSV text with a header", names)
}

func detectDenialTable(text string) (*denialTable, error) {
	t := detectTable(text)
	var names []string
	headerIndex := -1
	for column := range t.firstRows {
		if index := t.findHeader(column); index >= 0 {
			names, headerIndex = append(names, t.rows[index].getCell(column)), index
		}
	}
	if slices.Sort(names); len(names) > 1 {
		return nil, fmt.Errorf("columns %.40q all hold addresses, so %w", names, ErrAmbiguousColumn)
	}
	if headerIndex < 0 || t.err != nil {
		return &denialTable{}, nil //nolint:nilerr // A file that is no CSV text is still scanned whole.
	}
	return newDenialTable(t.rows, headerIndex), nil
}

func newDenialTable(rows []row, headerIndex int) *denialTable {
	t := &denialTable{header: rows[headerIndex], rows: rows[headerIndex+1:], width: len(rows[headerIndex].cells)}
	// All rows but the header may end with a delimiter.
	if !slices.ContainsFunc(t.rows, func(r row) bool { return len(r.cells) != t.width+1 || r.cells[t.width] != "" }) {
		t.width++
	}
	return t
}

func (r row) findColumn(name string) int {
	return slices.IndexFunc(r.cells, func(cell string) bool { return strings.EqualFold(cell, strings.TrimSpace(name)) })
}

func (r row) hasHeaders(names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return r.findColumn(name) < 0 })
}

func (t *denialTable) resolveSelection(selection DenialSelection, names []string) (err error) {
	for column, cell := range t.header.cells {
		if slices.ContainsFunc(selection.Columns, func(name string) bool { return strings.EqualFold(cell, strings.TrimSpace(name)) }) {
			t.columns = append(t.columns, column)
		}
	}
	for _, r := range t.rows {
		if r.hasHeaders(names) && slices.ContainsFunc(names, func(name string) bool { return r.findColumn(name) != t.header.findColumn(name) }) {
			return fmt.Errorf("line %d may be the header of a second table, with other columns than line %d: put each table in its own file", r.line, t.header.line)
		}
	}
	t.conditions, err = (&payeeRows{header: t.header}).resolveConditions(selection.Where)
	return err
}

// findRow returns the row that includes line, or one without cells above the first.
func (t *denialTable) findRow(line int) row {
	if index := sort.Search(len(t.rows), func(index int) bool { return t.rows[index].line > line }); index > 0 {
		return t.rows[index-1]
	}
	return row{}
}

// listColumns returns the indexes of the cells that hold word.
func (r row) listColumns(word string) (columns []int) {
	for column, cell := range r.cells {
		if strings.Contains(decodeLine(cell), word) {
			columns = append(columns, column)
		}
	}
	return columns
}

// getLabels returns the header above word, and the chain or currency that r names.
func (t *denialTable) getLabels(r row, word string) (columnHeader, rowChain string) {
	if len(r.cells) != t.width {
		return "", ""
	}
	if columns := r.listColumns(word); len(columns) > 0 {
		columnHeader = t.header.getCell(columns[0])
	}
	if column := slices.IndexFunc(t.header.cells, currencyHeader.MatchString); column >= 0 {
		rowChain = r.getCell(column)
	}
	return columnHeader, rowChain
}

// isSelected reports whether the selection includes word, which r holds.
func (t *denialTable) isSelected(r row, word string) bool {
	return r.resemblesConditions(t.conditions) &&
		(len(t.columns) == 0 || slices.ContainsFunc(r.listColumns(word), func(column int) bool { return slices.Contains(t.columns, column) }))
}

// checkAlignment returns an error if the selection may misjudge the address in word, because the cells of r are in the wrong columns.
func (t *denialTable) checkAlignment(r row, word string) error {
	if len(t.columns)+len(t.conditions) == 0 {
		return nil
	}
	isMisaligned := len(r.cells) != t.width
	for column, value := range t.conditions {
		// The value is in the next column, and the address is in one whose header does not name addresses.
		isShifted := !r.resemblesConditions(t.conditions) && strings.EqualFold(r.getCell(column+1), value) &&
			slices.ContainsFunc(r.listColumns(word), func(column int) bool { return !addressHeader.MatchString(t.header.getCell(column)) })
		isMisaligned = isMisaligned || isShifted || r.getCell(column) != value && strings.Contains(r.getCell(column), word)
	}
	switch {
	case len(r.cells) == 0:
		return fmt.Errorf("%s is not below the header on line %d: move it into the table, or delete it", word, t.header.line)
	case slices.ContainsFunc(r.cells, hasMergedRows):
		return fmt.Errorf("a quoted cell spans several lines and holds a row with %s: delete the stray quotes", word)
	case isMisaligned:
		return fmt.Errorf("the %d cells of %.120q do not fit the header's %d columns: use the header's delimiter, and quote a cell that contains it",
			len(r.cells), r.getText(), len(t.header.cells))
	case len(t.columns) > 0 && r.resemblesConditions(t.conditions) && !slices.ContainsFunc(t.columns, func(column int) bool { return addressShape.MatchString(r.getCell(column)) }):
		return fmt.Errorf("the selected columns have no address, and another has %s: move it, or delete the row", word)
	}
	return nil
}
