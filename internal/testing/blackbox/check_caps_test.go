package main

import (
	"maps"
	"slices"
	"testing"
)

// sharedCapRules are the capRules that testdata/record.jsonl.gz lacks. testdata/sharedcaps.jsonl.gz has a race for each, from a
// real run that passed a month's end.
var sharedCapRules = []string{"business_monthly_cap_exceeded", "group_cap_exceeded day", "group_cap_exceeded month"}

func TestEachSharedCapIsChecked(t *testing.T) {
	listViolations := func(corrupt func(*fixture)) []string {
		recorded := readCompressedRecord("testdata/sharedcaps.jsonl.gz")
		delete(recorded.Plan.WalletCounts, chainBase) // The file keeps only four businesses of that run, all on Solana.
		corrupt(&fixture{&history{checker: &checker{record: recorded}}, t})
		return slices.Collect(maps.Keys(must(checkRecord(recorded, nil)).Violations))
	}
	if violations := listViolations(func(*fixture) {}); len(violations) > 0 {
		t.Errorf("the real record has violations %v", violations)
	}
	for _, name := range sharedCapRules {
		refuseFirst := func(f *fixture) {
			first := f.findPayment(func(p *paymentHistory) bool { return capRules[name].getCap(capRules[name].getPolicy(p)) == dollar })
			editPayment(first, func(p *payment) { p.Status, p.Reason = "refused", reason{Code: getRefusalCode(name)} })
		}
		for rule, corrupt := range map[string]func(*fixture){"P2.cap": signRefused(name), "P5.wrong_refusal": refuseFirst} {
			if violations := listViolations(corrupt); !slices.Contains(violations, rule) {
				t.Errorf("%s: got violations %v, expected %s", name, violations, rule)
			}
		}
	}
}
