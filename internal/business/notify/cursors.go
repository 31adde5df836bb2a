package notify

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/cuvane/cuvane/api"
)

const stateFormatVersion = 1

// state is the content of a state file.
type state struct {
	Version   int                        `json:"version"`
	ClusterID api.Hash                   `json:"cluster_id"`
	Cursors   map[string]api.EventCursor `json:"cursors"`
	// Shortfalls is keyed by endpoint, and then by wallet.
	Shortfalls map[string]map[string]shortfall `json:"low_balances,omitempty"`
}

// A cursorStore holds, for each endpoint, a cursor up to which all messages are delivered. The cluster keeps every
// event, so only the messages of low balances are stored. It is safe for concurrent use.
type cursorStore struct {
	path     string
	fileLock *flock.Flock

	// saveMutex guards saved, and orders the writes of the file.
	saveMutex sync.Mutex
	saved     []byte

	mutex sync.Mutex
	state state
}

// openCursorStore locks and reads the state file at path, which may not exist yet. The caller unlocks fileLock.
func openCursorStore(path string, clusterID api.Hash) (*cursorStore, error) {
	s := &cursorStore{path: path, fileLock: flock.New(path + ".lock")}
	if isLocked, err := s.fileLock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, errors.New("another process is using it")
	}
	if err := s.load(clusterID); err != nil {
		return nil, errors.Join(err, s.fileLock.Unlock())
	}
	return s, nil
}

func (s *cursorStore) load(clusterID api.Hash) error {
	s.state.Cursors, s.state.Shortfalls = map[string]api.EventCursor{}, map[string]map[string]shortfall{}
	data, err := os.ReadFile(s.path)
	if errors.Is(err, fs.ErrNotExist) {
		s.state.Version, s.state.ClusterID = stateFormatVersion, clusterID
		return nil
	}
	if err == nil {
		err = json.Unmarshal(data, &s.state)
	}
	if err == nil && (s.state.Version != stateFormatVersion || s.state.ClusterID != clusterID || s.state.Cursors == nil) {
		return fmt.Errorf("it has version %d and cluster %s, expected the cursors of version %d and cluster %s",
			s.state.Version, s.state.ClusterID, stateFormatVersion, clusterID)
	}
	return err
}

func (s *cursorStore) getCursor(endpointID string) (cursor api.EventCursor, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cursor, found = s.state.Cursors[endpointID]
	return cursor, found
}

func (s *cursorStore) setCursor(endpointID string, cursor api.EventCursor) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.state.Cursors[endpointID] = cursor
}

// getShortfalls returns a copy.
func (s *cursorStore) getShortfalls(endpointID string) map[string]shortfall {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maps.Collect(maps.All(s.state.Shortfalls[endpointID]))
}

// setShortfalls stores a copy, and reports whether that differs from the previous one.
func (s *cursorStore) setShortfalls(endpointID string, shortfalls map[string]shortfall) (hasChanged bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if maps.Equal(s.state.Shortfalls[endpointID], shortfalls) {
		return false
	}
	s.state.Shortfalls[endpointID] = maps.Clone(shortfalls)
	return true
}

// save replaces the file atomically, if the state has changed.
func (s *cursorStore) save() error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	s.mutex.Lock()
	data, err := json.Marshal(&s.state, json.Deterministic(true))
	s.mutex.Unlock()
	if err != nil || slices.Equal(data, s.saved) {
		return err
	}
	if err := renameio.WriteFile(s.path, data, 0o600); err != nil {
		return err
	}
	s.saved = data
	return nil
}

// A progressTracker turns deliveries that end in any order into one endpoint's cursor. It is safe for concurrent use.
type progressTracker struct {
	setCursor func(api.EventCursor)

	mutex sync.Mutex
	// latest is the cursor up to which all deliveries have started.
	latest api.EventCursor
	// undelivered holds the value of latest at the start of each running delivery, oldest first.
	undelivered []*api.EventCursor
}

func (t *progressTracker) advanceCursor(cursor api.EventCursor) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.latest = cursor
	t.publishCursor()
}

// startDelivery holds the cursor back until confirmDelivery is called.
func (t *progressTracker) startDelivery() (confirmDelivery func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	start := new(t.latest)
	t.undelivered = append(t.undelivered, start)
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.undelivered = slices.DeleteFunc(t.undelivered, func(other *api.EventCursor) bool { return other == start })
		t.publishCursor()
	}
}

func (t *progressTracker) publishCursor() {
	if len(t.undelivered) > 0 {
		t.setCursor(*t.undelivered[0])
	} else {
		t.setCursor(t.latest)
	}
}
