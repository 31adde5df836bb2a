package policyfile

import (
	"strings"
	"testing"
)

func TestTruncatedSDNRemarksWithOtherColumnsAreAnError(t *testing.T) {
	remarks := `"` + ("ETH " + deniedBase + "; " + strings.Repeat("x ", sdnRemarksLength))[:sdnRemarksLength] + `"`
	row := `7,"GROUP A",` + strings.Repeat("-0- ,", sdnColumnCount-3) + remarks
	for _, text := range []string{"0," + row, row + ",checked", `7,"GROUP A",-0- ,` + remarks} {
		if payees, err := parseDenialText(text+"\n", DenialSelection{}); err == nil || !strings.Contains(err.Error(), "sdn_comments.csv") {
			t.Errorf("%.40q gives %v, %v, expected an error that names sdn_comments.csv", text, payees, err)
		}
	}
}

func TestSDNEditionWithAnAlphanumericIDIsAccepted(t *testing.T) {
	const nationalID = "7KamayaN245518"
	cells := strings.Repeat("-0- ,", sdnColumnCount-3)
	for format, text := range map[string]string{
		"CSV": `7,"GROUP A",` + cells + `"Digital Currency Address - ETH ` + deniedBase + `."` + "\n" +
			`8,"PERSON B",` + cells + `"Gender Male; National ID No. ` + nationalID + ` (Country)."` + "\n",
		"XML": "<idList>\n<id>\n  <idType>Digital Currency Address - ETH</idType>\n  <idNumber>" + deniedBase + "</idNumber>\n</id>\n" +
			"<id>\n  <idType>National ID No.</idType>\n  <idNumber>" + nationalID + "</idNumber>\n</id>\n</idList>\n",
	} {
		list, err := ParseDeniedPayees([]DenialFile{{Name: format, Text: text}}, DenialSelection{})
		if err != nil {
			t.Errorf("the error is %v, expected none", err)
		} else if len(list.Payees) != 1 || len(list.Omissions) != 1 || list.Omissions[0].Text != nationalID {
			t.Errorf("%s gives %+v, expected one payee and the omission %s", format, list, nationalID)
		}
	}
}
