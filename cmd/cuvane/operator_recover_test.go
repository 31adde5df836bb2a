package main

import (
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/operator/recovery"
)

func TestApproveNamesShardsWithAnUnknownStart(t *testing.T) {
	var output strings.Builder
	printPlans(&output, &recovery.SignedPlan{Plans: []recovery.Plan{
		{Shard: 0}, {Shard: 1, LossTime: 1}, {Shard: 2, LossTime: 5000}, {Shard: 3, LossTime: 1, Fork: &recovery.ForkPlan{}},
		{Shard: 4, LossTime: 1, Fork: &recovery.ForkPlan{}},
	}})
	if expected := "unknown in shards [1 3 4]:"; !strings.Contains(output.String(), expected) {
		t.Errorf("output is %q, expected it to contain %q", output.String(), expected)
	}
}
