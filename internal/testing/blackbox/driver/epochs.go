package main

import (
	"context"

	"github.com/cuvane/cuvane/internal/testing/workload"
)

// approveEpoch takes the step's value as the operator to replace, if any.
func (c *testCluster) approveEpoch(ctx context.Context, s step) error {
	return c.ceremony.Approve(ctx, s.Nodes, s.Value)
}

func (c *testCluster) startEpoch(ctx context.Context, _ step) error {
	c.ceremony.Start(ctx)
	return nil
}

func (c *testCluster) replaceOperator(ctx context.Context, node int) error {
	return c.ceremony.Replace(node,
		func() error { return c.applyAction(ctx, workload.ActionWipe, node) },
		func() error { return c.applyAction(ctx, workload.ActionRestart, node) })
}

func (c *testCluster) eraseKeys(ctx context.Context, node int) error {
	return c.ceremony.EraseKeys(ctx, node)
}
