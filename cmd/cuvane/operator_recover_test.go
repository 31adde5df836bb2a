package main

import (
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/operator/recovery"
)

func TestApproveNamesShardsWithAnUnknownStart(t *testing.T) {
	var output strings.Builder
	printPlans(&output, &recovery.SignedPlan{Plans: []recovery.Plan{
		{Shard: 0}, {Shard: 1, RefusalTime: 1}, {Shard: 2, RefusalTime: 5000}, {Shard: 3, RefusalTime: 1, Fork: &recovery.ForkPlan{}},
	}})
	if expected := "unknown in shards [1 3]:"; !strings.Contains(output.String(), expected) {
		t.Errorf("output is %q, expected it to contain %q", output.String(), expected)
	}
}
