package policyfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/cuvane/cuvane/api"
)

// addressPattern matches an address within other text, also if it lacks a few characters.
const addressPattern = `0[xX][[:xdigit:]]{30,}|[0-9A-Za-z]{32,}`

var (
	embeddedAddress = regexp.MustCompile(addressPattern)
	// delimitedAddress matches an address beside a delimiter.
	delimitedAddress = regexp.MustCompile(`[,;\t|] *(` + addressPattern + `)|(` + addressPattern + `) *[,;\t|]`)
	// addressSubstitute matches a domain name or an abbreviated address.
	addressSubstitute = regexp.MustCompile(`^[\w.@-]+\.[a-z]{2,}$|^\w+(\.\.+|…)\w+$`)
	// addressShape matches an address with a typo, which must not pass for a title or a header.
	addressShape = regexp.MustCompile(`^0[xX]|[0-9A-Za-z]{24}`)
)

// A table is a file split at one candidate delimiter.
type table struct {
	delimiter rune
	rows      []row
	// firstRows maps each column that holds an address to the index of the first such row.
	firstRows    map[int]int
	addressCount int
	err          error
}

// ReadPayees parses the CSV file at path with ParsePayees.
func ReadPayees(path string, selection RowSelection) ([]api.Address, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	payees, err := ParsePayees(string(text), selection)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return payees, nil
}

// ParsePayees returns the distinct addresses of a table's selected rows, in order. It skips titles, the
// header, totals, blank rows and leading comments. Any other selected row without an address is an error.
func ParsePayees(text string, selection RowSelection) ([]api.Address, error) {
	best := splitTable(text, ',')
	for _, delimiter := range ";\t|" {
		if !strings.ContainsRune(text, delimiter) {
			continue
		}
		if candidate := splitTable(text, delimiter); candidate.addressCount > best.addressCount {
			best = candidate
		}
	}
	if best.err != nil {
		return nil, best.err
	}
	column, err := best.selectColumn()
	if err != nil {
		return nil, err
	}
	rows, err := best.classifyRows(column)
	if err != nil {
		return nil, err
	}
	payees, err := rows.selectPayees(selection)
	if err != nil {
		return nil, err
	}
	if err := best.checkLeadingDelimiters(column, payees); err != nil {
		return nil, err
	}
	return payees, nil
}

// checkLeadingDelimiters returns an error if the row of one of payees starts with a delimiter that is also a comment marker.
func (t *table) checkLeadingDelimiters(column int, payees []api.Address) error {
	if !commentMarker.MatchString(string(t.delimiter)) {
		return nil
	}
	isSelected := make(map[api.Address]bool, len(payees))
	for _, payee := range payees {
		isSelected[payee] = true
	}
	for _, r := range t.rows {
		if r.cells[0] != "" {
			continue
		}
		if address, err := api.ParseAddress(r.getCell(column)); err == nil && isSelected[address] {
			return fmt.Errorf("line %d: the row starts with %c, which can mark a comment or an empty first cell: "+
				"delete the row, fill that cell, or delete the empty column", r.line, t.delimiter)
		}
	}
	return nil
}

func splitTable(text string, delimiter rune) table {
	t := table{delimiter: delimiter, firstRows: make(map[int]int)}
	t.rows, t.err = splitRows(text, delimiter)
	for index, r := range t.rows {
		for column, cell := range r.cells {
			if !addressShape.MatchString(cell) {
				continue
			}
			if _, err := api.ParseAddress(cell); err == nil {
				t.addressCount++
				if _, isKnown := t.firstRows[column]; !isKnown {
					t.firstRows[column] = index
				}
			}
		}
	}
	return t
}

// isPayeeReference reports whether a cell of the address column stands for a payee, valid or not.
func isPayeeReference(cell string) bool {
	return addressShape.MatchString(cell) || addressSubstitute.MatchString(cell) || formulaError.MatchString(cell)
}

// hasMergedRows reports whether a stray quote has made several rows into cell.
func hasMergedRows(cell string) bool {
	return strings.Contains(cell, "\n") && delimitedAddress.MatchString(cell)
}

func (t *table) classifyRows(column int) (*payeeRows, error) {
	p := &payeeRows{addressColumn: column}
	dataStart := t.firstRows[column]
	if headerIndex := t.findHeader(column); headerIndex >= 0 {
		p.header, dataStart = t.rows[headerIndex], headerIndex+1
	}
	for index, r := range t.rows {
		switch cell := r.getCell(column); {
		case slices.ContainsFunc(r.cells, hasMergedRows):
			return nil, fmt.Errorf("line %d: a quoted cell spans several lines and holds a row with an address: delete the stray quotes", r.line)
		case slices.Equal(r.cells, p.header.cells):
		case totalLabel.MatchString(r.cells[0]) && (cell == "" || column == 0):
			if !sumValue.MatchString(strings.Join(r.cells[1:], "")) {
				p.remarks = append(p.remarks, r)
			}
		case index < dataStart && !isPayeeReference(cell):
			p.titles = append(p.titles, r)
		case !r.isComment() || formulaError.MatchString(cell):
			p.rows = append(p.rows, r)
		case addressShape.MatchString(r.getText()):
			return nil, fmt.Errorf("line %d: the row starts with %s and holds an address: delete the row, or the %[2]s", r.line, commentMarker.FindString(r.cells[0]))
		case len(p.rows) == 0:
			p.titles = append(p.titles, r)
		default: // A comment can be the title of the rows below it.
			p.remarks = append(p.remarks, r)
		}
	}
	return p, p.checkAddressColumn()
}
