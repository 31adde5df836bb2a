package policyfile_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
)

const (
	agentKey    = "9e1de902e3c12e92639d103c2c35380e5e14d511790b26a790afea4e1f65e959"
	solanaPayee = "9xQeWvG816bUx9EPjHmaT23yvVM2ZWbrrpZb9PusVFin"
	basePayee   = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed"
	basePolicy  = "agents: [" + agentKey + "]\npayees: [" + basePayee + "]\nper_payment_limit: 5\ndaily_cap: 10\n"
)

func parseWalletPolicy(text string) (*api.WalletPolicy, error) {
	return policyfile.Parse[api.WalletPolicy]([]byte(text), func(string, policyfile.RowSelection) ([]api.Address, error) { return nil, errors.New("no such file") })
}

func TestParseKeepsTheSourceTextOfScalars(t *testing.T) {
	policy, err := parseWalletPolicy("// A comment\n" + basePolicy + "payments_per_minute:\u00a060.0\n" + `monthly_cap: 9007199254740.993001
payee_daily_cap: 010
max_fee_wei: 9_007_199_254_740_993
payee_lists: [2030, no]
frozen: yes
agent_expiry: {` + agentKey + ": 2030-01-31}\n---\n")
	if err != nil {
		t.Fatal(err)
	}
	actual := []any{*policy.MonthlyCap, *policy.PayeeDailyCap, *policy.MaxFeeWei, policy.PayeeLists, policy.Frozen,
		policy.Payees[0].String(), policy.AgentExpiry[policy.Agents[0]]}
	expected := []any{api.Amount(9007199254740993001), 10 * api.Dollar, uint64(9007199254740993), []string{"2030", "no"}, true,
		basePayee, time.Date(2030, 1, 31, 0, 0, 0, 0, time.UTC)}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("got %v, expected %v", actual, expected)
	}
}

func TestParseNamesTheLineAndTheValueOfAnError(t *testing.T) {
	for suffix, expected := range map[string]string{
		"montly_cap: 5":                           `line 5: unknown key "montly_cap"`,
		"monthly_cap:":                            "line 5: monthly_cap: the value is empty",
		"monthly_cap: 1,000":                      `line 5: monthly_cap: amount "1,000"`,
		"monthly_cap: 1e3":                        `amount "1e3"`,
		"monthly_cap: [1]":                        "expected a single value",
		"approvals:":                              "line 5: approvals: the value is empty",
		"approvals:\n\t- above: 1":                "line 6 is indented with a tab",
		"daily_cap: 99":                           `line 5: duplicate key "daily_cap"`,
		"max_fee_wei: 010":                        `leading zeros, got "010"`,
		"payments_per_minute: 4294967296":         "payments_per_minute: 4294967296 must be an integer",
		"internal_transfers:":                     "internal_transfers: the value is empty: set it, write {} for",
		"group:":                                  "group: the value is empty",
		"internal_transfers: {wallet_prefix: ''}": "wallet_prefix: the value is empty",
		"frozen: maybe":                           `expected true or false, got "maybe"`,
		"approvals: [{above: 1}]":                 `required key "required" is missing`,
		"approvals: &cycle [*cycle]":              "approvals[0]: expected a mapping",
		"agent_expiry: {abc: 2030-01-01}":         `key "abc" must be 64 hex digits`,
		"---\nmonthly_cap: 5":                     "a second document",
		"agent_expiry: {" + agentKey + ": 2030-01-01 12:00:00}": "or have a zone",
	} {
		if _, err := parseWalletPolicy(basePolicy + suffix); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q: got error %v, expected %q", suffix, err, expected)
		}
	}
}

func TestReadDecodesUTF16JSON(t *testing.T) {
	text, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(
		"{\r\n\t\"version\": 3,\r\n\t\"admins\": [\"" + agentKey + "\"],\r\n\t\"daily_cap\": 0.1\r\n}")
	path := filepath.Join(t.TempDir(), "business.json")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	if policy, err := policyfile.Read[api.BusinessPolicy](path, t.Logf); err != nil || policy.Version != 3 || *policy.DailyCap != api.Dollar/10 {
		t.Errorf("got %+v and error %v", policy, err)
	}
}

func FuzzParsedPolicySurvivesFormatting(f *testing.F) {
	f.Add(basePolicy + "approvals: [{above: 0.5, required: 1}]\npayee_lists: ['1.000000', 'null']")
	f.Add(basePolicy + "group: 2027\ninternal_transfers: {wallet_prefix: 10.5}")
	f.Add(`{"agents":[],"payees":["11111111111111111111111111111111"],"per_payment_limit":1,"daily_cap":"0"}`)
	f.Fuzz(func(t *testing.T, text string) {
		policy, err := parseWalletPolicy(text)
		if err != nil {
			return
		}
		formatted, err := policyfile.Format(policy)
		if err != nil {
			t.Fatal(err)
		}
		reparsed, err := parseWalletPolicy(formatted)
		if err != nil {
			t.Fatalf("%v in:\n%s", err, formatted)
		}
		expected, _ := api.Encode(policy)
		if actual, _ := api.Encode(reparsed); string(actual) != string(expected) {
			t.Errorf("got %s, expected %s", actual, expected)
		}
	})
}

func TestDiffOfALongListShowsOnlyTheEdits(t *testing.T) {
	var before, after api.WalletPolicy
	for i := range 5000 {
		payee := api.Address{Chain: api.ChainSolana, Bytes: [32]byte{1, byte(i >> 8), byte(i)}}
		if before.Payees = append(before.Payees, payee); i%10 != 0 {
			after.Payees = append(after.Payees, payee)
		}
	}
	diff, err := policyfile.Diff(&before, &after)
	if removed, added := strings.Count(diff, "\n-"), strings.Count(diff, "\n+"); err != nil || removed != 500 || added != 0 {
		t.Errorf("the diff removes %d lines and adds %d (error %v), expected 500 and 0", removed, added, err)
	}
}

// expandPayees replaces $A, $B and $X with addresses, and $TYPO with a damaged one.
var expandPayees = strings.NewReplacer("$A", solanaPayee, "$B", basePayee, "$X", excludedPayee, "$TYPO", solanaPayee[:40]+"0OIl").Replace

// parsePayees declares labels, so that each other check must find its remarks by itself.
func parsePayees(text string, selection policyfile.RowSelection) ([]api.Address, error) {
	selection.HasLabelsOnly = true
	payees, _, err := policyfile.ParsePayees(text, selection)
	return payees, err
}

func TestParsePayeesAcceptsCommonLayouts(t *testing.T) {
	for _, text := range []string{
		"$A\n$B",
		"$A\r$B\r$A\r",
		"# vendors\naddress\n# current\n$A\n\n$B\n",
		"sep=;\r\nName;Address\r\nAcme, Inc.;$A\r\n;\r\nCaf\ufffd;\"$B\"\r\n",
		"Payee addresses\n\nname\temail\taddress\nAcme\t\t$A\u00a0\nname\temail\taddress\nCloud\tx@cloud.example\t'$B\n",
		"name, address\n\"Acme\nInc\", \"$A\"\nSupplies, $B\n",
		"name,address,number\nAcme,$A,1\nCloud,$B,2\nTotal,,3\n",
		"Vendor,Pay to\nAcme,$A\nCloud,$B\n",
		"1,$A\n2,$B\n",
		"Payees\nAddress\n$A\n$B\n",
		"Payee,USDC wallet\n0x Labs,$A\nO’Neil & Co.,$B\n",
		"Name,Address,Wallet\nCoca-Cola A/S,\"1 Main St. #4, Ely\",$A\n株式会社 山田,,$B\n",
		"Vendor No,Email,Network,Address\nV-17,pay+usdc@acme.example,Solana,$A\n18,,Base Mainnet,$B\n",
		",Nom,Adresse,\n0,Acme,$A,\n1,Cloud,$B,\n",
		"refund address,payee\n$B,$A\n$A,$B\n",
	} {
		payees, err := parsePayees(expandPayees(text), policyfile.RowSelection{})
		if err != nil || len(payees) != 2 || payees[0].String() != solanaPayee || payees[1].String() != basePayee {
			t.Errorf("%q: got %v and error %v", text, payees, err)
		}
	}
}

func TestParsePayeesSkipsNoRowSilently(t *testing.T) {
	for text, expected := range map[string]string{
		"$TYPO\n$A":                                              "line 1, column 1: address",
		"$A\n$TYPO":                                              "line 2, column 1: address",
		"address\n5.18E+47\n$B":                                  `line 2: "5.18E+47" has no valid address`,
		"from,to\n$A,$B":                                         "columns 1 and 2 both hold addresses",
		"name,address\nAcme,$A\n#Old,$B":                         "line 3: the row starts with #",
		"a,$A\n\"b,$B\n":                                         "line 2",
		"Address\nacmewallet.sol\n$A":                            `line 2: "acmewallet.sol" has no valid address`,
		"acmewallet.sol\n$A":                                     `line 1: "acmewallet.sol" has no valid address`,
		"9xQe...VFin\n$B":                                        `line 1: "9xQe...VFin" has no valid address`,
		"Address\n#N/A\n$A":                                      `line 2: "#N/A" has no valid address`,
		"name,address\nAcme,$A\n// Old,$B":                       "line 3: the row starts with //",
		"name,address\nAcme,$A\n-- Old,$B":                       "line 3: the row starts with --",
		"name,address\nAcme,$A\n;Old,$B":                         "line 3: the row starts with ;",
		"name,address\n\"Acme,$A\nCloud\",$B":                    "line 2: a quoted cell spans",
		"Stolen: $B\nname,address\nCloud,$B":                     "lines 3 and 1 both hold",
		"Name,Address,Previous address\nAcme,$TYPO,$B":           "line 2, column 2",
		"Name,Wallet,Refund address\nAcme,TBD,$B":                `line 2, column 2: "TBD" under "Wallet"`,
		"Name,Payee,Wallet\nAcme,https://explorer.example/$A,$B": "line 2, column 2",
		"name,address\n":                                         "no cell holds a valid address",
	} {
		for _, selection := range []policyfile.RowSelection{{}, {AcceptsAll: true}} {
			if payees, err := parsePayees(expandPayees(text), selection); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("%q with %+v: got %v and error %v, expected %q", text, selection, payees, err, expected)
			}
		}
	}
}

func FuzzParsePayeesReturnsOnlyAddressesInTheText(f *testing.F) {
	f.Add(expandPayees("name;address\nAcme;$A\n\"x\";$B\n"))
	f.Fuzz(func(t *testing.T, text string) {
		payees, _ := parsePayees(text, policyfile.RowSelection{AcceptsAll: len(text)%2 == 0})
		for _, payee := range payees {
			if !strings.Contains(strings.ToLower(text), strings.ToLower(payee.String())) {
				t.Errorf("%s is not in %q", payee, text)
			}
		}
	})
}

func TestPayeesThatMightBeExcludedNeedASelection(t *testing.T) {
	for _, text := range []string{
		"Vendor,Pay to,Status\nAcme,$A,active\nCloud,$B,blocked",
		"Vendor,Address,Do Not Pay\nAcme,$A,\nCloud,$B,X",
		"Vendor,Address,KYC\nAcme,$A,passed\nCloud,$B,failed",
		"Adresse;Gesperrt\n$A;ja\n$B;ja",
		"Estado,Address\nactivo,$A\nbloqueado,$B",
		"Address,Approved\n$A,\n$B,",
		"Name,Address\nAcme,$A\nCloud,$B,left in May",
		"Name,Address\nAcme,$A\nCloud (DO NOT PAY),$B",
		"$A,yes\n$B,no",
		",$A\nx,$B",
		",Name,Address\nok,Acme,$A\ngesperrt,Cloud,$B",
		"Blocked vendors\n$A\n$B",
		"$A\n# suspended\n$B",
		"Vendor,Network,Address\nAcme,Solana,$A\nCloud,Polygon,$B",
		"Chain,Address\nsolana,$A\nBase Sepolia,$B",
		"Chain,Address\nbase,$A\nbase,$B",
		"ok,$A\ngesperrt,$B",
		"0,$A\n1,$B",
		",Name,Address\n1,Acme,$A\n0,Cloud,$B",
		"address\n$A\n# retired\n\n$B",
		"address\n$A\n// gesperrt\n$B",
		"No,Address\n,$A\nx,$B",
		"Email,Address\n,$A\ngesperrt,$B",
		"Name,Address\nAcme,$A\nCloud,$B\nTotal,,ohne Cloud",
	} {
		if payees, err := parsePayees(expandPayees(text), policyfile.RowSelection{}); !errors.Is(err, policyfile.ErrAmbiguousRows) {
			t.Errorf("%q: got %v and error %v, expected ErrAmbiguousRows", text, payees, err)
		}
		if payees, err := parsePayees(expandPayees(text), policyfile.RowSelection{AcceptsAll: true}); len(payees) != 2 {
			t.Errorf("%q with AcceptsAll: got %v and error %v", text, payees, err)
		}
	}
}

func TestWhereSelectsRows(t *testing.T) {
	selection := policyfile.RowSelection{Where: map[string]string{"status": "Active"}}
	for text, expected := range map[string]string{
		"Vendor,Pay to,Status\nOld,TBD,new\nAcme,$A,active\nCloud,$B,blocked":            "[$A] <nil>",
		"Pay to,Status,KYC\n$A,active,open":                                              `column 3 is "KYC"`,
		"Pay to,Status\n$A,active\n$A,blocked":                                           "lines 2 and 3 both hold $A",
		"Pay to,Status\n$A,blocked":                                                      "no row has the selected values",
		"Pay to,State\n$A,active":                                                        `column "status" must`,
		"Pay to,Status,Status\n$A,active,blocked":                                        `column "status" must`,
		"Name,Address,Status\nAcme,$A,active\nOld,,closed\nCloud,$B,active\nEnd of list": "[$A $B] <nil>",
	} {
		if actual := fmt.Sprint(parsePayees(expandPayees(text), selection)); !strings.Contains(actual, expandPayees(expected)) {
			t.Errorf("%q: got %s, expected %s", text, actual, expected)
		}
	}
}

func TestParseWalletIDsMakesNoIDOfAHeader(t *testing.T) {
	for text, expected := range map[string]string{
		"team-1\r\n\r\n\"team-2\",\r\n":      "may be a header",
		"Wallet ID\nsales\nWallet ID\nlegal": "[sales legal] <nil>",
		"# teams\nk100\nk200":                "may be a header",
		"abteilung\nsales\nlegal":            "may be a header",
		"abteilung\nsales\nabteilung":        "may be a header",
		"fy2027\nfy2026\nsales":              "may be a header",
		"abteilung":                          "may be a header",
		"column1\nteam1\nteam2":              "may be a header",
		"2027\n4711\n4712":                   "may be a header",
		"name\nsales\nlegal":                 `line 1: "name" may be a header`,
		"kostenstelle\nk100\nk200":           "may be a header",
		"Abteilung\nsales\nlegal":            "may be a header",
		"sales\nlegal\nTotal":                `line 3: "Total" looks like`,
		"export\nid\nsales":                  `line 2: "id" looks like`,
		"id,owner\nsales,Ann":                "line 1 must hold one ID",
	} {
		if actual := fmt.Sprint(policyfile.ParseWalletIDs(text, nil)); !strings.Contains(actual, expected) {
			t.Errorf("%q: got %s, expected %s", text, actual, expected)
		}
	}
}

func TestParseWalletIDsKeepsADeclaredFirstID(t *testing.T) {
	for text, expected := range map[string]string{
		"team-1\r\n\r\n\"team-2\",\r\n": "[team-1 team-2] <nil>",
		"# teams\nk100\nk200":           "[k100 k200] <nil>",
	} {
		if actual := fmt.Sprint(policyfile.ParseWalletIDs(text, new(false))); actual != expected {
			t.Errorf("%q: got %s, expected %s", text, actual, expected)
		}
	}
}

func TestDiffNamesTheListOfEachChange(t *testing.T) {
	const listLength = 12
	newPolicy := func() *api.BusinessPolicy {
		policy := &api.BusinessPolicy{PayeeLists: make(map[string][]api.Address)}
		for i := range byte(listLength) {
			policy.Admins, policy.Approvers = append(policy.Admins, api.Key{1, i}), append(policy.Approvers, api.Key{2, i})
			policy.PayeeLists["vendors"] = append(policy.PayeeLists["vendors"], api.Address{Chain: api.ChainSolana, Bytes: [32]byte{3, i}})
		}
		return policy
	}
	for i := range listLength {
		for label, removeItem := range map[string]func(*api.BusinessPolicy){
			"admins":              func(p *api.BusinessPolicy) { p.Admins = slices.Delete(p.Admins, i, i+1) },
			"approvers":           func(p *api.BusinessPolicy) { p.Approvers = slices.Delete(p.Approvers, i, i+1) },
			"payee_lists.vendors": func(p *api.BusinessPolicy) { p.PayeeLists["vendors"] = slices.Delete(p.PayeeLists["vendors"], i, i+1) },
		} {
			whole, shorter := newPolicy(), newPolicy()
			removeItem(shorter)
			for _, pair := range [][2]*api.BusinessPolicy{{whole, shorter}, {shorter, whole}} {
				if diff, err := policyfile.Diff(pair[0], pair[1]); !regexp.MustCompile(`\n[+-] +- \S+  # ` + label + `\n`).MatchString(diff) {
					t.Errorf("item %d of %s: got error %v and the diff\n%s", i, label, err, diff)
				}
			}
		}
	}
}

func TestDiffShowsAnApproverThatBecomesAnAdmin(t *testing.T) {
	keys := []api.Key{{0xaa}, {0xbb}, {0xcc}, {0xdd}}
	diff, err := policyfile.Diff(&api.BusinessPolicy{Admins: keys[:1], Approvers: keys[1:]}, &api.BusinessPolicy{Admins: keys[:3], Approvers: keys[3:]})
	if !strings.Contains(diff, "+  - "+keys[1].String()+"  # admins\n") {
		t.Errorf("got error %v and the diff\n%s", err, diff)
	}
}
