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
	// maxValueCount is the largest number of non-empty cells in a row.
	maxValueCount int
	err           error
}

// ReadPayees parses the CSV file at path with ParsePayees, and calls printNote with each note.
func ReadPayees(path string, selection RowSelection, printNote NotePrinter) ([]api.Address, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	payees, notes, err := ParsePayees(string(text), selection)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for _, note := range notes {
		printNote("%s: %s", path, note)
	}
	return payees, nil
}

// ParsePayees returns the distinct addresses of a table's selected rows, in order. No rule can tell every
// remark from a name, so notes has the name of each allowed payee and the text of each row without an address.
func ParsePayees(text string, selection RowSelection) (payees []api.Address, notes []string, _ error) {
	rows, err := detectTable(text).classifyRows(strings.TrimSpace(selection.Column))
	if err != nil {
		return nil, nil, err
	}
	return rows.selectPayees(selection)
}

// detectTable splits text at the delimiter that gives the most addresses.
func detectTable(text string) *table {
	best := splitTable(text, ',')
	for _, delimiter := range ";\t|" {
		if !strings.ContainsRune(text, delimiter) {
			continue
		}
		// The counts are equal if each address is alone in its row, because cells lose their surrounding tabs.
		candidate := splitTable(text, delimiter)
		isTie := candidate.addressCount == best.addressCount && best.addressCount > 0
		if candidate.addressCount > best.addressCount || isTie && delimiter == '\t' && candidate.maxValueCount > best.maxValueCount {
			best = candidate
		}
	}
	return &best
}

func splitTable(text string, delimiter rune) table {
	t := table{delimiter: delimiter, firstRows: make(map[int]int)}
	t.rows, t.err = splitRows(text, delimiter)
	for index, r := range t.rows {
		t.maxValueCount = max(t.maxValueCount, len(r.listValues()))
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

// classifyRows finds the column of addresses by itself if columnName is empty.
func (t *table) classifyRows(columnName string) (*payeeRows, error) {
	if t.err != nil {
		return nil, fmt.Errorf("expected CSV text: %w", t.err)
	}
	column, err := t.selectColumn(columnName)
	if err != nil {
		return nil, err
	}
	p := &payeeRows{delimiter: t.delimiter, addressColumn: column, isColumnDeclared: columnName != ""}
	dataStart := t.firstRows[column]
	if headerIndex := t.findHeader(column); headerIndex >= 0 {
		p.header, dataStart = t.rows[headerIndex], headerIndex+1
	}
	for index, r := range t.rows {
		switch cell, marker := r.getCell(column), r.findCommentMarker(p.header); {
		case slices.ContainsFunc(r.cells, hasMergedRows):
			return nil, fmt.Errorf("line %d: a quoted cell spans several lines and holds a row with an address: delete the stray quotes", r.line)
		case slices.Equal(r.cells, p.header.cells):
		case totalLabel.MatchString(r.cells[0]) && (cell == "" || column == 0):
			if !sumValue.MatchString(strings.Join(r.cells[1:], "")) {
				p.remarks = append(p.remarks, r)
			}
		case index < dataStart && !isPayeeReference(cell):
			p.titles = append(p.titles, r)
		case marker == "" || formulaError.MatchString(cell):
			p.rows = append(p.rows, r)
		case addressShape.MatchString(r.getText()):
			return nil, fmt.Errorf("line %d: the row starts with %s and holds an address: delete the row, or the %[2]s", r.line, marker)
		case len(p.rows) == 0:
			p.titles = append(p.titles, r)
		default: // A comment can be the title of the rows below it.
			p.remarks = append(p.remarks, r)
		}
	}
	if p.isColumnDeclared {
		return p, nil
	}
	return p, p.checkAddressColumn()
}
