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

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peers"
)

// The ban file lists operator numbers after a version line. It lies beside the key file, because a
// ban protects the key shares and must outlive a lost data directory. If the key file's directory is
// read-only, it lies beside the anchor file.
const (
	banFileSuffix = ".banned"
	banFileHeader = "cuvane-bans-v1"
)

// loadBans reads the ban files beside keyFile and anchorFile. If a new ban cannot be stored, it calls fail.
func loadBans(keyFile, anchorFile string, fail func(error)) (*peers.Bans, error) {
	path, fallbackPath := keyFile+banFileSuffix, anchorFile+banFileSuffix
	stored, err := readBanFile(path)
	storedInFallback, fallbackError := readBanFile(fallbackPath)
	if err := errors.Join(err, fallbackError); err != nil {
		return nil, err
	}
	return peers.NewBans(stored|storedInFallback, func(operators cluster.OperatorSet) {
		content := []byte(banFileHeader + "\n")
		for operator := range operators.All() {
			content = fmt.Appendln(content, operator)
		}
		if err := WriteSideFile(keyFile, anchorFile, banFileSuffix, content); err != nil {
			fail(fmt.Errorf("store ban file: %w", err))
		}
	}), nil
}

// WriteSideFile durably writes content to keyFile+suffix or, if that fails, to anchorFile+suffix.
func WriteSideFile(keyFile, anchorFile, suffix string, content []byte) error {
	err := writeFileDurably(keyFile+suffix, content)
	if err == nil {
		return nil
	}
	if fallbackError := writeFileDurably(anchorFile+suffix, content); fallbackError != nil {
		return errors.Join(err, fallbackError)
	}
	return nil
}

// AddBans adds operators to the ban file of a stopped node.
func AddBans(keyFile, anchorFile string, operators cluster.OperatorSet) (saveErr error) {
	bans, err := loadBans(keyFile, anchorFile, func(err error) { saveErr = err })
	if err != nil {
		return err
	}
	bans.AddAll(operators)
	return saveErr
}

// readBanFile returns the empty set if the file does not exist.
func readBanFile(path string) (operators cluster.OperatorSet, _ error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	fields := strings.Fields(string(content))
	if len(fields) == 0 || fields[0] != banFileHeader {
		return 0, fmt.Errorf("ban file %s must start with %q", path, banFileHeader)
	}
	for _, field := range fields[1:] {
		number, err := strconv.ParseUint(field, 10, 8)
		if err != nil || !cluster.Operator(number).IsValid() {
			return 0, fmt.Errorf("ban file %s: %q is not an operator from 1 to %d", path, field, cluster.OperatorCount)
		}
		operators = operators.With(cluster.Operator(number))
	}
	return operators, nil
}

func writeFileDurably(path string, content []byte) error {
	if err := renameio.WriteFile(path, content, 0o600); err != nil {
		return err
	}
	return syncParentDirectory(path)
}

// syncParentDirectory keeps a power loss from undoing the creation or removal of path.
func syncParentDirectory(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
