package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/internal/business/audit"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/operator/recovery"
)

func init() {
	command := &cobra.Command{
		Use:   "recover",
		Short: "Restart the shards that have lost three or more voters, or have forked",
		Long: `Restart the shards that have lost three or more voters, or have forked. With all nodes stopped:

  1. Run inspect on each node, with or without data, and send its report to all operators.
     After a fork, run inspect again, with all those reports as its arguments.
  2. Three operators run approve on the same reports, and send their approvals to all.
     It lists every copy, and proposes one for each shard. After a fork, name one with --source.
  3. Run apply on each node, and start all nodes.

Every business in a recovered shard is frozen until its admins have reconciled it.
Data without a report must never be started again.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newRecoverInspectCommand(), newRecoverApproveCommand(), newRecoverApplyCommand())
	operatorCommand.AddCommand(command)
}

// defineRecoveryStep completes command with a --config flag and with run.
func defineRecoveryStep(command *cobra.Command, run func(participant *recovery.Participant, paths []string) error) *cobra.Command {
	configFile := command.Flags().String("config", "", "the node's configuration `file`")
	requireFlags(command, "config")
	command.RunE = func(command *cobra.Command, paths []string) error {
		nodeConfig, err := config.Load(*configFile)
		if err != nil {
			return err
		}
		participant, err := recovery.NewParticipant(nodeConfig, newProgressLogger(command), audit.VerifyState)
		if err != nil {
			return err
		}
		return run(participant, paths)
	}
	return command
}

// defineStepWithSources is defineRecoveryStep with a --source flag.
func defineStepWithSources(command *cobra.Command, usage string, run func(participant *recovery.Participant, paths []string) error) *cobra.Command {
	values := command.Flags().StringArray("source", nil, usage)
	return defineRecoveryStep(command, func(participant *recovery.Participant, paths []string) (err error) {
		if participant.Sources, err = recovery.ParseSources(*values); err != nil {
			return err
		}
		return run(participant, paths)
	})
}

// printCopies writes a table of the logs in reports.
func printCopies(output io.Writer, reports []*recovery.Report) error {
	copies := recovery.ListCopies(reports)
	if len(copies) == 0 {
		return nil
	}
	formatTime := func(milliseconds uint64) string {
		if milliseconds == 0 {
			return "-"
		}
		return time.UnixMilli(int64(milliseconds)).UTC().Format("2006-01-02T15:04:05.000Z")
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SHARD\tCOPY\tKIND\tRECOVERY\tTERM\tINDEX\tSIGNED\tLAST ENTRY\tHEAD\tLACKS ENTRIES OF")
	for _, copied := range copies {
		kind, recoveryTime := copied.Kind, formatTime(copied.RecoveryTime)
		if copied.IsUnfinished {
			recoveryTime += ", unfinished"
		}
		if copied.IsIncomplete {
			kind += ", damaged"
		}
		if copied.IsBlocked {
			kind += ", halted"
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%d\t%d\t%d\t%s\t%.4x\t%s\n", copied.Shard, copied.Name, kind, recoveryTime,
			copied.LastTerm, copied.LastIndex, copied.SignedIndex, formatTime(copied.LastTime), copied.Head.Hash, cmp.Or(strings.Join(copied.Lacks, " "), "-"))
	}
	return table.Flush()
}

func newRecoverInspectCommand() *cobra.Command {
	command := &cobra.Command{Use: "inspect [REPORT...]", Short: "Write a signed report of every copy of a log on a stopped node, and change none"}
	outputFile := command.Flags().StringP("output", "o", "", "the report's `file`")
	requireFlags(command, "output")
	const sourceUsage = "a value of approve's --source; the report then has every payment that this `copy` lacks"
	return defineStepWithSources(command, sourceUsage, func(participant *recovery.Participant, paths []string) error {
		earlier, err := recovery.ReadFiles[recovery.Report](paths)
		if err != nil {
			return err
		}
		report, err := participant.Inspect(earlier, *outputFile+".archive")
		if err != nil {
			return err
		}
		if err := cmp.Or(participant.WriteReport(*outputFile, report), printCopies(command.OutOrStdout(), []*recovery.Report{report})); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s with %d logs. Keep the node stopped until apply.\n", *outputFile, len(report.Logs))
		if report.IsRestored {
			fmt.Fprintln(command.OutOrStdout(), "data_dir has no anchor_file, so it counts as a restored backup.")
		}
		return nil
	})
}

func newRecoverApproveCommand() *cobra.Command {
	command := &cobra.Command{Use: "approve REPORT...", Short: "List the copies in all reports, and sign a plan that continues each shard from one", Args: cobra.MinimumNArgs(1)}
	outputFile := command.Flags().StringP("output", "o", "", "the approval's `file`")
	bannedNumbers := command.Flags().IntSlice("ban", nil, "the `operator` that forked the log; its reports must be left out")
	previousFiles := command.Flags().StringArray("previous", nil, "an approval `file` of an earlier recovery that no report shows; repeatable")
	allowedFiles := command.Flags().StringArray("allow-out-of-range", nil, "a report `file` whose term above 2^32 or future recovery time is true; repeatable")
	allowsMissingReports := command.Flags().Bool("allow-missing-reports", false, "leave shards with three intact voters unfrozen, although nodes that are gone have no report")
	requireFlags(command, "output")
	const sourceUsage = "the `copy` to continue from, such as 4.1, or the longest of 4.1,5.1; SHARD=COPY or SHARD=none for one shard; required after a fork; repeatable"
	return defineStepWithSources(command, sourceUsage, func(participant *recovery.Participant, paths []string) error {
		var banned cluster.OperatorSet
		for _, number := range *bannedNumbers {
			if number < 1 || number > cluster.OperatorCount || len(*bannedNumbers) > cluster.OperatorCount-cluster.Threshold {
				return fmt.Errorf("--ban is %v: expected one or two operators from 1 to %d", *bannedNumbers, cluster.OperatorCount)
			}
			banned = banned.With(cluster.Operator(number))
		}
		reports, err := recovery.ReadFiles[recovery.Report](paths)
		if err != nil {
			return err
		}
		for _, path := range *allowedFiles {
			index := slices.Index(paths, path)
			if index < 0 {
				return fmt.Errorf("--allow-out-of-range is %q: expected one of the reports %q", path, paths)
			}
			reports[index].AllowsOutOfRange = true
		}
		previous, err := recovery.ReadFiles[recovery.SignedPlan](*previousFiles)
		if err != nil {
			return err
		}
		if err := participant.CheckReports(reports); err != nil {
			return err
		}
		if err := printCopies(command.OutOrStdout(), reports); err != nil {
			return err
		}
		if missing := participant.ListSiblingsWithoutReport(reports); len(missing) > 0 {
			fmt.Fprintf(command.OutOrStdout(), "Nodes %v have no report, and may be the only ones that know of an earlier recovery. Unless they are gone, run inspect on them and approve again.\n", missing)
		}
		if !*allowsMissingReports {
			if err := participant.CheckUnplannedShards(reports, banned, previous); err != nil {
				return err
			}
		}
		approval, err := participant.WriteApproval(*outputFile, reports, banned, previous)
		if err != nil {
			return err
		}
		printPlans(command.OutOrStdout(), approval)
		printSegmentGaps(command.OutOrStdout(), recovery.ListSegmentGaps(reports, approval))
		if shards := participant.ListUnplannedShards(approval); len(shards) > 0 {
			fmt.Fprintf(command.OutOrStdout(), "Shards %v have three intact voters, so they get no plan and no freeze. Before any node starts, ask all operators whether they have approved a recovery that this data lacks.\n", shards)
		}
		if missing := recovery.ListOperatorsWithoutReport(reports, banned); len(missing) > 0 {
			fmt.Fprintf(command.OutOrStdout(), "Operators %v have no report, so the plan ignores any earlier recovery that only they know of. A node without data can run inspect too.\n", missing)
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Send it only if the nodes without a report have lost their data for good.\n", *outputFile)
		return nil
	})
}

func printPlans(output io.Writer, approval *recovery.SignedPlan) {
	shards, needsCopy := make(map[string][]cluster.Shard), make(map[string]bool)
	var unknownStartShards, missedRecoveryShards, holdingShards []cluster.Shard
	for _, plan := range approval.Plans {
		if plan.HasMissedRecovery {
			missedRecoveryShards = append(missedRecoveryShards, plan.Shard)
		}
		if plan.HoldsSeals && len(plan.Seals.Committed) > 0 {
			holdingShards = append(holdingShards, plan.Shard)
		}
		if plan.HasUnknownStart() {
			unknownStartShards = append(unknownStartShards, plan.Shard)
		}
		if plan.Fork != nil {
			printForkPlan(output, plan)
			continue
		}
		source := plan.GetSourceName()
		shards[source], needsCopy[source] = append(shards[source], plan.Shard), needsCopy[source] || plan.BaseIndex > 0
	}
	for _, source := range slices.Sorted(maps.Keys(shards)) {
		fmt.Fprintf(output, "Shards %v continue from the log of node %s.\n", shards[source], source)
		if needsCopy[source] {
			fmt.Fprintf(output, "  That log does not start at index 1, so copy a survivor's data_dir: one node of each other operator runs apply with --copy-from and a copy of node %s's.\n", strings.Split(source, "/")[0])
		}
	}
	fmt.Fprintln(output, "The plan freezes every business in those shards.")
	if len(missedRecoveryShards) > 0 {
		fmt.Fprintf(output, "The logs of shards %v lack an earlier recovery, so their loss starts no later than that recovery's.\n", missedRecoveryShards)
	}
	if len(unknownStartShards) > 0 {
		fmt.Fprintf(output, "The start of the loss is unknown in shards %v: their admins must compare all earlier payments with the chain.\n", unknownStartShards)
		fmt.Fprintln(output, "  Include a report from each side of a fork, and pass --ban only for an operator that may have forked the log.")
	}
	if len(holdingShards) > 0 {
		fmt.Fprintf(output, "A log without a report may have signed payments in shards %v, so their unrecorded signatures are withheld until the admins reconcile.\n", holdingShards)
	}
	if len(approval.LaggingNodes) > 0 {
		fmt.Fprintf(output, "The data of nodes %v ends before a source's log begins, or is incomplete. Like empty nodes, they cannot join without --copy-from.\n", approval.LaggingNodes)
	}
	if len(approval.Banned) > 0 {
		fmt.Fprintf(output, "Operators %v are banned.\n", approval.Banned)
	}
	if len(approval.Spared) > 0 {
		fmt.Fprintf(output, "Operators %v are not banned, because newcomers have taken their slots since the fork.\n", approval.Spared)
	}
	if len(approval.LostShards) > 0 {
		fmt.Fprintf(output, "No report has a log of shards %v, or their source is none. They stay down.\n", approval.LostShards)
	}
}

func printSegmentGaps(output io.Writer, gaps []recovery.SegmentGap) {
	for _, gap := range gaps {
		fmt.Fprintf(output, "Node %s lacks %d history segments of shard %d, so its copy alone cannot be imported.\n", gap.Plan.GetSourceNode(), gap.MissingCount, gap.Plan.Shard)
		if len(gap.Holders) > 0 {
			fmt.Fprintf(output, "  Nodes %v have segments or a complete state of that shard: pass their copies too, each with its own --copy-from.\n", gap.Holders)
		} else {
			fmt.Fprintln(output, "  No other report shows segments of that shard: pass a backup that has them with a second --copy-from.")
		}
	}
}

func printForkPlan(output io.Writer, plan recovery.Plan) {
	fmt.Fprintf(output, "Shard %d continues from the log of node %s, which includes the copies %v.\n", plan.Shard, plan.GetSourceName(), plan.Fork.Kept)
	fmt.Fprintf(output, "  All other replicas are dropped. The plan lists %d of their payments.\n", len(plan.Seals.Dropped))
	if plan.BaseIndex > 0 {
		fmt.Fprintln(output, "  That log does not start at index 1. Other nodes run apply with --copy-from and a copy of a kept node's data_dir, until four operators hold the shard.")
	}
}

func newRecoverApplyCommand() *cobra.Command {
	command := &cobra.Command{Use: "apply APPROVAL...", Short: "Carry out on a stopped node a plan that three operators signed", Args: cobra.MinimumNArgs(1)}
	copyDirectories := command.Flags().StringArray("copy-from", nil, "a `directory` with a copy of a data_dir that approve names; repeatable")
	verifiesAll := command.Flags().Bool("verify-all", false, "check every payment of a source or a copy, and not only the entries after its certificate")
	return defineRecoveryStep(command, func(participant *recovery.Participant, paths []string) error {
		participant.VerifiesAllHistory = *verifiesAll
		approvals, err := recovery.ReadFiles[recovery.SignedPlan](paths)
		if err != nil {
			return err
		}
		result, err := participant.Apply(approvals, *copyDirectories...)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Replicas: %d continue their shard, %d will rejoin, %d are unchanged, %d were set aside.\n",
			result.SourceCount, result.LearnerCount, result.UnchangedCount, result.QuarantinedCount)
		if len(result.MissingShards) > 0 {
			fmt.Fprintf(command.OutOrStdout(), "This node cannot replay shards %v. Repeat apply with --copy-from: they stay down until four operators have a node without this message.\n", result.MissingShards)
		} else {
			fmt.Fprintln(command.OutOrStdout(), "Start the node once all nodes with data have run apply.")
		}
		for _, path := range result.DroppedPaymentFiles {
			fmt.Fprintf(command.OutOrStdout(), "Send each business its lines of %s, for `cuvane business reconcile`.\n", path)
		}
		if len(result.PartlyListedShards) > 0 {
			fmt.Fprintf(command.OutOrStdout(), "A log of shards %v is damaged, so the plan may lack payments that were signed. Tell the businesses to compare with the chain from lost_since on.\n", result.PartlyListedShards)
		}
		if result.SegmentErr != nil {
			return fmt.Errorf("%w\nAdd --copy-from with a copy of a node that has that segment, or put the segment in the directory history of %s", result.SegmentErr, (*copyDirectories)[0])
		}
		return nil
	})
}
