package policyfile_test

import (
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/business/cli/policyfile"
)

func TestPrintedPolicyKeepsEveryCharacterOfAName(t *testing.T) {
	payee, _ := api.ParseAddress(solanaPayee)
	for _, name := range []string{
		"Acme\u200f", "Ac\u00adme", "Acme\u3000", " Acme", "Acme\u00a0Ltd", `Acme\u200f`, "a\\\u200f\"", "Acme\U000e0001", "😀 Acme", strings.Repeat("Acme\u200f ", 20),
	} {
		text, err := policyfile.Format(&api.BusinessPolicy{Admins: []api.Key{{1}}, PayeeNames: map[api.Address]string{payee: name}})
		if err != nil {
			t.Fatal(err)
		}
		parsed, err := policyfile.Parse[api.BusinessPolicy]([]byte(display.EscapeLines(text)), nil)
		if err != nil || parsed.PayeeNames[payee] != name {
			t.Errorf("%q gives %+v and error %v through:\n%s", name, parsed, err, text)
		}
	}
}
