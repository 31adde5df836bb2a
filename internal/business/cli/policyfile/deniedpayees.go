package policyfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvane/cuvane/api"
)

// In a list of allowed payees the dangerous mistake is an extra address, and in a list of denied ones a missing one.
// So the whole text is scanned, whatever the selection, and each candidate becomes a payee, an Omission or an error.

// maxDenialFileSize allows twice the size of OFAC's largest XML file.
const maxDenialFileSize = 256 << 20

// A DenialFile is a list, a table, JSON or XML.
type DenialFile struct{ Name, Text string }

// DenialSelection says which addresses of a table count. Nothing else excludes any, because a remark such as
// "blocked" is the reason for a denial.
type DenialSelection struct {
	// Columns are the headers of the addresses, in any case. If there are none, each selected row counts whole.
	Columns []string
	// Where maps headers to the values that a row must have under them. Both ignore case.
	Where map[string]string
	// IsRemoval says that the addresses will be allowed again, so that one which may not be meant is an error.
	IsRemoval bool
}

// OmissionReason says why a candidate is no payee.
type OmissionReason string

// The reasons for an Omission.
const (
	// OmissionSelection is for an address that DenialSelection excludes wherever it occurs.
	OmissionSelection OmissionReason = "selection"
	// OmissionChecksum is for a word with the valid checksum of another chain's address.
	OmissionChecksum OmissionReason = "checksum"
	// OmissionLabel is for an invalid address that the file labels as another chain's, or as a transaction.
	OmissionLabel OmissionReason = "label"
	// OmissionFormat is for a long word whose alphabet and length rule out an address, and a part of one, and for a short ID.
	OmissionFormat OmissionReason = "format"
)

// An Omission is the first occurrence of a long word that is no payee.
type Omission struct {
	File   string         `json:"file"`
	Line   int            `json:"line"`
	Text   string         `json:"text"`
	Reason OmissionReason `json:"reason"`
	// address is set if the selection excludes a valid one.
	address api.Address
}

// A DenialList accounts for every candidate of some files. Both slices have distinct items, in the files' order.
type DenialList struct {
	Payees    []api.Address
	Omissions []Omission
}

// ReadDeniedPayees parses the files at paths with ParseDeniedPayees.
func ReadDeniedPayees(paths []string, selection DenialSelection) (*DenialList, error) {
	files := make([]DenialFile, len(paths))
	for index, path := range paths {
		text, err := ReadTextWithLimit(path, maxDenialFileSize)
		if err != nil {
			return nil, err
		}
		files[index] = DenialFile{Name: path, Text: string(text)}
	}
	return ParseDeniedPayees(files, selection)
}

// ParseDeniedPayees returns the Solana and Base addresses in files. Anything that may be a damaged address is an error.
func ParseDeniedPayees(files []DenialFile, selection DenialSelection) (*DenialList, error) {
	files = slices.Clone(files)
	for index, file := range files {
		if strings.TrimSpace(file.Text) == "" {
			return nil, fmt.Errorf("%s is empty", file.Name)
		}
		files[index].Text = lineEndings.Replace(file.Text)
	}
	files, err := joinSDNRemarks(files)
	if err != nil {
		return nil, err
	}
	parser := denialParser{selection: selection, isListed: make(map[api.Address]bool), isOmitted: make(map[Omission]bool)}
	for _, file := range files {
		if err := parser.addFile(file); err != nil {
			return nil, fmt.Errorf("%s: %w", file.Name, err)
		}
	}
	if len(parser.list.Payees) == 0 {
		return nil, errors.New("no selected line of --file has a Solana or Base address")
	}
	parser.list.Omissions = slices.DeleteFunc(parser.list.Omissions, func(omission Omission) bool { return parser.isListed[omission.address] })
	return &parser.list, nil
}

type denialParser struct {
	selection DenialSelection
	list      DenialList
	isListed  map[api.Address]bool
	// isOmitted has keys without a position.
	isOmitted map[Omission]bool
}

func (p *denialParser) addFile(file DenialFile) error {
	table, err := parseDenialTable(file.Text, p.selection)
	if err != nil {
		return err
	}
	commentLines := listCommentLines(file.Text, table)
	for c := range scanCandidates(file.Text) {
		r := table.findRow(c.line)
		columnHeader, rowChain := table.getLabels(r, c.text)
		isSelected := table.isSelected(r, c.text)
		address, reason, err := c.classify(columnHeader, rowChain, isSelected && len(table.columns) > 0)
		switch {
		case reason != "":
		case !isSelected:
			reason, err = OmissionSelection, table.checkAlignment(r, c.text)
		case err != nil:
		case commentLines[c.line]:
			err = errors.New("the line is a comment and holds an address: delete the line, or its marker")
		case p.selection.IsRemoval:
			err = checkRemoval(c, r, table)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", c.line, err)
		}
		if reason != "" {
			p.addOmission(Omission{File: file.Name, Line: c.line, Text: c.text, Reason: reason, address: address})
		} else if !p.isListed[address] {
			p.list.Payees, p.isListed[address] = append(p.list.Payees, address), true
		}
	}
	return nil
}

func (p *denialParser) addOmission(omission Omission) {
	key := Omission{Text: omission.Text, Reason: omission.Reason}
	if omission.address != (api.Address{}) {
		key = Omission{address: omission.address}
	}
	if !p.isOmitted[key] {
		p.list.Omissions, p.isOmitted[key] = append(p.list.Omissions, omission), true
	}
}

// listCommentLines returns the numbers of the lines with a comment marker. In a row of table, a semicolon ends an empty cell.
func listCommentLines(text string, table *denialTable) map[int]bool {
	isComment, lineNumber := make(map[int]bool), 0
	for line := range strings.Lines(text) {
		lineNumber++
		if line = strings.TrimSpace(line); line != "" && !isAlphanumeric(line[0]) && commentMarker.MatchString(line) {
			r := table.findRow(lineNumber)
			if len(table.header.cells) < 2 || len(r.cells) != table.width || r.findCommentMarker(table.header) != "" {
				isComment[lineNumber] = true
			}
		}
	}
	return isComment
}

// checkRemoval returns an error if the selected address in c may be meant to stay denied.
func checkRemoval(c candidate, r row, table *denialTable) error {
	if !c.isWholeValue() {
		return fmt.Errorf("%s is inside other text, so it may be meant to stay denied: give it its own line or cell, or delete it", c.text)
	}
	if !r.matchesConditions(table.conditions) {
		return fmt.Errorf("%.120q differs from the selected values only in punctuation or spacing: correct it", r.getText())
	}
	return table.checkAlignment(r, c.text)
}
