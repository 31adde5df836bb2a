package policyfile

import (
	"encoding/csv"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"
)

// OFAC's sdn.csv has no header, and truncates its last column. The rest of each truncated value is
// in sdn_comments.csv, after the entity's number, and may start inside an address.
const (
	sdnColumnCount   = 12
	sdnRemarksLength = 1000
	sdnNullValue     = "-0-"
)

// An sdnRecord is a row of either file. lineIndex is that of its line in files[fileIndex].
type sdnRecord struct {
	fileIndex, lineIndex int
	cells                []string
}

// joinSDNRemarks returns files with each continuation moved to the end of its truncated remarks. All lines keep their numbers.
func joinSDNRemarks(files []DenialFile) ([]DenialFile, error) {
	if !slices.ContainsFunc(files, func(file DenialFile) bool {
		return strings.Contains(file.Text, sdnNullValue) && startsWithNumber(file.Text)
	}) {
		return files, nil
	}
	lines := make([][]string, len(files))
	var truncated []sdnRecord
	continuations := make(map[string]sdnRecord)
	for fileIndex, file := range files {
		lines[fileIndex] = strings.SplitAfter(file.Text, "\n")
		for lineIndex, line := range lines[fileIndex] {
			switch r := (sdnRecord{fileIndex, lineIndex, splitSDNLine(line)}); {
			case len(r.cells) == sdnColumnCount && utf8.RuneCountInString(r.cells[sdnColumnCount-1]) == sdnRemarksLength:
				truncated = append(truncated, r)
			case len(r.cells) == 2:
				continuations[r.cells[0]] = r
			case strings.Contains(line, sdnNullValue) && slices.ContainsFunc(r.cells, isTruncatedRemark):
				return nil, fmt.Errorf("%s: line %d: the remarks are truncated at %d characters, and the row has %d columns, expected %d: "+
					"pass OFAC's unchanged sdn.csv and sdn_comments.csv", file.Name, lineIndex+1, sdnRemarksLength, len(r.cells), sdnColumnCount)
			}
		}
	}
	isCommentsFile := make(map[int]bool)
	var unmatched []sdnRecord
	for _, r := range truncated {
		continuation, isFound := continuations[r.cells[0]]
		if !isFound {
			unmatched = append(unmatched, r)
			continue
		}
		delete(continuations, r.cells[0])
		r.cells[sdnColumnCount-1] += continuation.cells[1]
		lines[r.fileIndex][r.lineIndex], lines[continuation.fileIndex][continuation.lineIndex] = strings.Join(r.cells, ",")+"\n", "\n"
		isCommentsFile[continuation.fileIndex] = true
	}
	for _, r := range unmatched {
		if len(isCommentsFile) == 0 || isTruncatedRemark(r.cells[sdnColumnCount-1]) {
			return nil, fmt.Errorf("%s: line %d: the remarks of entity %s are truncated at %d characters, so addresses may be missing: pass the same edition's sdn_comments.csv with another --file",
				files[r.fileIndex].Name, r.lineIndex+1, r.cells[0], sdnRemarksLength)
		}
	}
	for _, entity := range slices.Sorted(maps.Keys(continuations)) {
		if r := continuations[entity]; isCommentsFile[r.fileIndex] {
			return nil, fmt.Errorf("%s: line %d continues entity %s, whose remarks are not truncated: pass sdn.csv and sdn_comments.csv of one edition", files[r.fileIndex].Name, r.lineIndex+1, entity)
		}
	}
	joined := slices.Clone(files)
	for index := range joined {
		joined[index].Text = strings.Join(lines[index], "")
	}
	return joined, nil
}

// isTruncatedRemark excepts complete remarks of the greatest length, which end with a period.
func isTruncatedRemark(cell string) bool {
	return utf8.RuneCountInString(cell) == sdnRemarksLength && (!strings.HasSuffix(cell, ".") || strings.HasSuffix(cell, " alt."))
}

// startsWithNumber reports whether any line of text starts with a digit, quoted or not.
func startsWithNumber(text string) bool {
	for line := range strings.Lines(text) {
		if line = strings.TrimLeft(line, `"`); line != "" && isDigit(line[0]) {
			return true
		}
	}
	return false
}

// splitSDNLine returns the untrimmed cells of a line that starts with an entity's number, or nil.
func splitSDNLine(line string) []string {
	line = strings.TrimLeft(line, "\x1a") // The end-of-file marker of a concatenated file.
	afterNumber := strings.TrimLeft(line, `"0123456789`)
	if afterNumber == "" || !strings.ContainsAny(afterNumber[:1], ",;\t|") {
		return nil
	}
	reader := csv.NewReader(strings.NewReader(line))
	reader.Comma, reader.LazyQuotes = rune(afterNumber[0]), true
	cells, err := reader.Read()
	if err != nil || !isInteger(cells[0]) {
		return nil
	}
	for len(cells) > 2 && cells[len(cells)-1] == "" { // A spreadsheet can add empty columns.
		cells = cells[:len(cells)-1]
	}
	return cells
}
