package audit

import (
	"bufio"
	"errors"
	"io"
	"os"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// recoveryMarks holds what later events change about earlier ones. Its indexes count the business's events from 1.
type recoveryMarks struct {
	sequenceOffset, lastIndex uint64
	// gapEnds leads from the first index of each gap in the export of a range to that of the next event.
	gapEnds map[uint64]uint64
	// lastDoubtfulIndex is that of the last event that may predate a loss of data.
	lastDoubtfulIndex uint64
	// listIndexes holds, for each request ID, the index of the last reconciliation that lists it.
	listIndexes map[requestName]uint64
}

func (m *recoveryMarks) addEvent(event *api.Event, index uint64) {
	if index != m.lastIndex+1 {
		if m.gapEnds == nil {
			m.gapEnds = make(map[uint64]uint64)
		}
		m.gapEnds[m.lastIndex+1] = index
	}
	switch m.lastIndex, m.sequenceOffset = index, event.Sequence-index; {
	case event.Change == nil:
	case !event.Change.LostSince.IsZero():
		m.lastDoubtfulIndex = index
	case event.Change.Reconciliation != nil:
		for _, line := range event.Change.Reconciliation.Payments {
			m.listIndexes[requestName{line.Wallet, line.RequestID}] = index
		}
	}
}

// findIncompleteList returns the index of a list that names the request ID of event, a verdict from after the last recovery, or
// zero. Such a list shows that the earlier ones were incomplete.
func (m *recoveryMarks) findIncompleteList(event *api.Event, index uint64) uint64 {
	if p := event.Payment; p != nil && index > m.lastDoubtfulIndex && p.Status.IsFinal() && !p.HasUnknownOutcome() {
		return m.listIndexes[requestName{p.Wallet, p.RequestID}]
	}
	return 0
}

// WriteEvents is VerifyFile, and then writes each event as one line of JSON, with the sequence numbers and marks that the API gives it
// after the export's last recovery. It keeps the events in a temporary file in temporaryDirectory until those are known.
func WriteEvents(manifest *cluster.Manifest, path string, output *bufio.Writer, temporaryDirectory string) (_ *Summary, err error) {
	spool, err := os.CreateTemp(temporaryDirectory, ".events-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, spool.Close()) }()
	if err := os.Remove(spool.Name()); err != nil { // An interruption then leaves no file.
		return nil, err
	}
	buffer, marks := bufio.NewWriter(spool), recoveryMarks{listIndexes: make(map[requestName]uint64)}
	summary, err := VerifyFile(manifest, path, func(event *api.Event, head api.AuditHead) error {
		marks.addEvent(event, head.Count)
		return writeLine(buffer, event)
	})
	if err := errors.Join(err, buffer.Flush()); err != nil {
		return nil, err
	}
	return summary, marks.copyEvents(spool, output)
}

func (m *recoveryMarks) copyEvents(spool io.ReadSeeker, output *bufio.Writer) error {
	lastDoubtfulIndex := m.lastDoubtfulIndex
	if len(m.listIndexes) > 0 {
		err := m.readIndexedEvents(spool, func(event *api.Event, index uint64) error {
			lastDoubtfulIndex = max(lastDoubtfulIndex, m.findIncompleteList(event, index))
			return nil
		})
		if err != nil {
			return err
		}
	}
	return m.readIndexedEvents(spool, func(event *api.Event, index uint64) error {
		event.Sequence = m.sequenceOffset + index
		if event.Payment != nil && event.Payment.Status == api.StatusRefused && index <= lastDoubtfulIndex {
			state.MarkBeforeRecovery(event.Payment)
		}
		return writeLine(output, event)
	})
}

// readIndexedEvents is readEvents with the indexes that addEvent has received.
func (m *recoveryMarks) readIndexedEvents(spool io.ReadSeeker, visit func(event *api.Event, index uint64) error) error {
	var index uint64
	return readEvents(spool, func(event *api.Event, _ uint64) error {
		index = max(index+1, m.gapEnds[index+1])
		return visit(event, index)
	})
}

func readEvents(spool io.ReadSeeker, visit func(event *api.Event, index uint64) error) error {
	_, err := spool.Seek(0, io.SeekStart)
	decoder := jsontext.NewDecoder(spool)
	for index := uint64(1); err == nil; index++ {
		var event api.Event
		if err = json.UnmarshalDecode(decoder, &event); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = visit(&event, index)
		}
	}
	return err
}
