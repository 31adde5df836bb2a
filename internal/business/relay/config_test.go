package relay

import (
	"strings"
	"testing"
)

const validConfig = `cluster_id = "0101010101010101010101010101010101010101010101010101010101010101"
urls = ["https://node1.example"]
data_dir = "data"
[base]
rpc_url = "https://base.example/secret"
businesses = [{ id = "Acme", daily_budget = 500_000_000_000_000_000 }]
`

func TestConfigErrorsNameTheirCause(t *testing.T) {
	table := must(parseConfig([]byte(validConfig))).Base
	if listed, unlisted := table.getBudget("Acme"), table.getBudget("acme"); listed != 5e17 || unlisted != 0 {
		t.Errorf("the budgets are %d and %d, expected 5e17 and 0", listed, unlisted)
	}
	for _, test := range [][3]string{
		{"data_dir", "datadir", "unknown key datadir"},
		{"urls", "#", "urls and data_dir are required"},
		{"https://base", "base", "rpc_url must be"},
		{`secret"`, "secret", "line 5"},
		{"businesses", "#", "daily_budget or businesses is required"},
		{"businesses", "max_fee = 5\nbusinesses", "max_fee = 5"},
		{"}]", `}, { id = "Acme" }]`, "appears twice"},
		{"500_000", "-500_000", "line 6"},
	} {
		_, err := parseConfig([]byte(strings.Replace(validConfig, test[0], test[1], 1)))
		if err == nil || !strings.Contains(err.Error(), test[2]) || strings.Contains(err.Error(), "secret") {
			t.Errorf("with %q for %q the error is %v, expected %q and no part of the URL", test[1], test[0], err, test[2])
		}
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add(validConfig)
	f.Fuzz(func(t *testing.T, text string) {
		if settings, err := parseConfig([]byte(text)); err == nil && len(settings.getChains()) == 0 {
			t.Error("a configuration without a chain is valid")
		}
	})
}
