package policyfile_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
)

func checkNeedsDeclaredLabels(t *testing.T, text, expectedText string, selection policyfile.RowSelection) {
	t.Helper()
	if payees, _, err := policyfile.ParsePayees(expandPayees(text), selection); !errors.Is(err, policyfile.ErrUndeclaredLabels) || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("%q: got %v and error %v, expected ErrUndeclaredLabels with %q", text, payees, err, expectedText)
	}
	selection.HasLabelsOnly = true
	if payees, _, err := policyfile.ParsePayees(expandPayees(text), selection); len(payees) != 2 {
		t.Errorf("%q with HasLabelsOnly: got %v and error %v, expected 2 payees", text, payees, err)
	}
}

func TestUnlistedRemarkWithoutASeparatorIsAmbiguous(t *testing.T) {
	for _, text := range []string{
		"Name,Address\nAcme,$A\nCloud gesperrt,$B", "ID,Address\n1,$A\ngesperrt,$B", "gesperrte Lieferanten\n\nAddress\n$A\n$B",
		"# gesperrt\n$A\n$B", "# gesperrte Adressen\n$A\n$B",
	} {
		checkNeedsDeclaredLabels(t, text, "gesperrt", policyfile.RowSelection{})
	}
}

func TestUnlistedTitleWithAConditionValueIsAnError(t *testing.T) {
	checkNeedsDeclaredLabels(t, "Name,Address,Status\n,$A,active\nGesperrte Lieferanten,,nicht zahlen\n,$B,active", "Gesperrte Lieferanten",
		policyfile.RowSelection{Where: map[string]string{"Status": "active"}})
}

func TestTableWithoutFreeTextNeedsNoDeclaration(t *testing.T) {
	for _, text := range []string{"$A\n$B", "sep=;\nID;Address\n7;$A\n8;$B", "sep=,\nAddress\n$A\n$B", "Email,Chain,Address\nap@acme.example,Solana,$A\n,Base,$B"} {
		if payees, _, err := policyfile.ParsePayees(expandPayees(text), policyfile.RowSelection{}); len(payees) != 2 {
			t.Errorf("%q: got %v and error %v, expected 2 payees", text, payees, err)
		}
	}
}
