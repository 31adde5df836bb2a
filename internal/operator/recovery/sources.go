package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// ErrSourceRequired matches the result of Approve if a shard has forked, and Participant.Sources names no copy of it.
var ErrSourceRequired = errors.New("all operators must name the copy to continue from, with --source COPY or --source SHARD=COPY")

// noSource gives up a shard for now, as if no report had a log of it.
const noSource = "none"

// Sources holds the copies that the operators have chosen. A copy's name is that of its node, such as "4.1". That of a quarantined
// one continues with a slash and its directory. A value may list the copies of one side of a fork, separated by commas.
type Sources struct {
	// Default applies to each shard of which such a copy has a log, and that ByShard lacks.
	Default string
	ByShard map[cluster.Shard]string
}

// ParseSources takes the values of --source.
func ParseSources(values []string) (Sources, error) {
	sources := Sources{ByShard: map[cluster.Shard]string{}}
	for _, value := range values {
		prefix, name, hasShard := strings.Cut(value, "=")
		shard, err := strconv.ParseUint(prefix, 10, 16)
		switch {
		case !hasShard && value != "" && sources.Default == "":
			sources.Default = value
		case hasShard && err == nil && name != "" && sources.ByShard[cluster.Shard(shard)] == "":
			sources.ByShard[cluster.Shard(shard)] = name
		default:
			return Sources{}, fmt.Errorf("--source is %q: expected at most one COPY, such as 4.1 or 4.1,5.1, and one SHARD=COPY for each shard", value)
		}
	}
	return sources, nil
}

// find returns the chosen one of a shard's logs that has applied the most, or nil.
func (s Sources) find(logs []Log) (source *Log) {
	getPosition := func(log *Log) []uint64 { return []uint64{log.getHead().Index, log.LastTerm, log.LastIndex} }
	for i := range logs {
		isChosen := slices.Contains(strings.Split(cmp.Or(s.ByShard[logs[i].Shard], s.Default), ","), logs[i].getName())
		if isChosen && (source == nil || slices.Compare(getPosition(&logs[i]), getPosition(source)) > 0) {
			source = &logs[i]
		}
	}
	return source
}

// check returns an error if a name selects no log.
func (s Sources) check(logs map[cluster.Shard][]Log) error {
	hasUnknownName := func(value string, candidates []Log) bool {
		return slices.ContainsFunc(strings.Split(value, ","), func(name string) bool {
			return !slices.ContainsFunc(candidates, func(log Log) bool { return log.getName() == name })
		})
	}
	for shard, value := range s.ByShard {
		if value != noSource && hasUnknownName(value, logs[shard]) {
			return fmt.Errorf("--source is \"%d=%s\", but no report has such a copy of that shard", shard, value)
		}
	}
	if s.Default != "" && hasUnknownName(s.Default, slices.Concat(slices.Collect(maps.Values(logs))...)) {
		return fmt.Errorf("--source is %q, but no report has such a copy", s.Default)
	}
	return nil
}

func (l *Log) getNode() cluster.NodeID { return replica.ID(l.Replica).Node() }

func (l *Log) getName() string { return formatCopyName(l.getNode(), l.Quarantine) }

func formatCopyName(node cluster.NodeID, quarantineName string) string {
	if quarantineName == "" {
		return node.String()
	}
	return node.String() + "/" + quarantineName
}

// proposeSource returns the most up-to-date of logs, or nil. Each recovery raises the term, so that is the longest log of the latest one.
func proposeSource(logs []Log) *Log {
	survivors := make([]replica.Survivor, len(logs))
	for i := range logs {
		survivors[i] = logs[i].convert()
	}
	chosen, err := replica.PlanRecovery(survivors, 0)
	if err != nil {
		return nil
	}
	return &logs[slices.IndexFunc(logs, func(log Log) bool { return log.Replica == uint64(chosen.Source) })]
}

// isAbandonedBy reports whether l is a quarantined copy from before one of other's recoveries. It then matters only as a source.
func (l *Log) isAbandonedBy(other *Log) bool {
	return l.Quarantine != "" && l.convert().LacksRecoveryOf(other.convert())
}

// selectStoredLogs returns the logs with which a node can start, and source, which may be nil.
func selectStoredLogs(logs []Log, source *Log) []Log {
	return slices.DeleteFunc(slices.Clone(logs), func(log Log) bool {
		return log.Quarantine != "" && (source == nil || log.getName() != source.getName())
	})
}

// A Copy describes one log for the operators who choose a source.
type Copy struct {
	*Log
	// Name is a value for --source. Kind is "live", "backup" or "quarantined".
	Name, Kind string
	Head       Head
	// IsUnfinished says that the log has had too few voters to sign since its latest recovery.
	IsUnfinished bool
	// Lacks names the compared copies with an applied entry that this one lacks.
	Lacks []string
}

// ListCopies returns the logs of reports by shard. They must have passed CheckReports.
func ListCopies(reports []*Report) (copies []Copy) {
	logs := collectLogs(reports)
	for shard := range cluster.Shard(cluster.MaxShardCount) {
		for _, log := range logs[shard] {
			copied := Copy{Log: &log, Name: log.getName(), Kind: "live", Head: log.getHead(), IsUnfinished: log.RecoveryTime > 0 && len(log.Voters) < cluster.Threshold}
			if log.Quarantine != "" {
				copied.Kind = "quarantined"
			} else if log.isRestored {
				copied.Kind = "backup"
			}
			for _, other := range logs[shard] {
				if compared := log.findComparison(other.getHead()); compared != nil && !compared.IsOnLog {
					copied.Lacks = append(copied.Lacks, other.getName())
				}
			}
			copies = append(copies, copied)
		}
	}
	return copies
}
