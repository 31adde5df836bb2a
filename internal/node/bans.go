package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/google/renameio/v2"

	"github.com/cuvane/cuvane/internal/cluster"
	"github.com/cuvane/cuvane/internal/peers"
)

// The ban file lists operator numbers after a version line. It lies beside the key file, because a
// ban protects the key shares and must outlive a lost data directory.
const (
	banFileSuffix = ".banned"
	banFileHeader = "cuvane-bans-v1"
)

// loadBans reads the ban file of keyFile. If a new ban cannot be stored, it calls fail.
func loadBans(keyFile string, fail func(error)) (*peers.Bans, error) {
	path := keyFile + banFileSuffix
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		content = []byte(banFileHeader)
	} else if err != nil {
		return nil, err
	}
	fields := strings.Fields(string(content))
	if len(fields) == 0 || fields[0] != banFileHeader {
		return nil, fmt.Errorf("ban file %s must start with %q", path, banFileHeader)
	}
	var stored cluster.OperatorSet
	for _, field := range fields[1:] {
		number, err := strconv.ParseUint(field, 10, 8)
		if err != nil || !cluster.Operator(number).IsValid() {
			return nil, fmt.Errorf("ban file %s: %q is not an operator from 1 to %d", path, field, cluster.OperatorCount)
		}
		stored = stored.With(cluster.Operator(number))
	}
	return peers.NewBans(stored, func(operators cluster.OperatorSet) {
		content := []byte(banFileHeader + "\n")
		for operator := range operators.All() {
			content = fmt.Appendln(content, operator)
		}
		if err := writeFileDurably(path, content); err != nil {
			fail(fmt.Errorf("store ban file: %w", err))
		}
	}), nil
}

// writeFileDurably also syncs the directory, without which a power loss can undo the rename.
func writeFileDurably(path string, content []byte) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(renameio.WriteFile(path, content, 0o600), directory.Sync(), directory.Close())
}
