package policyfile

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestParseWalletIDsKeepsUUIDsOnceTheHeaderIsKnown(t *testing.T) {
	expected := []string{"0b9f6c1e-abcd-4f00-9a11-52c7d0e4aa01", "f3d2a7b8-1c44-4e6b-8d90-0a1b2c3d4e5f"}
	rows := strings.Join(expected, "\n")
	if ids, err := ParseWalletIDs(rows, nil); !strings.Contains(fmt.Sprint(err), "may be a header") {
		t.Errorf("got %v and error %v without hasHeader, expected an error about the first row", ids, err)
	}
	for text, hasHeader := range map[string]*bool{rows: new(false), "id\n" + rows: nil} {
		if ids, err := ParseWalletIDs(text, hasHeader); err != nil || !slices.Equal(ids, expected) {
			t.Errorf("%q: got %v and error %v, expected %v", text, ids, err, expected)
		}
	}
}
