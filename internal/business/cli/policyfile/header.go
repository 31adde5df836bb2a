package policyfile

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

const (
	partyWords = `vendor|supplier|payee|recipient|receiver|beneficiary|merchant|company|business|organi[sz]ation|` +
		`lieferant|firma|empfänger|fournisseur|société|proveedor|empresa|fornitore|fornecedor|leverancier`
	labelWords   = `name|label|id|number|no\.?|e-?mail|address|chain|network|nom|nombre|nome|naam`
	addressWords = `ad+resse?|wallet|account|solana|sol|base|evm|usdc|crypto|blockchain|pub(lic)?|key|pay(ment|out)?|to|deposit|receiving|destination`
)

// ErrAmbiguousColumn matches the error for a table that needs RowSelection.Column.
var ErrAmbiguousColumn = errors.New("the payees' column is ambiguous")

var (
	// addressHeader matches the header of any column of addresses, and payeeHeader one that can
	// only mean the payees.
	addressHeader = regexp.MustCompile(`(?i)ad+ress|payee|wallet|account|recipient|receiver`)
	payeeHeader   = regexp.MustCompile(`(?i)^(payee|address|payee[ _-]?address)$`)
	// unqualifiedAddressHeader matches "USDC wallet" or "Pay to", and not "Previous address".
	unqualifiedAddressHeader = regexp.MustCompile(`(?i)^((` + partyWords + `|` + addressWords + `)s?\PL*)+$`)
	// labelHeader matches the header of a column that only identifies a payee. Any other column might
	// exclude rows, so a word that is missing here causes an error and never a payment.
	labelHeader = regexp.MustCompile(`(?i)^((` + partyWords + `)|((` + partyWords + `|legal|full|first|last|contact|refund)[ _-]?)?(` + labelWords + `))s?$`)
	placeholder = regexp.MustCompile(`(?i)^(\PL*|tb[acd]|n/?a|none|pending|unknown|missing)$`)
	tagHeader   = regexp.MustCompile(`(?i)labels?$`)
	nameHeader  = regexp.MustCompile(`(?i)(name|vendor|supplier|merchant|company)s?$`)
)

// findHeader returns the index of the header, or -1. Of the rows above the column's first address, that is
// the one with the most known headers, and then the widest. A later row wins a tie only with a known header
// in the column, because the rows above the header are skipped.
func (t *table) findHeader(column int) int {
	headerIndex, bestRank := -1, []int{0, 1}
	for index, r := range t.rows[:t.firstRows[column]] {
		cell := r.getCell(column)
		namesColumn := addressHeader.MatchString(cell)
		if cell == "" || isPayeeReference(cell) || r.isComment() && !namesColumn {
			continue
		}
		values := r.listValues()
		rank := []int{0, len(values)}
		for _, value := range values {
			if isKnownHeader(value) {
				rank[0] += 2
			}
		}
		if namesColumn {
			rank[0]++
		}
		if order := slices.Compare(rank, bestRank); order > 0 || order == 0 && isKnownHeader(cell) {
			headerIndex, bestRank = index, rank
		}
	}
	return headerIndex
}

func isKnownHeader(cell string) bool {
	return labelHeader.MatchString(cell) || unqualifiedAddressHeader.MatchString(cell)
}

// selectColumn returns the column of addresses whose header is name or, if name is empty, that can only be the payees'.
func (t *table) selectColumn(name string) (int, error) {
	columns := slices.Sorted(maps.Keys(t.firstRows))
	if len(columns) == 0 {
		return 0, errors.New("no cell holds a valid address, expected CSV text with one payee in each row")
	}
	if firstColumn := columns[0]; name == "" {
		others := slices.DeleteFunc(slices.Clone(columns), t.isTokenColumn)
		if len(others) == 1 && unqualifiedAddressHeader.MatchString(t.getHeader(others[0])) {
			columns = others
		} else if len(others) == 0 {
			return 0, fmt.Errorf("column %d holds a token's contract according to its header, and no other has a valid address without a prefix, so %w",
				firstColumn+1, ErrAmbiguousColumn)
		}
	}
	var named []int
	for _, r := range t.rows[:slices.Min(slices.Collect(maps.Values(t.firstRows)))] {
		for _, column := range columns {
			if cell := r.getCell(column); name == "" && payeeHeader.MatchString(cell) || name != "" && strings.EqualFold(cell, name) {
				named = append(named, column)
			}
		}
	}
	switch named = slices.Compact(named); {
	case len(named) == 1:
		return named[0], nil
	case name != "":
		return 0, fmt.Errorf("the header %.60q must be above exactly one column with valid addresses", name)
	case len(columns) == 1:
		return columns[0], nil
	}
	return 0, fmt.Errorf("line %d: columns %d and %d both hold addresses, so %w",
		t.rows[max(t.firstRows[columns[0]], t.firstRows[columns[1]])].line, columns[0]+1, columns[1]+1, ErrAmbiguousColumn)
}

// checkAddressColumn returns an error if the header suggests that another column, whose addresses are
// invalid, holds the payees. "Payee" can also head names, and "Address" postal addresses.
func (p *payeeRows) checkAddressColumn() error {
	selectedName := p.header.getCell(p.addressColumn)
	for column, name := range p.header.cells {
		namesPayees := payeeHeader.MatchString(name)
		isUnqualified := unqualifiedAddressHeader.MatchString(name) && (namesPayees || !labelHeader.MatchString(name))
		if column == p.addressColumn || isTokenHeader(name) || !isUnqualified && !addressHeader.MatchString(name) || payeeHeader.MatchString(selectedName) && !namesPayees {
			continue
		}
		holdsLabels := namesPayees && !labelHeader.MatchString(selectedName) && p.hasOtherText(column)
		hasBetterName := isUnqualified && !unqualifiedAddressHeader.MatchString(selectedName) && !holdsLabels
		for _, r := range p.rows {
			if cell := r.getCell(column); hasBetterName || embeddedAddress.MatchString(cell) {
				return fmt.Errorf("line %d, column %d: %.80q under %.40q is not a valid address, and the valid ones are under %.40q, so %w",
					r.line, column+1, cell, name, selectedName, ErrAmbiguousColumn)
			}
		}
	}
	return nil
}

// hasOtherText reports whether column has a cell that is no attempt at an address, such as a name.
func (p *payeeRows) hasOtherText(column int) bool {
	return slices.ContainsFunc(p.rows, func(r row) bool {
		return !placeholder.MatchString(r.getCell(column)) && !isPayeeReference(r.getCell(column))
	})
}

// explainUnexpectedHeader returns "" if the header of column cannot exclude the rows below it.
func (p *payeeRows) explainUnexpectedHeader(column int) string {
	name := p.header.getCell(column)
	switch isComment := p.header.isComment() && len(p.header.listValues()) == 1; {
	case column == p.addressColumn && p.isColumnDeclared:
	case column == p.addressColumn:
		if hasExclusionRemark(name) || !isComment && !unqualifiedAddressHeader.MatchString(normalizeWords(name)) {
			return `may restrict the addresses, unlike the header "address"`
		}
	case !labelHeader.MatchString(name):
		return "is not a known header"
	case tagHeader.MatchString(name) && slices.ContainsFunc(p.header.cells, nameHeader.MatchString):
		return "may hold remarks, because another column has the names"
	}
	return ""
}
