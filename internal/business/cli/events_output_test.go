package cli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestRepeatedEventStartsANewLine(t *testing.T) {
	for content, expected := range map[string]string{"": "", "{}\n": "{}\n", "{}\n{\"seq": "{}\n{\"seq\n"} {
		path := filepath.Join(t.TempDir(), "events.jsonl")
		writeErr := os.WriteFile(path, []byte(content), 0o600)
		file, openErr := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		if err := errors.Join(writeErr, openErr); err != nil {
			t.Fatal(err)
		}
		options := eventOptions{cursorFile: "cursor"}
		err := errors.Join(options.inspectOutput(file), file.Close())
		if actual, readErr := os.ReadFile(path); err != nil || readErr != nil || string(actual) != expected {
			t.Errorf("%q becomes %q with errors %v and %v, expected %q", content, actual, err, readErr, expected)
		}
	}
}
