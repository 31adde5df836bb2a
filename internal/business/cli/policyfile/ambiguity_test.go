package policyfile_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
)

func checkNameIsAmbiguous(name string) error {
	text := expandPayees("Name,Address\nAcme,$A\n\"" + name + "\",$B\n")
	if payees, err := parsePayees(text, policyfile.RowSelection{}); !errors.Is(err, policyfile.ErrAmbiguousRows) {
		return fmt.Errorf("name %q: got %s, expected ErrAmbiguousRows", name, fmt.Sprint(payees, err))
	}
	return nil
}

func TestRemarkInANameIsAmbiguous(t *testing.T) {
	for _, name := range []string{
		"Cloud (gesperrt)", "Cloud [bloqué]", "Cloud - no pagar", "Cloud – alt", "ALT: Cloud", "Cloud（停止）", "Cloud*", "Cloud ❌",
		"Cloud?", "~~Cloud~~", "Cloud // alt", "Cloud # alt", "Cloud #alt", "_Cloud",
		"Cloud don’t pay", "Cloud do\u00a0not pay", "Cloud DO\nNOT PAY", "Cloud_BLOCKED", "Cloud on-hold", "CloudBlocked", "Cloud ｂｌｏｃｋｅｄ",
	} {
		if err := checkNameIsAmbiguous(name); err != nil {
			t.Error(err)
		}
	}
}

func TestAmbiguityErrorNamesEveryCause(t *testing.T) {
	_, err := parsePayees(expandPayees("Name,Network,Address,Notes\nAcme (EU),Solana,$A,\nCloud,Polygon,$B,"), policyfile.RowSelection{})
	for _, expected := range []string{`"Notes"`, `"Acme (EU)"`, `line 3, column 2 is "Polygon"`} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %v, expected %s in it", err, expected)
		}
	}
}

func TestWhereHidesNoSectionOrExclusion(t *testing.T) {
	for rows, expected := range map[string]string{
		"Gesperrt:,,\nCloud,$B,yes":                           `line 3: "Gesperrt:" has no valid address`,
		"Blocked suppliers,,do not pay\nCloud,$B,yes":         "line 3: ",
		"Cloud, Inc.,$B,yes":                                  "line 3: the 4 cells",
		"Cloud, Inc.,$B":                                      "line 3: the 3 cells",
		"Cloud,$B,,yes":                                       "line 3: the 4 cells",
		"Cloud;$B;yes":                                        "line 3: the 1 cells",
		"Cloud\t$B\tyes":                                      "line 3: the 1 cells",
		"Cloud,$B,yes.":                                       "only in punctuation",
		",,Gesperrt\nCloud,$B,yes":                            "line 3: ",
		"Name,Address,Blocked\nCloud,$B,yes":                  "line 3: ",
		"Shop,Wallet,Gesperrt\nCloud,$B,yes":                  "line 3: ",
		",,\nLaden,Konto,Gesperrt\nCloud,$B,yes":              "line 4: ",
		"Cloud,$B,yes\nCloud,$B (key stolen),no":              "lines 3 and 4 both hold",
		"Cloud,$B,yes\nStolen: " + strings.ToLower(basePayee): "lines 3 and 4 both hold",
	} {
		for _, acceptsAll := range []bool{false, true} {
			selection := policyfile.RowSelection{Where: map[string]string{"Approved": "yes"}, AcceptsAll: acceptsAll}
			payees, err := parsePayees(expandPayees("Name,Address,Approved\nAcme,$A,yes\n"+rows), selection)
			if err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%q with %+v: got %v and error %v, expected %q", rows, selection, payees, err, expected)
			}
		}
	}
}

func TestDeclaredHeaderNeitherDropsNorAddsAWallet(t *testing.T) {
	for text, expected := range map[string]string{
		"sep=,\r\nTeam\r\nb-1\r\nb-2":    "[b-1 b-2] <nil>",
		"Team\r\r\nsales\r\r\nlegal":     "[sales legal] <nil>",
		"# export\nid\nb-1\nb-2":         "[b-1 b-2] <nil>",
		"# export\nCost center\nb-1":     "[b-1] <nil>",
		"Team\n\nb-1\n# later\nb-2":      "[b-1 b-2] <nil>",
		"# wallet_id\nb-1\nb-2":          `line 2: "b-1" follows a blank row or a comment`,
		"\"\"\nsales\nlegal":             `line 2: "sales" follows`,
		"Wallets 2030\n\nTeam\nb-1\nb-2": `line 3: "Team" follows`,
		"id,notes\na-1,\n,retired\na-2,": `line 3: "retired" is in column 2`,
		"id\na-1\n#N/A\na-2":             "line 3 must hold one ID",
		"id\na-1\n#REF!\na-2":            "line 3 must hold one ID",
	} {
		if actual := fmt.Sprint(policyfile.ParseWalletIDs(text, new(true))); !strings.Contains(actual, expected) {
			t.Errorf("%q: got %s, expected %s", text, actual, expected)
		}
	}
}

func TestQualifiedHeaderNeedsAcceptAll(t *testing.T) {
	for _, header := range []string{
		"Name,ID,Polygon address", "Name,ID,Wallet (Arbitrum only)", "Name,ID,Old address (compromised)", "Name,ID,Adresse (gesperrt)",
		"Name,ID,Blocklist", "Name,ID,Refund address", "Payee,ID,Ethereum address", "Payee,ID,Wallet ID", "Name,Address,ETH wallet", "Name,Label,Address",
	} {
		text := expandPayees(header + "\nAcme,Main Street,$B\n")
		if payees, err := parsePayees(text, policyfile.RowSelection{}); !errors.Is(err, policyfile.ErrAmbiguousRows) {
			t.Errorf("%q: got %v and error %v, expected ErrAmbiguousRows", header, payees, err)
		}
		if payees, err := parsePayees(text, policyfile.RowSelection{AcceptsAll: true}); len(payees) != 1 {
			t.Errorf("%q with AcceptsAll: got %v and error %v, expected one payee", header, payees, err)
		}
	}
}

func TestWhereAcceptsRegularTables(t *testing.T) {
	for _, text := range []string{
		"#,Address,Status\n1,$A,blocked\n2,$B,active",
		"Name,Address,Status\nAcme,$A,blocked,\nCloud,$B,active,",
		"Name,Address,Status\nAcme,$A\nCloud,$B,active",
		"Name,Address,Status\r\r\nAcme,,blocked\r\r\nCloud,$B,active\r\r\n",
	} {
		payees, err := parsePayees(expandPayees(text), policyfile.RowSelection{Where: map[string]string{"Status": "active"}})
		if len(payees) != 1 || payees[0].String() != basePayee {
			t.Errorf("%q: got %v and error %v, expected %s", text, payees, err, basePayee)
		}
	}
}

func TestHarmlessAmbiguitiesHideNoOtherKind(t *testing.T) {
	text := "Name,Network,Address\n" + strings.Repeat("Acme (UK) Ltd,Solana,$A\n", 20) + "Cloud do not pay,Polygon,$B"
	_, err := parsePayees(expandPayees(text), policyfile.RowSelection{})
	if err == nil || !strings.Contains(err.Error(), "do not pay") || !strings.Contains(err.Error(), "Polygon") {
		t.Errorf("got error %v, expected the last row's name and network in it", err)
	}
}

func TestLeadingSemicolonAllowsNoPayee(t *testing.T) {
	for _, text := range []string{
		"address\n; $A\n", ";$A\n;$B\n", " ;\t$A\n", ";;$A\n", "; old vendors\n;$A\n", "Konto;Name\n;$A;Acme\n",
	} {
		payees, err := parsePayees(expandPayees(text), policyfile.RowSelection{AcceptsAll: true})
		if err == nil || !strings.Contains(err.Error(), "the row starts with ;") {
			t.Errorf("%q: got %v and %v, expected an error that names the semicolon", text, payees, err)
		}
	}
	selection := policyfile.RowSelection{Where: map[string]string{"approved": "yes"}}
	if payees, err := parsePayees(expandPayees("approved;address\nyes;$A\n;$B\n"), selection); err != nil || len(payees) != 1 {
		t.Errorf("got %v and %v, expected only the selected payee", payees, err)
	}
}
