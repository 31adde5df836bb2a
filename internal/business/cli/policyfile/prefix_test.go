package policyfile

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestShortPrefixWithAnAddressLabelIsAnError(t *testing.T) {
	for text, isError := range map[string]bool{
		"$B\nthe wallet $P is listed too\n": true, "$B; Digital Currency Address - SOL $P.\n": true, "Name,Address\nA,$B\nB,$P\n": true,
		`[{"address": "$B"}, {"address": "$P"}]`: true, "<wallet>$B</wallet><wallet>$P</wallet>": true,
		"Name,ID,Address\nMy wallet,$P,$B\n":                                    false,
		"Address,Label\n$B,Exploiter of PancakeSwapV3 and of a UniswapV2Pair\n": false,
		"ID,Address\n$P,$B\n":                                                   false, `[{"id": "$P", "address": "$B"}]`: false, "<uid>$P</uid><wallet>$B</wallet>": false,
		"$B https://example.com/$P and @$P or $P@example.com\n": false, "$B by LockBitSupp of TradeNetSwapHub via Web3Auth, HRB123456X\n": false,
	} {
		_, err := parseDenialText(expandDeniedAddresses(strings.ReplaceAll(text, "$P", deniedSolana[:12])), DenialSelection{})
		if isError && (err == nil || !strings.Contains(err.Error(), deniedSolana[:12])) || !isError && err != nil {
			t.Errorf("%q gives %v, expected an error that names the prefix: %t", text, err, isError)
		}
	}
}

func TestShortPrefixInASelectedColumnIsAnError(t *testing.T) {
	text := "ID,Account,Backup\n" + deniedSolana[1:13] + "," + deniedBase + "," + deniedSolana[:12] + "\n"
	if _, err := parseDenialText(text, DenialSelection{Columns: []string{"Account"}}); err != nil {
		t.Errorf("the IDs of other columns give %v, expected no error", err)
	}
	if _, err := parseDenialText(text, DenialSelection{Columns: []string{"Account", "Backup"}}); err == nil || !strings.Contains(err.Error(), deniedSolana[:12]) {
		t.Errorf("the error is %v, expected one that names the prefix", err)
	}
}

func TestMostRandomPrefixesWithALabelAreErrors(t *testing.T) {
	const sampleCount = 1000
	random := rand.New(rand.NewPCG(5, 6))
	for length, expectedCount := range map[int]int{12: 800, 16: 930, 21: 980} {
		errorCount := 0
		for range sampleCount {
			if _, err := parseDenialText(deniedBase+"\nseen at the address "+generateAddress(random, api.ChainSolana)[:length]+" in May\n", DenialSelection{}); err != nil {
				errorCount++
			}
		}
		if errorCount < expectedCount {
			t.Errorf("%d of %d prefixes of %d characters are errors, expected at least %d", errorCount, sampleCount, length, expectedCount)
		}
	}
}

// The US Consolidated Screening List has such names beside its addresses, without a label.
func TestTransliteratedNameWithTheFormOfAPrefixIsAccepted(t *testing.T) {
	const name = "BaoFengYuanDa"
	text := "Names,Street,Remarks\nBeijing " + name + " Trading," + name + " South Road,\nGroup A,," + deniedBase + "\n"
	list, err := ParseDeniedPayees([]DenialFile{{Text: text}}, DenialSelection{})
	if err != nil {
		t.Fatalf("the error is %v, expected none", err)
	}
	if len(list.Payees) != 1 || len(list.Omissions) != 1 || list.Omissions[0].Text != name {
		t.Errorf("the list is %+v, expected one payee and the omission %s", list, name)
	}
}

// An ID, such as a passport's number, has the form of a prefix, and may share its field with addresses.
func TestShortPrefixWithoutAnAddressLabelIsAnError(t *testing.T) {
	for _, text := range []string{
		"$B\nfunds went to $P.\n", "$B (also $P)\n", "$B\n$P,a remark\n", "Name,Address,Note\nA,$B,see $P\n", `["$B", "$P"]`,
		"Name,Account\nA,$B\nB,$P\n", "Name,Account\nB,$P\nA,$B\n", `[{"pubkey": "$P"}, {"pubkey": "$B"}]`,
	} {
		var failure error
		file := DenialFile{Text: expandDeniedAddresses(strings.ReplaceAll(text, "$P", deniedSolana[:12]))}
		if list, err := ParseDeniedPayees([]DenialFile{file}, DenialSelection{}); err == nil {
			failure = fmt.Errorf("the prefix in %q is skipped, expected an error", text)
			if len(list.Omissions) != 1 || list.Omissions[0].Text != deniedSolana[:12] {
				t.Errorf("%q gives the omissions %+v, expected the prefix", text, list.Omissions)
			}
		}
		knownbug.ExpectFailure(t, failure)
	}
}

// Some addresses start with any word of base58 letters.
func TestPrefixThatReadsAsAWordIsAnError(t *testing.T) {
	var failure error
	if _, err := parseDenialText(deniedBase+"\nthe wallet Headquarters is listed too\n", DenialSelection{}); err == nil {
		failure = errors.New("the prefix of a Solana address is skipped, expected an error")
	}
	knownbug.ExpectFailure(t, failure)
}
