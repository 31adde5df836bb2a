package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/term"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/cli/display"
)

const (
	// tableBlockSize is the number of rows that are aligned together. It bounds a table's memory.
	tableBlockSize   = 1000
	progressInterval = time.Second
)

// printer writes results to output and everything else to messages. It escapes all that it prints.
// A write error is sticky in output, and is reported by its final Flush.
type printer struct {
	input    io.Reader
	output   *bufio.Writer
	messages io.Writer
	isJSON   bool
}

// field is one line of a record. A field with an empty value is not printed.
type field struct{ label, value string }

func (p *printer) printJSON(value any) error {
	encoded, err := api.Encode(value)
	if err != nil {
		return err
	}
	_, err = p.output.Write(append(display.EscapeJSON(encoded), '\n'))
	return err
}

// printResult prints value as JSON, or else the lines of text.
func (p *printer) printResult(value any, text string) error {
	if p.isJSON {
		return p.printJSON(value)
	}
	_, err := p.output.WriteString(display.EscapeLines(text))
	return err
}

// printOutcome is like printResult for an admin call that returned callError. It passes the error
// on, after printing a pending change as JSON.
func (p *printer) printOutcome(callError error, value any, format string, arguments ...any) error {
	if callError == nil {
		return p.printResult(value, fmt.Sprintf(format+"\n", arguments...))
	}
	if pending, ok := errors.AsType[*client.PendingChangeError](callError); ok {
		return errors.Join(callError, p.printResult(pending.Change, ""))
	}
	return callError
}

// printContext prints text that precedes a result, to messages if the result is JSON.
func (p *printer) printContext(text string) {
	if p.isJSON {
		fmt.Fprint(p.messages, display.EscapeLines(text))
		return
	}
	fmt.Fprint(p.output, display.EscapeLines(text))
}

func (p *printer) printMessage(format string, arguments ...any) {
	_ = p.output.Flush()
	p.writeMessage(format, arguments...)
}

func (p *printer) writeMessage(format string, arguments ...any) {
	fmt.Fprintln(p.messages, display.EscapeLine(fmt.Sprintf(format, arguments...)))
}

func formatFields(fields ...field) string {
	var text strings.Builder
	for _, f := range fields {
		if f.value != "" {
			fmt.Fprintf(&text, "%-13s%s\n", f.label, display.EscapeLine(f.value))
		}
	}
	return text.String()
}

// confirm asks question unless isConfirmed, and returns an error unless the answer is yes.
func (s *session) confirm(isConfirmed bool, question string) error {
	if isConfirmed {
		return nil
	}
	if err := s.output.Flush(); err != nil {
		return err
	}
	fmt.Fprintf(s.messages, "%s [y/N] ", display.EscapeLine(question))
	answers := make(chan string, 1) // A read cannot be canceled, and SIGINT must end the prompt.
	go func() {
		scanner := bufio.NewScanner(s.input)
		scanner.Scan()
		answers <- strings.ToLower(strings.TrimSpace(scanner.Text()))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-s.ctx.Done():
	}
	return errors.New("not confirmed, so nothing was sent; a script passes --yes")
}

// printList prints up to limit items, or all if limit is 0, as a table or as JSON Lines.
func printList[T any](p *printer, items iter.Seq2[T, error], limit uint, header []string, formatRow func(*T) []string) error {
	table := tabwriter.NewWriter(p.output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	var rowCount uint
	for item, err := range items {
		switch {
		case err != nil:
			return err
		case rowCount == limit && limit > 0:
			_ = table.Flush()
			p.printMessage("These are the first %d; --limit 0 lists all.", limit)
			return nil
		case p.isJSON:
			err = p.printJSON(item)
		case rowCount%tableBlockSize == 0:
			err = errors.Join(table.Flush(), writeRow(table, header), writeRow(table, formatRow(&item)))
		default:
			err = writeRow(table, formatRow(&item))
		}
		if rowCount++; err != nil {
			return err
		}
	}
	if rowCount == 0 && !p.isJSON {
		p.printMessage("The list is empty.")
	}
	return nil
}

func writeRow(table io.Writer, cells []string) error {
	escaped := make([]string, len(cells))
	for i, cell := range cells {
		escaped[i] = cmp.Or(display.EscapeLine(cell), "-")
	}
	_, err := io.WriteString(table, strings.Join(escaped, "\t")+"\n")
	return err
}

// loadEach yields the result of load for each source.
func loadEach[S, T any](sources []S, load func(S) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for _, source := range sources {
			if !yield(load(source)) {
				return
			}
		}
	}
}

// progress reports long work once a second: in place on a terminal, and as lines elsewhere.
type progress struct {
	messages   io.Writer
	isTerminal bool
	reportedAt time.Time
	// latest is the text of the last update, and printed that of the last report.
	latest, printed string
}

const eraseLine = "\r\x1b[K"

func (p *printer) startProgress() *progress {
	file, isFile := p.messages.(*os.File)
	return &progress{messages: p.messages, isTerminal: isFile && term.IsTerminal(int(file.Fd())), reportedAt: time.Now()}
}

func (p *progress) update(format string, arguments ...any) {
	if p.latest = fmt.Sprintf(format, arguments...); time.Since(p.reportedAt) < progressInterval {
		return
	}
	if p.reportedAt, p.printed = time.Now(), p.latest; p.isTerminal {
		fmt.Fprint(p.messages, eraseLine+p.latest)
	} else {
		fmt.Fprintln(p.messages, p.latest)
	}
}

// finish leaves no outdated report: it erases a terminal's, and elsewhere adds a line with the last update.
func (p *progress) finish() {
	switch {
	case p.printed == "":
	case p.isTerminal:
		fmt.Fprint(p.messages, eraseLine)
	case p.printed != p.latest:
		fmt.Fprintln(p.messages, p.latest)
	}
	p.printed = ""
}
