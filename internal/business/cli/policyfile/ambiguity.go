package policyfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/cuvane/cuvane/api"
)

const (
	// maxReportedAmbiguities bounds the length of an error message.
	maxReportedAmbiguities = 10
	// nameWord includes U+FFFD, which replaces the letters of a legacy encoding.
	nameWord = `([\pL\pM\pN\x{fffd}]|#\d)+`
)

// ErrAmbiguousRows matches the error for a table that needs a RowSelection.
var ErrAmbiguousRows = errors.New("some rows might not be meant as allowed payees")

// ErrAmbiguousSection matches the error for a table that needs RowSelection.HasNoSections.
var ErrAmbiguousSection = errors.New("the rows below may be a section with that title")

// ErrUndeclaredLabels matches the error for a table that needs RowSelection.HasLabelsOnly.
var ErrUndeclaredLabels = errors.New("a name or a title may be a remark that excludes payees")

var (
	// plainName matches words with the punctuation of a name or a postal address. It excludes whatever can
	// separate a remark in any language from the name: brackets, a colon, a dash between spaces, a symbol.
	plainName = regexp.MustCompile(`^(` + nameWord + `([\s.,&+@'’®]+|\.?[-_/]))*` + nameWord + `[.+'’®]*$`)
	// exclusionRemark finds the common exclusions that have no such separator. It applies to normalizeWords' result.
	exclusionRemark = regexp.MustCompile(`\b(do ?not|don ?t|(block|suspend|disabl|reject|revok|deni|bann|sanction|fail)ed|inactive|on hold)\b`)
	wordPattern     = regexp.MustCompile(`\pL+|\pN+`)
	caseBoundary    = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)

	chainHeader  = regexp.MustCompile(`(?i)(chain|network)s?$`)
	numberHeader = regexp.MustCompile(`(?i)(number|no\.?)s?$`)
	emailHeader  = regexp.MustCompile(`(?i)mails?$`)
	numberValue  = regexp.MustCompile(`^#?[\p{Lu}\d-]*\d[\p{Lu}\d ./,+-]*$`)
	emailValue   = regexp.MustCompile(`^([^\s@]+@[\pL\pN.-]+[\s,;]*)+$`)
	sumValue     = regexp.MustCompile(`^\PL*$`)
)

// normalizeWords returns the words of text in lowercase, with one space between them.
func normalizeWords(text string) string {
	return strings.ToLower(strings.Join(wordPattern.FindAllString(norm.NFKC.String(text), -1), " "))
}

func hasExclusionRemark(text string) bool {
	return exclusionRemark.MatchString(normalizeWords(text)) || exclusionRemark.MatchString(normalizeWords(caseBoundary.ReplaceAllString(text, "$1 $2")))
}

// checkUnambiguous returns ErrAmbiguousRows unless all text beside the selected addresses is a condition or a
// label. It reports several causes at once, because AcceptsAll overrides them all.
func (p *payeeRows) checkUnambiguous(selected, skipped []row, conditions map[int]string) error {
	causes := p.listAmbiguousCells(selected, conditions)
	for _, r := range p.titles {
		if hasExclusionRemark(r.getText()) {
			causes.add(ambiguityKind{reason: "title"}, "line %d is %.80q", r.line, r.getText())
		}
	}
	for _, r := range p.remarks {
		causes.add(ambiguityKind{reason: "remark", hasExclusion: hasExclusionRemark(r.getText())}, "line %d is the remark %.80q", r.line, r.getText())
	}
	if len(conditions) == 0 {
		for _, r := range skipped {
			causes.add(ambiguityKind{reason: "no address"}, "line %d is %.80q, which has no address", r.line, r.getText())
		}
	}
	return causes.buildError(ErrAmbiguousRows)
}

// checkNoFreeText returns ErrUndeclaredLabels for the text that checkUnambiguous accepts only by its form.
// "Cloud gesperrt" differs from "Cloud Systems" only in the meaning of a word.
func (p *payeeRows) checkNoFreeText(selected, skipped []row, conditions map[int]string) error {
	causes := &ambiguityList{counts: make(map[ambiguityKind]int)}
	for _, r := range slices.Concat(p.titles, skipped) {
		if text := r.getText(); r.line < selected[len(selected)-1].line && !delimiterDirective.MatchString(text+"\n") {
			causes.add(ambiguityKind{reason: "title"}, "line %d is %.80q", r.line, text)
		}
	}
	if p.header.isComment() && len(p.header.listValues()) == 1 {
		causes.add(ambiguityKind{reason: "title"}, "line %d is %.80q", p.header.line, p.header.getText())
	}
	for _, r := range selected {
		for column, cell := range r.cells {
			name := p.header.getCell(column)
			_, isCondition := conditions[column]
			isVerified := column == p.addressColumn || isCondition || chainHeader.MatchString(name) || emailHeader.MatchString(name)
			if !isVerified && !sumValue.MatchString(cell) {
				causes.add(ambiguityKind{column: column}, "line %d, column %d is %.60q", r.line, column+1, cell)
			}
		}
	}
	return causes.buildError(ErrUndeclaredLabels)
}

type ambiguityKind struct {
	column       int
	reason       string
	hasExclusion bool
}

// An ambiguityList reports the first cause of each kind before the second of any, so that many harmless
// values of one kind hide no other kind.
type ambiguityList struct {
	counts map[ambiguityKind]int
	// causesByRank[n] holds each kind's cause with index n.
	causesByRank [][]string
}

func (a *ambiguityList) add(kind ambiguityKind, format string, arguments ...any) {
	rank := a.counts[kind]
	if a.counts[kind]++; rank == len(a.causesByRank) {
		a.causesByRank = append(a.causesByRank, nil)
	}
	a.causesByRank[rank] = append(a.causesByRank[rank], fmt.Sprintf(format, arguments...))
}

func (a *ambiguityList) buildError(sentinel error) error {
	causes := slices.Concat(a.causesByRank...)
	if len(causes) == 0 {
		return nil
	}
	if omittedCount := len(causes) - maxReportedAmbiguities; omittedCount > 0 {
		causes = append(causes[:maxReportedAmbiguities], fmt.Sprintf("%d more values are ambiguous", omittedCount))
	}
	return fmt.Errorf("%s, so %w", strings.Join(causes, "; "), sentinel)
}

// listAmbiguousCells describes the first cell of each unknown column, and each label that has unexpected text.
func (p *payeeRows) listAmbiguousCells(selected []row, conditions map[int]string) *ambiguityList {
	causes := &ambiguityList{counts: make(map[ambiguityKind]int)}
	isHandled := map[int]bool{0: strings.TrimPrefix(p.header.getCell(0), "#") == "" && p.hasRowNumbers(selected)}
	for column := range conditions {
		isHandled[column] = true
	}
	for index, r := range slices.Concat([]row{p.header}, selected) {
		for column, cell := range r.cells {
			if cell == "" || isHandled[column] || index > 0 && column == p.addressColumn {
				continue
			}
			var reason string
			switch name := p.header.getCell(column); {
			case name == "":
				reason, isHandled[column] = `has no header such as "name"`, true
			case index > 0:
				reason = explainUnexpectedLabel(name, norm.NFKC.String(cell), r.getCell(p.addressColumn))
			default:
				reason = p.explainUnexpectedHeader(column)
				isHandled[column] = reason != ""
			}
			if reason != "" {
				causes.add(ambiguityKind{column, reason, hasExclusionRemark(cell)}, "line %d, column %d is %.60q, which %s", r.line, column+1, cell, reason)
			}
		}
	}
	return causes
}

// explainUnexpectedLabel returns "" if cell has the form that header implies, in the row of a valid address.
func explainUnexpectedLabel(header, cell, address string) string {
	switch {
	case chainHeader.MatchString(header):
		payee, _ := api.ParseAddress(address)
		if chain := payee.Chain.String(); !slices.Contains([]string{chain, chain + " mainnet", chain + " mainnet beta"}, normalizeWords(cell)) {
			return fmt.Sprintf("is not the address's chain %q", chain)
		}
	case numberHeader.MatchString(header):
		if !numberValue.MatchString(cell) {
			return "is not a number"
		}
	case emailHeader.MatchString(header):
		if !emailValue.MatchString(cell) {
			return "is not an email address"
		}
	case !plainName.MatchString(cell):
		return "may hold a remark"
	}
	if hasExclusionRemark(cell) {
		return "may hold a remark"
	}
	return ""
}

// hasRowNumbers reports whether the first column holds ascending integers. Without a header, 0 and 1 could be flags.
func (p *payeeRows) hasRowNumbers(rows []row) bool {
	previous := -1
	for _, r := range rows {
		number, err := strconv.Atoi(r.cells[0])
		if err != nil || number <= previous {
			return false
		}
		previous = number
	}
	return previous > 1 || len(p.header.cells) > 0
}
