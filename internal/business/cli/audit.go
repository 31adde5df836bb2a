package cli

import (
	"bufio"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/internal/business/audit"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/business/cli/outputfile"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
)

var (
	auditExportKind = outputfile.Kind{Name: "an audit export", Prefix: `{"format":"cuvane-audit-`}
	eventListKind   = outputfile.Kind{Name: "a list of events", Prefix: `{"sequence":`}
)

func newAuditCommand() *cobra.Command {
	return newParentCommand("audit", "Export a business's signed history, and verify it offline",
		newAuditExportCommand(), newAuditVerifyCommand(), newAuditReplayCommand())
}

func newAuditExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export", Short: "Export the business's history, signed by three operators (admins)", Args: cobra.NoArgs,
		Example: "  cuvane audit export --output history.jsonl\n  cuvane audit export --since 2030-01-31 --until 2030-02-01 --output day.jsonl",
	}
	path := command.Flags().StringP("output", "o", "", "the export's `file`, which appears only when it is complete")
	requireFlags(command, "output")
	var selected audit.Range
	addTimeFlag(command, &selected.Since, "since", "only the payments from this `time` on: a UTC date, an RFC 3339 time or an age such as 24h")
	addTimeFlag(command, &selected.Until, "until", "only the payments before this `time`")
	return defineRemote(command, func(s *session, _ []string) error {
		if err := checkTimeRange(selected.Since, selected.Until); err != nil {
			return err
		}
		var header *audit.Header
		if err := auditExportKind.WriteAtomically(*path, func(output *bufio.Writer) (err error) {
			progress := s.startProgress()
			defer progress.finish()
			reportProgress := func(done, total uint64) { progress.update("Exported %d of %d events", done, total) }
			if selected == (audit.Range{}) {
				header, err = audit.Export(s.ctx, s.client, s.business, output, reportProgress)
			} else {
				header, err = audit.ExportRange(s.ctx, s.client, s.business, selected, output, reportProgress)
			}
			return err
		}); err != nil {
			return err
		}
		if header.Range != nil {
			return s.printOutcome(nil, header, "Wrote all changes of business %s, and its payments in the range, to %s.", header.Business, *path)
		}
		return s.printOutcome(nil, header, "Wrote %d events of business %s to %s.", header.Head.Count, header.Business, *path)
	})
}

// defineOffline completes command with a --manifest flag and with run, which does not call the cluster.
func defineOffline(command *cobra.Command, run func(s *session, manifest *cluster.Manifest, argument string) error) *cobra.Command {
	path := command.Flags().String("manifest", "", "the cluster's manifest `file`, from a source that you trust")
	requireFlags(command, "manifest")
	command.Args = requireArguments(1)
	return defineLocal(command, func(s *session, arguments []string) error {
		data, err := config.ReadTextFile(*path)
		if err != nil {
			return err
		}
		manifest, err := cluster.ParseUncertifiedManifest(data)
		if err != nil {
			return fmt.Errorf("%s: %w", *path, err)
		}
		return run(s, manifest, arguments[0])
	})
}

func newAuditVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "verify EXPORT", Short: "Verify an export with nothing but the manifest",
		Long: `Verify an export with nothing but the manifest.

--events marks the refusals before a recovery with before_recovery, as the API does. It gives the recovery's
freeze a lost_since in 1970, because no event has the estimate.`,
		Example: "  cuvane audit verify --manifest manifest.json --events events.jsonl history.jsonl",
	}
	eventsPath := command.Flags().String("events", "", "also write the decoded events to this `file`, if the export is valid")
	return defineOffline(command, func(s *session, manifest *cluster.Manifest, path string) (err error) {
		var summary *audit.Summary
		if *eventsPath == "" {
			summary, err = audit.VerifyFile(manifest, path, nil)
		} else {
			err = eventListKind.WriteAtomically(*eventsPath, func(output *bufio.Writer) (err error) {
				summary, err = audit.WriteEvents(manifest, path, output, filepath.Dir(*eventsPath))
				return err
			})
		}
		if err != nil {
			return err
		}
		if summary.Epoch > 0 { // The cluster ID no longer identifies the signers.
			s.printMessage("The export is attested under manifest %s of key epoch %d. "+
				"Confirm that hash with the operators, because keys of earlier epochs may have leaked.", summary.ManifestHash, summary.Epoch)
		}
		if summary.InvalidSignatureCount > 0 {
			s.printMessage("%d payments count as failed because their recorded signatures are invalid. An operator may hold valid ones.", summary.InvalidSignatureCount)
		}
		signedAmount := fmt.Sprint(summary.SignedAmount, " USDC")
		if summary.InternalAmount > 0 {
			signedAmount += fmt.Sprintf(", of which %s in internal transfers", summary.InternalAmount)
		}
		events := fmt.Sprintf("%d, until %s", summary.Head.Count, display.FormatTime(summary.LastTime))
		if selected := summary.Range; selected != nil {
			start := "the start"
			if !selected.Since.IsZero() {
				start = display.FormatTime(selected.Since)
			}
			events = fmt.Sprintf("all changes, but only the payments from %s until %s", start, display.FormatTime(summary.LastTime))
		}
		return s.printOutcome(nil, summary, `The export is valid. Operators %v of cluster %s signed for it.
Business   %s
Events     %s
Changes    %d, of which %d are freezes after a recovery
Payments   %d signed (%s), %d refused, %d failed, with %d approvals`,
			summary.Operators, summary.ClusterID, summary.Business, events,
			summary.ChangeCount, summary.RecoveryCount, summary.SignedCount, signedAmount, summary.RefusedCount, summary.FailedCount, summary.ApprovalCount)
	})
}

func newAuditReplayCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "replay ARCHIVE_DIR", Short: "Derive every verdict again from an operator's archived log",
		Long: `Derive every verdict again from an operator's archived log, and verify the agent's signature on
each sealed payment. The archive must start at index 1, and shows all businesses of its shards.

A node that was rebuilt or added later lacks the start, so copy the files of several nodes, of any
operators, into one directory. After a recovery that lost archived entries, move away the earlier files that
reach the plan's index. If the recovery discarded the only copy of some entries, that shard can never be
replayed.`,
	}
	exportPath := command.Flags().String("export", "", "replay only the shard of this export `file`, and compare the two")
	acceptsPrefix := command.Flags().Bool("accept-prefix", false, "with --export: succeed even if the archive ends before the export")
	return defineOffline(command, func(s *session, manifest *cluster.Manifest, directory string) error {
		if *exportPath != "" {
			result, err := audit.CompareWithArchive(s.ctx, manifest, *exportPath, directory, *acceptsPrefix)
			if err != nil {
				return err
			}
			return s.printOutcome(nil, result, "The archive of shard %d leads to the export's first %d events, of %d.",
				result.Shard, result.BusinessHead.Count, result.ExportedCount)
		}
		var entryCount uint64
		var hasEvents bool
		var failures []string
		for shard := range cluster.Shard(manifest.ShardCount) {
			result, err := audit.Replay{Manifest: manifest, Directory: directory, Shard: shard}.Run(s.ctx)
			if err != nil && s.ctx.Err() == nil {
				failures = append(failures, err.Error())
				continue
			}
			if err == nil && result.Index > 0 {
				entryCount, hasEvents = entryCount+result.Index, hasEvents || result.HasEvents
				err = s.printOutcome(nil, result, "Shard %d: %d entries, %d sealed payments, hash %s", shard, result.Index, result.SealedCount, result.Hash)
			}
			if err := errors.Join(err, s.output.Flush()); err != nil {
				return err
			}
		}
		if len(failures) > 0 {
			return fmt.Errorf("the replay failed for %d of %d shards: %s", len(failures), manifest.ShardCount, strings.Join(failures, "; "))
		}
		if entryCount == 0 {
			return fmt.Errorf("%s holds no archive file of cluster %s", directory, manifest.ComputeClusterID())
		}
		if !hasEvents {
			return fmt.Errorf("no command in %s takes effect in cluster %s: the archive is of another cluster, or ends before the first business", directory, manifest.ComputeClusterID())
		}
		return nil
	})
}
