package node

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/node/config"
)

// The ban file lists operator numbers after a version line, each with "@" and its key epoch unless that is 0. It lies beside the key file, because a
// ban protects the key shares and must outlive a lost data directory. If the key file's directory is
// read-only, it lies beside the anchor file.
const (
	banFileSuffix = ".banned"
	banFileHeader = "cuvane-bans-v1"
)

// loadBans reads the ban files beside keyFile and anchorFile. If a new ban cannot be stored, it calls fail.
func loadBans(keyFile, anchorFile string, fail func(error)) (*peers.Bans, error) {
	var stored []peers.Ban
	for _, file := range ListSideFilePrefixes(keyFile, anchorFile) {
		bans, err := readBanFile(file + banFileSuffix)
		if err != nil {
			return nil, err
		}
		stored = append(stored, bans...)
	}
	return peers.NewBans(stored, func(bans []peers.Ban) {
		content := []byte(banFileHeader + "\n")
		for _, ban := range bans {
			content = fmt.Appendln(content, strings.TrimSuffix(fmt.Sprintf("%d@%d", ban.Operator, ban.Epoch), "@0"))
		}
		if err := WriteSideFile(keyFile, anchorFile, banFileSuffix, content); err != nil {
			fail(fmt.Errorf("store ban file: %w", err))
		}
	}), nil
}

// ListSideFilePrefixes returns each path to which WriteSideFile may have appended a suffix.
func ListSideFilePrefixes(keyFile, anchorFile string) []string {
	return append(config.ListKeyFileAliases(keyFile), anchorFile)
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

// AddBans adds operators of the newest of manifests to the ban file of a stopped node.
func AddBans(keyFile, anchorFile string, manifests *cluster.ManifestChain, operators cluster.OperatorSet) (saveErr error) {
	bans, err := loadBans(keyFile, anchorFile, func(err error) { saveErr = err })
	if err != nil {
		return err
	}
	bans.SetManifests(manifests)
	bans.AddAll(operators, manifests.GetNewest().Epoch)
	return saveErr
}

// readBanFile returns no ban if the file does not exist.
func readBanFile(path string) (bans []peers.Ban, _ error) {
	content, err := config.ReadTextFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	fields := strings.Fields(string(content))
	if len(fields) == 0 || fields[0] != banFileHeader {
		return nil, fmt.Errorf("ban file %s must start with %q", path, banFileHeader)
	}
	for _, field := range fields[1:] {
		numberText, epochText, hasEpoch := strings.Cut(field, "@")
		number, err := strconv.ParseUint(numberText, 10, 8)
		if err != nil || !cluster.Operator(number).IsValid() {
			return nil, fmt.Errorf("ban file %s: %q is not an operator from 1 to %d", path, field, cluster.OperatorCount)
		}
		epoch, err := strconv.ParseUint(epochText, 10, 32)
		if hasEpoch && err != nil {
			return nil, fmt.Errorf("ban file %s: %q has no key epoch after its @", path, field)
		}
		bans = append(bans, peers.Ban{Operator: cluster.Operator(number), Epoch: api.KeyEpoch(epoch)})
	}
	return bans, nil
}

func writeFileDurably(path string, content []byte) error {
	return config.WriteFileDurably(path, content, 0o600)
}
