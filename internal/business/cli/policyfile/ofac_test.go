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
