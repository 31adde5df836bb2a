package paymentindex

import "iter"

// MergeEntries yields each term of tables in ascending order, with its entries. The slice is valid until the next one.
func MergeEntries(tables []Entries) iter.Seq2[Term, []Entry] {
	return func(yield func(Term, []Entry) bool) {
		for rest, entries := append([]Entries(nil), tables...), []Entry(nil); ; {
			indexes := findLeastTerm(rest, nil)
			if len(indexes) == 0 {
				return
			}
			entries = entries[:0]
			for _, i := range indexes {
				entries, rest[i] = append(entries, rest[i][0]), rest[i][1:]
			}
			if !yield(entries[0].Term, entries) {
				return
			}
		}
	}
}

// findLeastTerm appends to indexes, which must be empty, those of the tables that start with the least term.
func findLeastTerm(tables []Entries, indexes []int) []int {
	for i, table := range tables {
		switch {
		case len(table) == 0:
		case len(indexes) == 0 || table[0].Term == tables[indexes[0]][0].Term:
			indexes = append(indexes, i)
		case table[0].Term < tables[indexes[0]][0].Term:
			indexes = append(indexes[:0], i)
		}
	}
	return indexes
}
