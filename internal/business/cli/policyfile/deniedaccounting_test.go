package policyfile

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/width"

	"github.com/cuvane/cuvane/api"
)

func generateAddress(random *rand.Rand, chain api.Chain) string {
	address := api.Address{Chain: chain}
	for index := range chain.AddressSize() {
		address.Bytes[index] = byte(random.Uint32())
	}
	return address.String()
}

func splitIntoGroups(text string, size int, separator string) string {
	var groups []string
	for group := range slices.Chunk([]byte(text), size) {
		groups = append(groups, string(group))
	}
	return strings.Join(groups, separator)
}

var (
	whereActive   = DenialSelection{Where: map[string]string{"Status": "active"}}
	addressColumn = DenialSelection{Columns: []string{"Address"}}
)

func TestSelectedRowsCountWhole(t *testing.T) {
	for text, selection := range map[string]DenialSelection{
		"Name,Status,Address,Remarks\nA,active,$B,alt. $S\n":                   whereActive,
		"Name;Status;Remarks\nA;active;ETH $B\nB;Active.;SOL $S\n":             whereActive,
		"Status,Address,Note\nactive,$B\nactive,$S,\n":                         whereActive,
		"Name;Address\n;$B\n;$S\n":                                             {},
		"Title\n\nAddress,Address 2\n$B,$S\n":                                  {Columns: []string{"address", "address 2"}},
		`[{"remarks": "Wallets:\n$B\t\u0037` + deniedSolana[1:] + `"}]`:        {},
		"<a>&#10;$B&#xA;</a>\n<a>" + width.Widen.String(deniedSolana) + "</a>": {},
	} {
		if payees, err := parseDenialText(expandDeniedAddresses(text), selection); fmt.Sprint(payees) != expandDeniedAddresses("[$B $S]") {
			t.Errorf("%q gives %v, %v", text, payees, err)
		}
	}
}

func TestSelectionNeverDropsAMisalignedAddress(t *testing.T) {
	for text, selection := range map[string]DenialSelection{
		"Name,Address,Note\nA,$B,\nB, Inc.,$S,\n":                          addressColumn,
		"Name,Address,Note\nA,$B,\nB, Inc.,$S\n":                           addressColumn,
		"Name,Address\nA,$B\n$S\n":                                         addressColumn,
		"Name,Address\nA,$B\nB;$S\n":                                       addressColumn,
		"Name,Address\nA,$B\nAddress,Name\n$S,B\n":                         addressColumn,
		"\n\nAlso $S\nName,Address\nA,$B\n":                                addressColumn,
		"Name,Status,Address,Note\nA,active,$B,\nB, Inc.,active,SOL $S,\n": whereActive,
		"Name,Status,Address,Note\nA,active,$B,\nB, Inc.,active,SOL $S\n":  whereActive,
		"Name,Status,Address\nA,active,$B\nB,SOL $S,active\n":              whereActive,
		"Status,Note\nactive,$B\nold,\"a,$B\nactive,$S\"\n":                whereActive,
	} {
		if payees, err := parseDenialText(expandDeniedAddresses(text), selection); err == nil || !strings.Contains(err.Error(), "line 3") {
			t.Errorf("%q gives %v, %v, expected an error for line 3", text, payees, err)
		}
	}
}

func TestOmissionsAccountForEachCandidate(t *testing.T) {
	const victim, unknownFormat = "0x2222222222222222222222222222222222222222", "4Qm7bU9XkZp2R8sLw3VtYc4Qm7bU9XkZp2R8sLw3VtYc4Qm7"
	const signature = "2Ana1pUpv2ZbMVkwF5FXapYeBEjdxDatLn7nvJkhgTSXbs59SyZSx866bXirPgj8QQVB57uxHJBG1YFvkRbFj4T"
	text := "Status,Chain,Address,Tx\nactive,Base,$B,\nold,Base," + victim + ",\nold,Base,$b,\nactive,Bitcoin,$X,\nactive,Polkadot," + unknownFormat + ",\n" +
		"active,Solana,$S," + signature + "\nactive,,,http://" + strings.Repeat("example2", 7) + ".onion\n"
	list, err := ParseDeniedPayees([]DenialFile{{"list", expandDeniedAddresses(text)}}, whereActive)
	if err != nil {
		t.Fatal(err)
	}
	var actual []string
	for _, omission := range list.Omissions {
		actual = append(actual, fmt.Sprint(omission.Line, " ", omission.Reason))
	}
	if expected := []string{"3 selection", "5 checksum", "6 label", "7 label", "8 format"}; !slices.Equal(actual, expected) || len(list.Payees) != 2 {
		t.Errorf("the omissions are %q with payees %v, expected %q", actual, list.Payees, expected)
	}
}

func TestOtherChainsAreSkippedOnlyWithAValidChecksum(t *testing.T) {
	for _, address := range []string{
		"bc1qw508d6qejxtdg4y5r3zarvary0c5xw7kv8f3t4", "qpm2qsznhks23z7629mms6s4cwef74vcwvy22gdx6a", "TR7NHqjeKQxGTCi8q8ZY4pL8otSzgjLj6t",
		"15oF4uVJwmo4TdGW7VfQxNLavjCXviqxT9S1MgbjMNHr6Sp5", "EQCxE6mUtQJKFnGfaROTKOt1lZbDiiX1kCixRv7Nw2Id_sDs",
		"44AFFq5kSiGBoZ4NMDwYtN18obc8AemS33DBLWs3H7otXft3XjrpDtQGv7SqSsaBYBb98uNbr2VBBEt7f2wfn3RVGQBEP3A",
	} {
		if payees, err := parseDenialText(deniedBase+"\n"+address+"\n", DenialSelection{}); len(payees) != 1 {
			t.Errorf("%s gives %v, %v", address, payees, err)
		}
		if _, err := parseDenialText(deniedBase+"\n"+address[:20]+"z"+address[21:]+"\n", DenialSelection{}); err == nil {
			t.Errorf("%s with a typo gives no error", address)
		}
	}
}

func TestRandomDamagedAddressesAreErrors(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		solana, base := generateAddress(random, api.ChainSolana), generateAddress(random, api.ChainBase)
		for _, damaged := range []string{
			solana + deniedSolana, solana + base, base + solana, base + base, "TRX $X" + solana, strings.ToLower(solana), strings.ToUpper(solana),
			"<a>" + base[:6] + "..." + base[38:] + "</a>", "(" + base[:6] + "…)", `"` + base[:6] + `\u2026` + base[38:] + `"`,
			splitIntoGroups(base, 4, " "), "0x" + strings.Repeat("0", 24) + base[2:], base[:7], "SOL-" + solana[:30], solana[:30] + ": scam",
			solana[:1+random.IntN(30)],
		} {
			if _, err := parseDenialText(expandDeniedAddresses("$B\n"+damaged), DenialSelection{}); err == nil {
				t.Errorf("%q gives no error", damaged)
			}
		}
	}
	for _, damaged := range []string{splitIntoGroups(deniedSolana, 4, " "), splitIntoGroups(deniedSolana, 15, "\n"), deniedSolana[:12], "(7Np4...T4K2)"} {
		if _, err := parseDenialText(deniedBase+"\n"+damaged, DenialSelection{}); err == nil {
			t.Errorf("%q gives no error", damaged)
		}
	}
}

func TestAbbreviationThatReadsAsWordsIsAnError(t *testing.T) {
	if _, err := parseDenialText(deniedBase+"\nHbcd...wxyz\n", DenialSelection{}); err == nil {
		t.Error("the abbreviated Solana address is skipped, expected an error")
	}
}

func TestEveryAbbreviatedOrGroupedSolanaAddressIsAnError(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		address, size := generateAddress(random, api.ChainSolana), 3+random.IntN(4)
		head, tail := address[:size], address[len(address)-size:]
		for _, damaged := range []string{
			head + "..." + tail, head + " … " + tail, splitIntoGroups(address, 4, " "), splitIntoGroups(address, 4, "-"), splitIntoGroups(address, 1+random.IntN(21), "\n"),
		} {
			if _, err := parseDenialText(deniedBase+"\nseen at "+damaged+" in May\n", DenialSelection{}); err == nil {
				t.Errorf("%q gives no error", damaged)
			}
		}
	}
	for text, isDamaged := range map[string]bool{"7Np41oeY…": true, "and so on...": false, strings.Repeat("1234\n", 20): false, "The funds were sent by that group to various exchanges abroad": false} {
		if _, err := parseDenialText(deniedBase+"\n"+text+"\n", DenialSelection{}); (err != nil) != isDamaged {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func TestMixedEncodingsAreAnError(t *testing.T) {
	encode := func(text string) string {
		encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(text)
		return encoded
	}
	for _, content := range []string{deniedBase + "\r\n" + encode(deniedSolana+"\r\n"), encode("\ufeff"+deniedBase+"\r\n") + deniedSolana + "\r\n"} {
		path := filepath.Join(t.TempDir(), "list.txt")
		if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadDeniedPayees([]string{path}, DenialSelection{}); err == nil || !strings.Contains(err.Error(), "line 2 is binary data or has another encoding") {
			t.Errorf("%q gives %v", content, err)
		}
	}
}

func TestTruncatedSDNRemarksNeedTheirContinuation(t *testing.T) {
	for padding := 930; padding < 1000; padding++ {
		remarks := strings.Repeat(".", padding) + expandDeniedAddresses(" ETH $B; alt. Digital Currency Address - SOL $S.")
		sdn := DenialFile{"sdn.csv", `7,"GROUP A",-0- ,"CYBER2",` + strings.Repeat("-0- ,", 7) + `"` + remarks[:1000] + "\"\r\n\x1a"}
		comments := DenialFile{"sdn_comments.csv", `7,"` + remarks[1000:] + "\"\r\n\x1a"}
		for _, files := range [][]DenialFile{{sdn, comments}, {comments, sdn}, {{"both.csv", sdn.Text + comments.Text}}} {
			if list, err := ParseDeniedPayees(files, DenialSelection{}); err != nil || fmt.Sprint(list.Payees) != expandDeniedAddresses("[$B $S]") {
				t.Fatalf("%d characters of padding give %v, %v", padding, list, err)
			}
		}
		for _, files := range [][]DenialFile{{sdn}, {sdn, {"other.csv", "8,\"text\"\n"}}, {sdn, {"other.csv", comments.Text + "8,\"text\"\n"}}} {
			if _, err := ParseDeniedPayees(files, DenialSelection{}); err == nil || !strings.Contains(err.Error(), "sdn_comments.csv") {
				t.Fatalf("%d characters of padding without the same edition's comments give %v", padding, err)
			}
		}
	}
}

func TestRemovalRejectsAnAddressThatMayNotBeMeant(t *testing.T) {
	delisted := map[string]string{"status": "delisted"}
	for text, where := range map[string]map[string]string{
		"$B\n$B # funds moved to $S, which stays listed\n":                     nil,
		"address,note\n$B,\"funds moved to $S, which stays listed\"\n":         nil,
		"address,status\n$S,delisted?\n$B,delisted\n":                          delisted,
		"address,status,note\n$B,delisted,$S stays listed\n$B,delisted,none\n": delisted,
	} {
		if payees, err := parseDenialText(expandDeniedAddresses(text), DenialSelection{Where: where, IsRemoval: true}); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q gives %v, %v, expected an error for line 2", text, payees, err)
		}
	}
	for _, text := range []string{"$B # cleared\n$S", "name,address\nA,$B\nB, $S\n", `["$B", "$S"]`} {
		if payees, err := parseDenialText(expandDeniedAddresses(text), DenialSelection{IsRemoval: true}); len(payees) != 2 {
			t.Errorf("%q gives %v, %v", text, payees, err)
		}
	}
}
