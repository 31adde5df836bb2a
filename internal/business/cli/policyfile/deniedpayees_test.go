package policyfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
)

const deniedBase, deniedSolana = "0x098B716B8Aaf21512996dC57EB0615e2383E2f96", "7Np41oeYqPefeNQEHSv1UDhYrehxin3NStELsSKCT4K2"

var expandDeniedAddresses = strings.NewReplacer("$B", deniedBase, "$b", strings.ToLower(deniedBase), "$S", deniedSolana, "$X", "1BvBMSEYstWetqTFn5Au4m4GFg7xJaNVN2").Replace

var screeningLists = []string{
	"$B\n$S\n",
	"# Blocked on 2030-01-01\r\n$b\r\n\r\n# Solana\r\n$S\r\n$B",
	"Blocked addresses\n$X\n$B\nSolana:\n$S\n",
	"$B # mixer\n$S  (scam, reported twice)\n",
	"$B, $S",
	"Vermoegensverwaltungsgesellschaft,DE89370400440532013000,$B\nB,507f1f77bcf86cd799439011,$S\n",
	"[\n  \"$X\",\n  \"$b\",\n  \"$S\"\n]\n",
	`["$b","$S"]`,
	`[{"address": "$b", "tag": "mixer"}, {"address": "$S", "tag": "scam"}]`,
	"name\tblacklisted wallet\treason\nA\t$B\tremoved from exchange\nB\t$X\tfraud\nC\t\tunknown\nD\t$S\tdo not pay\n",
	"address,chain\n$B,base\n\naddress,chain\n$S,solana\n",
	"1,\"GROUP A\",\"Digital Currency Address - XBT $X; alt. Digital Currency Address - ETH $b; Digital Currency Address - SOL $S.\"\n",
	"2,\"ETH $B; Email Address longmailboxnameofagroup1984@mail.example; XRP rHb9CJAWyB4rj91VRWn96DkukG4bwdtyTh; SOL $S\"\r\n\x1a",
	"<IDRegDocumentReference/><RegisteredPartyNameV2Part>A</RegisteredPartyNameV2Part>\n<id>$B</id>\n<id>$S</id>",
	`[{"id": "NK-4Qm7bU9XkZp2R8sLw3VtYc", "address": "$b", "createdAtTimestampMillisUTC": 1}, {"address": "$S"}]`,
	"eip155:8453:$B\nsolana:5eykt4UsFv8P8NJdTREpY1vzqKqZKvdp:$S\n",
}

func parseDenialText(text string, selection DenialSelection) ([]api.Address, error) {
	list, err := ParseDeniedPayees([]DenialFile{{"list", text}}, selection)
	if err != nil {
		return nil, err
	}
	return list.Payees, nil
}

func TestScreeningListsGiveTheSameAddresses(t *testing.T) {
	for _, text := range screeningLists {
		if payees, err := parseDenialText(expandDeniedAddresses(text), DenialSelection{}); fmt.Sprint(payees) != expandDeniedAddresses("[$B $S]") {
			t.Errorf("%q gives %v, %v", text, payees, err)
		}
	}
}

func TestDamagedDeniedAddressIsAnError(t *testing.T) {
	for _, damaged := range []string{
		deniedBase[:20] + " " + deniedBase[20:], deniedSolana[:22] + "\n" + deniedSolana[22:], deniedSolana[:14] + "\u200b" + deniedSolana[14:],
		deniedBase[:41], deniedBase[2:], strings.Replace(deniedBase, "B", "b", 1), deniedSolana[:40], deniedSolana[:20] + "0" + deniedSolana[21:], "0x098B…2f96",
	} {
		if _, err := parseDenialText(deniedSolana+"\n"+damaged, DenialSelection{}); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q gives %v, expected an error for line 2", damaged, err)
		}
	}
}

func TestDeniedAddressThatIsSplitAtAnyIndexIsNeverSkipped(t *testing.T) {
	for _, address := range []string{deniedSolana, deniedBase, strings.ToLower(deniedBase), strings.ToUpper(deniedBase)} {
		// A Solana address without one character can be another valid one.
		for index := 2; index < len(address)-1; index++ {
			if _, err := parseDenialText(deniedSolana+"\n"+address[:index]+" "+address[index:], DenialSelection{}); err == nil {
				t.Errorf("%s with a space at index %d gives no error", address, index)
			}
		}
	}
}

func TestSelectionOfDeniedPayees(t *testing.T) {
	text := expandDeniedAddresses("scammer,victim,status\n$B,$S,listed\n$S,$B,delisted\n")
	if _, err := parseDenialText(text, DenialSelection{}); err == nil || !strings.Contains(err.Error(), "ambiguous") {
		t.Errorf("two columns of addresses give %v", err)
	}
	payees, err := parseDenialText(text, DenialSelection{Columns: []string{"Scammer"}, Where: map[string]string{"status": "listed"}})
	if fmt.Sprint(payees) != "["+deniedBase+"]" {
		t.Errorf("the selection gives %v, %v", payees, err)
	}
}

func FuzzParseDeniedPayees(f *testing.F) {
	for _, text := range screeningLists {
		f.Add(expandDeniedAddresses(text))
	}
	f.Fuzz(func(t *testing.T, text string) {
		payees, err := parseDenialText(text+"\n"+deniedSolana+"\n", DenialSelection{})
		if err == nil && !strings.Contains(fmt.Sprint(payees), deniedSolana) {
			t.Errorf("%q hides the address on the next line", text)
		}
	})
}
