package recovery

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/node"
)

const droppedPaymentsPrefix = "dropped-payments-"

// prepareForkedShard is prepareShard for a replica of a forked shard that is not the source.
func (p *Participant) prepareForkedShard(store Store, plan Plan, result *Result) (func() error, error) {
	log, _, err := store.OpenShard(plan.Shard)
	if err != nil {
		return nil, err
	}
	applied, err := p.openLedger(store, plan.Shard)
	if err != nil {
		return nil, err
	}
	if slices.Contains(plan.Fork.Kept, p.node.String()) {
		result.LearnerCount++
		write, err := replica.BuildTruncatingRejoinWrite(log, applied.GetHead().Index, plan.Term)
		return func() error { return appendDurably(log, write) }, err
	}
	result.QuarantinedCount++
	return func() error {
		if err := p.writeDroppedPayments(applied, plan); err != nil {
			return err
		}
		return store.QuarantineShard(plan.Shard)
	}, nil
}

// writeDroppedPayments lists the payments that dropped has sealed since the last of the source's heads that it shares.
func (p *Participant) writeDroppedPayments(dropped *appliedLog, plan Plan) error {
	payments, err := dropped.ListSealedPayments(dropped.findCommonIndex(plan.Fork.Heads), math.MaxInt, dropped.votes...)
	if errors.Is(err, disk.ErrNotLoaded) {
		p.logger.Warn("the list of dropped payments may lack those in a history segment", "shard", plan.Shard, "error", err)
		err = nil
	}
	if err := cmp.Or(dropped.err, err); err != nil {
		return err
	}
	if len(payments) == 0 { // The command line rejects an empty file.
		return nil
	}
	var lines []byte
	for _, payment := range payments {
		line, err := json.Marshal(payment)
		if err != nil {
			return err
		}
		lines = append(append(lines, line...), '\n')
	}
	return renameio.WriteFile(p.locateDroppedPayments(plan), lines, 0o600)
}

func (p *Participant) locateDroppedPayments(plan Plan) string {
	return filepath.Join(p.settings.DataDir, fmt.Sprintf("%s%d-%d.jsonl", droppedPaymentsPrefix, plan.Shard, plan.Index))
}

// listDroppedPaymentFiles includes the files of earlier runs with plans, which may have ended before their output.
func (p *Participant) listDroppedPaymentFiles(plans []Plan) ([]string, error) {
	paths, err := node.ListFilesWithPrefix(p.settings.DataDir, droppedPaymentsPrefix)
	return slices.DeleteFunc(paths, func(path string) bool {
		return !slices.ContainsFunc(plans, func(plan Plan) bool { return p.locateDroppedPayments(plan) == path })
	}), err
}
