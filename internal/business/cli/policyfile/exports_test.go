package policyfile_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
)

// excludedPayee is in the rows that no test may allow.
const excludedPayee = "0x2222222222222222222222222222222222222222"

func newSelection(header, value string) policyfile.RowSelection {
	return policyfile.RowSelection{Where: map[string]string{header: value}, AcceptsAll: true}
}

func TestExportsImportWithTheDocumentedOptions(t *testing.T) {
	acceptAll := policyfile.RowSelection{AcceptsAll: true, HasNoSections: true}
	for name, test := range map[string]struct {
		selection policyfile.RowSelection
		text      string
	}{
		"QuickBooks report": {acceptAll, `Sample Trading,,,,
Vendor Contact List,,,,

,Vendor,Email,Address,Account #
,Airline,,,
,Acme (EU),ap@acme.example,"7 Mill Road
Ely",$A
,Bakery,,,55642
,Cloud,,,$B
,Dairy,,,


" Friday, January 8, 2027 10:15 AM GMT-08:00",,,,`},
		"QuickBooks IIF": {newSelection("HIDDEN", "N"), strings.ReplaceAll(`!HDR,PROD,VER,REL,IIFVER,DATE
HDR,QuickBooks Pro,Version 30.0D,Release R1P,1,2027-01-08
!VEND,NAME,REFNUM,ADDR1,EMAIL,NOTE,COMPANYNAME,1099,HIDDEN
VEND,Airline,1,,,,,N,N
VEND,Acme,2,7 Mill Road,,$A,Acme,N,N
VEND,Old,3,,,$X,,N,Y
VEND,Cloud,4,,,$B,,Y,N`, ",", "\t")},
		"Xero": {acceptAll, `*ContactName,AccountNumber,EmailAddress,POAddressLine1,BankAccountName,BankAccountNumber,PurchasesAccount
Airline,,,,Airline SA,FR1420041010050500013M02606,400
Acme,ACM01,ap@acme.example,7 Mill Road,,$A,
Bakery,,,,,,
Cloud,,,,,$B,429`},
		"NetSuite": {policyfile.RowSelection{Column: "USDC Wallet (Custom)", Where: map[string]string{"Inactive": "No"}, AcceptsAll: true},
			`Type,Internal ID,Inactive,Name,Account,USDC Wallet (Custom),Refund Wallet (Custom)
Vendor,11,No,Acme,Accounts Payable,$A,$X
Vendor,12,No,Bakery,Accounts Payable,,
Vendor,13,Yes,Old,Accounts Payable,$X,
Vendor,14,Yes,Older,- None -,,
Vendor,15,No,Cloud,Accounts Payable,$B,`},
		"Safe": {policyfile.RowSelection{Where: map[string]string{"chainId": "8453"}},
			"address,name,chainId\n$B,Cloud,1\n$X,Old,1\n$A,Acme,8453\n$B,Cloud,8453\n$B,Cloud,42161"},
		"Safe with punctuation":                 {newSelection("chainId", "8453"), "address,name,chainId\n$X,Old,1\n$A,Ops wallet - Q3,8453\n$B,Cloud (EU),8453"},
		"an empty condition before a semicolon": {policyfile.RowSelection{Where: map[string]string{"Do Not Pay": ""}}, "Do Not Pay;Address\n;$A\nX;$X\n;$B"},
		"an empty name before a semicolon":      {policyfile.RowSelection{}, "name;address\nAcme;$A\n;$B"},
		"an empty column before a semicolon":    {policyfile.RowSelection{}, ";name;address\n;Acme;$A\n;Cloud;$B"},
		"a declared header":                     {policyfile.RowSelection{Column: "konto"}, "Name,Konto\nAcme,$A\nCloud,$B"},
	} {
		payees, err := parsePayees(expandPayees(test.text), test.selection)
		if actual, expected := fmt.Sprint(payees, err), expandPayees("[$A $B] <nil>"); actual != expected {
			t.Errorf("%s: got %s, expected %s", name, actual, expected)
		}
	}
}

func TestNoSelectionAllowsAnExcludedPayee(t *testing.T) {
	for _, rows := range []string{
		"Gesperrt,,\nOld,$X,", "Blocked suppliers,,\nOld,$X,", "Gesperrt:,,\nOld,$X,", "/*\nOld,$X,\n*/", "\nGesperrt,,\nOld,$X,", ",Gesperrt,\nOld,$X,",
		"Firma,Konto,Grund\nOld,$X,", "#Old,$X,", "// Old,$X,", ";Old,$X,", "Old,#$X,", "Old,$X,\nStolen: $X,,",
	} {
		text := "Name,Address,Do Not Pay\nAcme,$A,\n" + rows
		for _, layout := range []string{text, "," + strings.ReplaceAll(text, "\n", "\n,"), strings.ReplaceAll(text, ",", ";")} {
			for _, selection := range []policyfile.RowSelection{{}, {AcceptsAll: true}, {Column: "Address", AcceptsAll: true}, newSelection("Do Not Pay", "")} {
				selection.HasNoSections = !strings.HasPrefix(rows, "Gesperrt,,") // That declaration excuses none of the others.
				if payees, err := parsePayees(expandPayees(layout), selection); err == nil {
					t.Errorf("%q with %+v: got %v, expected an error", layout, selection, payees)
				}
			}
		}
	}
}

func TestOnlyAnotherChainMayRepeatASelectedAddress(t *testing.T) {
	selection := policyfile.RowSelection{Where: map[string]string{"Network": "base", "Paid": "yes"}}
	for _, row := range []string{"Cloud,polygon,no", "Cloud,blocked,yes", "Cloud,base (alt),yes", "Cloud,,yes", "Cloud do not pay,polygon,yes"} {
		_, err := parsePayees(expandPayees("Address,Name,Network,Paid\n$B,Cloud,base,yes\n$B,"+row), selection)
		if err == nil || !strings.Contains(err.Error(), "lines 2 and 3 both hold") {
			t.Errorf("%q: got error %v, expected a conflict of lines 2 and 3", row, err)
		}
	}
}

func TestDeclaredColumnMustHoldAddresses(t *testing.T) {
	for _, text := range []string{"Name,Address\nAcme,$A", "Wallet,Old wallet\nTBD,$X", "Wallet,Wallet\n$A,$X", "$A"} {
		if _, err := parsePayees(expandPayees(text), policyfile.RowSelection{Column: "Wallet", AcceptsAll: true}); err == nil || !strings.Contains(err.Error(), `"Wallet" must be above`) {
			t.Errorf("%q: got error %v, expected one that names the header", text, err)
		}
	}
}

func TestNotesShowEachNameAndEachRowWithoutAnAddress(t *testing.T) {
	text := expandPayees("Lieferanten\nName,Address,Status\nAcme,$A,active\nBakery,TBD,active\nNew vendor,,\nOld,$X,closed\nCloud gesperrt,$B,active")
	_, notes, err := policyfile.ParsePayees(text, policyfile.RowSelection{Where: map[string]string{"Status": "active"}, HasNoSections: true, HasLabelsOnly: true})
	expected := expandPayees(`line 1 is skipped, having no address: "Lieferanten"
line 3 allows $A: "Acme"
line 4 is skipped, having no address: "Bakery TBD active"
line 5 is skipped, having no address: "New vendor"
line 7 allows $B: "Cloud gesperrt"`)
	if actual := strings.Join(notes, "\n"); actual != expected {
		t.Errorf("got error %v and the notes\n%s\nexpected\n%s", err, actual, expected)
	}
}

func TestRowWithoutAnAddressNeedsASelection(t *testing.T) {
	for text, line := range map[string]string{
		"name,address\nAcme,TBD\nCloud,$A":                    "line 2 is ",
		"name,address\nCloud,$A\nAcme":                        "line 3 is ",
		"Name,Address\nAcme,TBD\nBeta,bank account\nCloud,$A": "line 3 is ",
		"Vendor,Pay to\nBeta,bank account\nCloud,$A":          "line 2 is ",
	} {
		if _, err := parsePayees(expandPayees(text), policyfile.RowSelection{}); !errors.Is(err, policyfile.ErrAmbiguousRows) || !strings.Contains(err.Error(), line) {
			t.Errorf("%q: got error %v, expected ErrAmbiguousRows with %q", text, err, line)
		}
		payees, notes, err := policyfile.ParsePayees(expandPayees(text), policyfile.RowSelection{AcceptsAll: true})
		if len(payees) != 1 || !strings.Contains(strings.Join(notes, "\n"), line+"skipped") {
			t.Errorf("%q with AcceptsAll: got %v, the notes %q and error %v", text, payees, notes, err)
		}
	}
}

// A table gives exactly its selected addresses. Commenting out one of their rows gives an error, or removes that address.
func TestRandomTablesGiveExactlyTheSelectedPayees(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pickOne := func(values ...string) string { return values[random.IntN(len(values))] }
	for range 2000 {
		delimiter, order, selectedValue := pickOne(",", ";", "\t", "|"), random.Perm(3), pickOne("", "no", "yes")
		formatRow := func(cells ...string) string {
			return strings.Join([]string{cells[order[0]], cells[order[1]], cells[order[2]]}, delimiter)
		}
		lines, lastSelectedIndex := []string{formatRow("Name", "Address", "Do Not Pay")}, 0
		var expected []api.Address
		for len(expected) == 0 || random.IntN(4) > 0 {
			payee, value := api.Address{Chain: api.ChainSolana, Bytes: [32]byte{200, byte(len(lines))}}, pickOne(selectedValue, "no", "yes")
			if random.IntN(3) == 0 {
				lines = append(lines, formatRow("Bakery", pickOne("", "TBD", "12-3456"), value))
			} else if lines = append(lines, formatRow(pickOne("Acme", ""), payee.String(), value)); value == selectedValue {
				expected, lastSelectedIndex = append(expected, payee), len(lines)-1
			}
		}
		selection := policyfile.RowSelection{Column: pickOne("", "Address"), Where: map[string]string{"Do Not Pay": selectedValue}, AcceptsAll: random.IntN(2) == 0}
		selection.HasNoSections = selectedValue == "" // Only then can a row have a name alone.
		if payees, err := parsePayees(strings.Join(lines, "\n"), selection); !slices.Equal(payees, expected) {
			t.Fatalf("%q with %+v: got %v and error %v, expected %v", lines, selection, payees, err, expected)
		}
		lines[lastSelectedIndex] = pickOne("#", "//", "--", ";", ";;") + pickOne("", " ") + lines[lastSelectedIndex]
		if payees, _ := parsePayees(strings.Join(lines, "\n"), selection); slices.Contains(payees, expected[len(expected)-1]) {
			t.Fatalf("%q with %+v: the payee of the comment in line %d is allowed", lines, selection, lastSelectedIndex+1)
		}
	}
}
