package audit

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

// listEvents returns the events of a valid export.
func (f *fixture) listEvents(export []byte) (events []*api.Event, summary *Summary) {
	summary = must(Verify(f.manifest, bytes.NewReader(export), func(event *api.Event, _ api.AuditHead) error {
		events = append(events, event)
		return nil
	}))
	return events, summary
}

// newRangeFixture adds payments between changes, all at different times.
func newRangeFixture(t *testing.T) (*fixture, []*api.Event) {
	f := newFixture(t)
	for i := range 6 {
		time.Sleep(3 * time.Millisecond)
		_, _ = f.wallet.Pay(t.Context(), fmt.Sprint("later-", i), newIntent(1), builder)
		if i == 3 {
			must(f.admin.FreezeWallet(t.Context(), business, walletID))
		}
	}
	f.export(t.Context())
	events, _ := f.listEvents(bytes.Join(f.lines, nil))
	return f, events
}

func TestRangeExportHasItsPaymentsAndAllChanges(t *testing.T) {
	t.Parallel()
	f, all := newRangeFixture(t)
	last := all[len(all)-1].Time
	bounds := []time.Time{{}, all[0].Time.Add(-time.Hour), all[3].Time, all[len(all)-6].Time, all[len(all)-5].Time.Add(time.Microsecond), last, last.Add(time.Hour)}
	for i, since := range bounds {
		for _, until := range append(slices.Clone(bounds[i+1:]), time.Time{}) {
			var output bytes.Buffer
			must(ExportRange(t.Context(), f.admin, business, Range{since, until}, &output, func(uint64, uint64) {}))
			expected := slices.DeleteFunc(slices.Clone(all), func(e *api.Event) bool {
				return e.Change == nil && (e.Time.Before(since) || !until.IsZero() && !e.Time.Before(until))
			})
			actual, summary := f.listEvents(output.Bytes())
			if !bytes.Equal(must(api.Encode(actual)), must(api.Encode(expected))) {
				t.Errorf("the export from %v until %v has %d events, expected %d", since, until, len(actual), len(expected))
			}
			if until.IsZero() || until.After(last) {
				until = last
			}
			if !summary.LastTime.Equal(until) {
				t.Errorf("the export from %v is complete until %v, expected %v", since, summary.LastTime, until)
			}
		}
	}
}

func TestDecodedEventsOfARangeHaveTheirSequences(t *testing.T) {
	t.Parallel()
	f, all := newRangeFixture(t)
	var export, decoded bytes.Buffer
	must(ExportRange(t.Context(), f.admin, business, Range{Since: all[len(all)-4].Time}, &export, func(uint64, uint64) {}))
	path, output := filepath.Join(t.TempDir(), "export"), bufio.NewWriter(&decoded)
	must(0, os.WriteFile(path, export.Bytes(), 0o600))
	must(WriteEvents(f.manifest, path, output, t.TempDir()))
	must(0, output.Flush())
	var expected []byte
	events, _ := f.listEvents(export.Bytes())
	for _, event := range events {
		expected = append(append(expected, must(api.Encode(event))...), '\n')
	}
	if !bytes.Equal(decoded.Bytes(), expected) {
		t.Errorf("the events are\n%s\nexpected\n%s", &decoded, expected)
	}
	if _, err := CompareWithArchive(t.Context(), f.manifest, path, t.TempDir(), false); err == nil || !strings.Contains(err.Error(), "only a range") {
		t.Errorf("a replay returned %v, expected an error about the range", err)
	}
}

// A dishonest exporter can have any true excerpt attested.
func TestRangeExportHidesNoEvent(t *testing.T) {
	t.Parallel()
	f, all := newRangeFixture(t)
	ctx, count := t.Context(), uint64(len(all))
	// The range has the payments later-1 to later-3, and the freeze after them has position count-2.
	selected := Range{Since: all[count-6].Time, Until: all[count-2].Time}
	// buildExport alternates between excerpts of changes and whole ones, which end at ends.
	buildExport := func(ends ...uint64) [][]byte {
		var output bytes.Buffer
		header, epoch, _ := fetchHeader(ctx, f.admin, business)
		header.Format, header.Range, header.Head.Hash, header.Attestations = exportFormatWithRange, &selected, api.Hash{}, nil
		changes, _, err := fetchStoredChanges(ctx, f.admin, business)
		e := &rangeExporter{client: f.admin, header: header, output: bufio.NewWriter(&output), changes: must(changes, err)}
		must(0, exportStart(ctx, f.admin, header, epoch, e.output))
		for i, end := range ends {
			if start := append([]uint64{0}, ends...)[i]; i%2 == 0 {
				must(0, e.exportChanges(ctx, start, end))
			} else {
				must(0, e.exportEvents(ctx, start, end, func(uint64, uint64) {}))
			}
		}
		must(0, e.output.Flush())
		return slices.Collect(bytes.Lines(output.Bytes()))
	}
	valid := buildExport(count-7, count-1, count)
	if summary := must(f.verify(valid)); summary.SignedCount != 3 || len(summary.Operators) < 3 {
		t.Fatalf("the summary is %+v, expected 3 signed payments and 3 operators", summary)
	}
	removeLines := func(lines [][]byte, prefixes ...string) [][]byte {
		return slices.DeleteFunc(slices.Clone(lines), func(data []byte) bool {
			return slices.ContainsFunc(prefixes, func(prefix string) bool { return bytes.HasPrefix(data, []byte(prefix)) })
		})
	}
	formatRecordPrefix := func(sequence uint64) string { return fmt.Sprintf(`{"sequence":%d,`, sequence) }
	otherRecovery := slices.Clone(valid)
	otherRecovery[0] = bytes.Replace(valid[0], []byte(`"range"`), fmt.Appendf(nil, `"recovery":"%s","range"`, api.Hash{1}), 1)
	for _, c := range []struct {
		expected string
		lines    [][]byte
	}{
		{"was changed", removeLines(valid, formatRecordPrefix(count-4))},
		{"was changed", removeLines(valid, formatRecordPrefix(count-2))},
		{"was changed", otherRecovery},
		{"the excerpt starts after", removeLines(buildExport(count-7, count-5, count-4, count), fmt.Sprintf(`{"excerpt":{"after":%d,`, count-5))},
		{"lacks the payments before", buildExport(count-5, count)},
		{"the export lacks the payments after", buildExport(count-7, count-5, count-4, count)},
		{"it lacks the payments after", buildExport(count-7, count-4, count)},
		{"only changes", buildExport(count)},
		{"attested", valid[:len(valid)-1]},
		{"last 1 lines", append(slices.Clone(valid), bytes.Replace(f.lines[len(f.lines)-1], []byte(formatRecordPrefix(count)), []byte(formatRecordPrefix(count+1)), 1))},
	} {
		if _, err := f.verify(c.lines); err == nil || !strings.Contains(err.Error(), c.expected) {
			t.Errorf("the error is %v, expected one with %q", err, c.expected)
		}
	}
}

func TestOperatorsAttestOnlyTheirOwnExcerpts(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	changes, count := must(f.admin.GetAuditChanges(t.Context(), business, 0)).Changes, f.header.Head.Count
	var hashes []api.Hash
	for _, change := range slices.Backward(changes) {
		hashes = append(hashes, change.ComputeHash())
	}
	attest := func(through, laterChange uint64, hashes []api.Hash) error {
		excerpt := api.AuditExcerpt{Through: through, HasOnlyChanges: true}
		ctx, cancel := t.Context(), func() {}
		if through > count { // The client waits for the replicas to catch up.
			ctx, cancel = context.WithTimeout(ctx, time.Second)
		}
		defer cancel()
		_, err := f.admin.AttestExcerpt(ctx, business, excerpt, laterChange, excerpt.ComputeHead(api.Hash{}, hashes))
		return err
	}
	must(0, attest(count, 0, hashes))
	for expected, err := range map[string]error{
		"is not that of this replica's events": attest(count, 0, hashes[:len(hashes)-1]),
		"expected 0 or at least":               attest(count, changes[1].Sequence, hashes[:len(hashes)-1]),
		"0 operators attested":                 attest(count+1, 0, hashes),
	} {
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one with %q", err, expected)
		}
	}
}
