package settlement

import (
	"bufio"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// A ResultCache keeps what was read from finalized blocks in an append-only file, so that an interrupted run resumes.
// A line that a crash has torn is ignored, and read from the chain again. It is safe for concurrent use, also by several processes.
type ResultCache struct {
	file *os.File
	// values holds the results of earlier runs.
	values map[string]jsontext.Value
}

type cacheLine[T any] struct {
	Key   string `json:"key"`
	Value T      `json:"value"`
}

// OpenResultCache creates the file at path unless it exists.
func OpenResultCache(path string) (*ResultCache, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	cache := &ResultCache{file, make(map[string]jsontext.Value)}
	for reader := bufio.NewReader(file); ; {
		text, err := reader.ReadBytes('\n')
		var line cacheLine[jsontext.Value]
		if json.Unmarshal(text, &line) == nil {
			cache.values[line.Key] = line.Value
		}
		if errors.Is(err, io.EOF) {
			return cache, nil
		} else if err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
}

// Close keeps the file.
func (c *ResultCache) Close() error { return c.file.Close() }

// Discard empties the file, whose results may come from a faulty server.
func (c *ResultCache) Discard() error { return c.file.Truncate(0) }

// loadResult returns the value of key, which it fetches and stores unless an earlier run has.
func loadResult[T any](c *ResultCache, key string, fetch func() (T, error)) (T, error) {
	var cached T
	if json.Unmarshal(c.values[key], &cached) == nil {
		return cached, nil
	}
	value, err := fetch()
	if err != nil {
		return value, err
	}
	line, err := json.Marshal(cacheLine[T]{key, value})
	if err == nil {
		_, err = c.file.Write(append([]byte{'\n'}, line...)) // The line feed comes first, to end a torn line.
	}
	return value, err
}
