package faults

import (
	"context"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/bench/epochs"
	"github.com/cuvane/cuvane/internal/testing/workload"
)

// replaceOperator has the other operators approve a newcomer, starts their epoch, and gives node to the newcomer.
func (i *Injector) replaceOperator(ctx context.Context, node int, observers Observers) (err error) {
	if i.ceremony == nil {
		if i.ceremony, err = epochs.NewCeremony(i.directory, i.binary, i.Description(), i.syncDisk); err != nil {
			return err
		}
	}
	var approvers []int
	for operator := range cluster.AllOperators.All() {
		if other := int(operator); other != node && !i.hasFault(other) {
			approvers = append(approvers, other)
		}
	}
	if err := i.ceremony.Approve(ctx, approvers, node); err != nil {
		return err
	}
	i.ceremony.Start(ctx)
	bindAction := func(action workload.Action) func() error {
		return func() error { return i.applyToProcess(ctx, workload.Fault{Action: action}, node, observers) }
	}
	return i.ceremony.Replace(node, bindAction(workload.ActionWipe), bindAction(workload.ActionRestart))
}

func (i *Injector) syncDisk(node int) error {
	if disk := i.controls[node-1].disk; disk != nil {
		return disk.Sync()
	}
	return nil
}
