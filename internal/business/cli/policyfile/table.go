package policyfile

import (
	"encoding/csv"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

var (
	totalLabel    = regexp.MustCompile(`(?i)^(grand |sub)?total:?$`)
	commentMarker = regexp.MustCompile(`^(#|//|--|;)`)
	// formulaError matches what a spreadsheet saves for a failed formula, such as #N/A or #REF!.
	formulaError = regexp.MustCompile(`^#(N/?[A-Z]|\S+[!?])$`)
	// lineEndings includes CR CR LF, which results from writing CR LF to a text-mode file on Windows.
	lineEndings = strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n")
)

type row struct {
	line            int
	cells           []string
	followsBlankRow bool
}

func (r row) getCell(column int) string {
	if column >= len(r.cells) {
		return ""
	}
	return r.cells[column]
}

// listValues returns the cells that are not empty.
func (r row) listValues() []string {
	return slices.DeleteFunc(slices.Clone(r.cells), func(cell string) bool { return cell == "" })
}

func (r row) getText() string { return strings.Join(r.listValues(), " ") }

func (r row) findFirstValueColumn() int {
	return slices.IndexFunc(r.cells, func(cell string) bool { return cell != "" })
}

// findCommentMarker returns the marker with which r starts, or "". It ignores the empty columns that precede header.
func (r row) findCommentMarker(header row) string {
	column := r.findFirstValueColumn()
	if column < 0 || len(header.cells) > 0 && column > header.findFirstValueColumn() {
		return ""
	}
	return commentMarker.FindString(r.cells[column])
}

func (r row) isComment() bool { return r.findCommentMarker(row{}) != "" }

func isInteger(cell string) bool { return cell != "" && strings.Trim(cell, "0123456789") == "" }

// splitRows returns the rows of CSV text that are not blank, with trimmed cells. With an error it
// returns the rows before it.
func splitRows(text string, delimiter rune) (rows []row, _ error) {
	reader := csv.NewReader(strings.NewReader(lineEndings.Replace(text)))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
	for previousEndLine := 0; ; {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return rows, err
		}
		endLine, _ := reader.FieldPos(len(cells) - 1)
		endLine += strings.Count(cells[len(cells)-1], "\n")
		for column, cell := range cells {
			// Spreadsheets mark text with an apostrophe, and text copied from the web has format characters.
			cells[column] = strings.TrimFunc(cell, func(c rune) bool { return unicode.IsSpace(c) || unicode.Is(unicode.Cf, c) || c == '\'' })
		}
		if line, _ := reader.FieldPos(0); strings.Join(cells, "") != "" {
			rows, previousEndLine = append(rows, row{line, cells, line > previousEndLine+1}), endLine
		}
	}
}
