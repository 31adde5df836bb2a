package policyfile

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// NotePrinter shows the user one line about a payee file. Its parameters are those of fmt.Printf.
type NotePrinter func(format string, arguments ...any)

// listNotes describes the named payees and the rows without an address in the order of their lines, so that a title
// appears above the payees to which it may apply.
func (p *payeeRows) listNotes(selected, skipped []row) (notes []string) {
	notesByLine := make(map[int]string)
	for _, r := range slices.Concat(p.titles, p.remarks, skipped) {
		notesByLine[r.line] = fmt.Sprintf("is skipped, having no address: %.120q", r.getText())
	}
	isLabelColumn := make(map[int]bool)
	for column, name := range p.header.cells {
		isLabelColumn[column] = labelHeader.MatchString(name) || nameHeader.MatchString(name)
	}
	for _, r := range selected {
		var labels, values []string
		for column, cell := range r.cells {
			if cell == "" || column == p.addressColumn {
				continue
			}
			if values = append(values, cell); isLabelColumn[column] {
				labels = append(labels, cell)
			}
		}
		if name := cmp.Or(strings.Join(labels, ", "), strings.Join(values, ", ")); name != "" {
			notesByLine[r.line] = fmt.Sprintf("allows %s: %.200q", r.getCell(p.addressColumn), name)
		}
	}
	for _, line := range slices.Sorted(maps.Keys(notesByLine)) {
		notes = append(notes, fmt.Sprintf("line %d %s", line, notesByLine[line]))
	}
	return notes
}
