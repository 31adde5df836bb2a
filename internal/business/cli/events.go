package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/cli/display"
	"github.com/cuvane/cuvane/internal/business/cli/review"
)

const (
	eventWait           = 10 * time.Second
	reconnectDelay      = 2 * time.Second
	cursorFormatVersion = 1
)

// eventCursor is the content of a cursor file. A sequence number means nothing in another business.
type eventCursor struct {
	Version   int      `json:"version"`
	ClusterID api.Hash `json:"cluster_id"`
	Business  string   `json:"business"`
	After     uint64   `json:"after"`
}

type eventOptions struct {
	after      uint64
	cursorFile string
	follows    bool
	// outputFile is standard output if that is a regular file, which must be durable before the cursor.
	outputFile *os.File
}

func newEventsCommand() *cobra.Command {
	var options eventOptions
	command := &cobra.Command{
		Use: "events", Short: "Print the business's payments and policy changes in order",
		Long: `Print the business's payments and its admin changes, pending or in effect, in order.
Each event has a sequence number.

--cursor-file records the position after each page is written, so a restart misses no event. After
a crash it may repeat one page, after an incomplete line. It refuses to write to a pipe, which loses
what its reader has not handled. Such a reader stores the last sequence number that it has handled,
for --after.`,
		Example: "  cuvane events --follow --json --cursor-file acme.cursor >> events.jsonl",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.Uint64Var(&options.after, "after", 0, "start after this sequence `number`")
	flags.StringVar(&options.cursorFile, "cursor-file", "", "resume from this `file`, and keep it current")
	flags.BoolVarP(&options.follows, "follow", "f", false, "wait for new events, through outages, until interrupted")
	excludeFlags(command, "after", "cursor-file")
	addConnectionFlags(command)
	return defineLocal(command, func(s *session, _ []string) error {
		if err := options.inspectOutput(command.OutOrStdout()); err != nil {
			return err
		}
		if options.follows {
			if isConnected, err := s.retryConnection(func() error { return s.connect(command) }); !isConnected {
				return err
			}
		} else if err := s.connect(command); err != nil {
			return err
		}
		return s.streamEvents(&options)
	})
}

// inspectOutput sets o.outputFile. It rejects an output that can lose events which the cursor has passed, and ends
// a line that an interrupted run has left incomplete, which would otherwise swallow the repeated event.
func (o *eventOptions) inspectOutput(output io.Writer) error {
	file, isFile := output.(*os.File)
	if o.cursorFile == "" || !isFile {
		return nil
	}
	info, err := file.Stat()
	switch {
	case err != nil:
		return err
	case info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) != 0:
		return errors.New("--cursor-file would skip the events that are still in the pipe when its reader stops: " +
			"append the output to a file, or have the reader store the last sequence number and pass it to --after")
	case info.Mode().IsRegular():
		if o.outputFile = file; info.Size() > 0 && !endsWithNewline(file, info.Size()) {
			_, err = file.WriteString("\n")
		}
	}
	return err
}

// endsWithNewline opens file again, because it is open only for writing. It returns false if it may not read it.
func endsWithNewline(file *os.File, size int64) bool {
	reader, err := os.Open(fmt.Sprint("/dev/fd/", file.Fd()))
	if err != nil {
		return false
	}
	defer reader.Close()
	var last [1]byte
	_, err = reader.ReadAt(last[:], size-1)
	return err == nil && last[0] == '\n'
}

func (s *session) streamEvents(options *eventOptions) error {
	defer s.client.Close()
	cursor := eventCursor{cursorFormatVersion, s.profile.ClusterID, s.business, options.after}
	if err := cursor.load(options.cursorFile); err != nil {
		return err
	}
	var wait time.Duration
	if options.follows {
		wait = eventWait
	}
	for lastSequence := uint64(0); options.follows || lastSequence == 0 || cursor.After < lastSequence; {
		page, next, err := s.client.WithPendingChanges().GetEventPage(s.ctx, s.business, cursor.After, wait)
		switch {
		case options.follows && errors.Is(err, context.Canceled):
			return nil
		case options.follows && errors.Is(err, context.DeadlineExceeded):
			s.printMessage("The cluster is unavailable, and the stream resumes after event %d: %v", cursor.After, err)
		case err != nil:
			return err
		case next != cursor.After:
			cursor.After, lastSequence = next, cmp.Or(lastSequence, page.LastSequence)
			if err := s.printEvents(page.Items); err != nil {
				return err
			}
			if options.outputFile != nil {
				if err := options.outputFile.Sync(); err != nil {
					return err
				}
			}
			if err := cursor.save(options.cursorFile); err != nil {
				return err
			}
		case !options.follows:
			return nil
		}
	}
	return nil
}

func (s *session) printEvents(events []api.Event) error {
	for _, event := range events {
		var summary string
		if payment := event.Payment; payment != nil {
			summary = fmt.Sprintf("Payment %s of wallet %s, %s to %s: %s",
				payment.RequestID, payment.Wallet, formatPaymentAmount(payment, ""), payment.Intent.Payee, formatStatus(payment))
		} else if change := event.PendingChange; change != nil {
			summary = fmt.Sprintf("Pending change %s (%s): %s admins", abbreviateID(change.ID), change.Kind, formatVotes(change.SentBy, change.Required))
			if !change.NotBefore.IsZero() {
				summary += ", delayed until " + display.FormatTime(change.NotBefore)
			}
		} else if event.Change != nil {
			summary = review.Summarize(event.Change)
		}
		line := fmt.Sprintf("%-7d %s  %s\n", event.Sequence, display.FormatTime(event.Time), display.EscapeLine(summary))
		if err := s.printResult(event, line); err != nil {
			return err
		}
	}
	return s.output.Flush()
}

// load sets c.After from the file at path, if there is one.
func (c *eventCursor) load(path string) error {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var stored eventCursor
	if err == nil {
		err = json.Unmarshal(data, &stored, json.RejectUnknownMembers(true))
	}
	if err != nil {
		return fmt.Errorf("--cursor-file %q: %w", path, err)
	}
	if c.After = stored.After; stored != *c {
		return fmt.Errorf("--cursor-file %q has version %d, cluster %s and business %q, expected %d, %s and %q",
			path, stored.Version, stored.ClusterID, stored.Business, c.Version, c.ClusterID, c.Business)
	}
	return nil
}

func (c *eventCursor) save(path string) error {
	if path == "" {
		return nil
	}
	data, err := json.Marshal(c)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(data, '\n'), 0o600)
}
