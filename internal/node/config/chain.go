package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json"
	"github.com/google/renameio/v2"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// ChainFileName is the name of the file with a cluster.EncodedChain. A cluster in its first key epoch has none.
const ChainFileName = "chain.json"

// listPathsBesideKeyFile returns the path beside the key file, and the one for a node that cannot write there.
func (n *Node) listPathsBesideKeyFile(name string) []string {
	return []string{filepath.Join(filepath.Dir(n.KeyFile), name), n.AnchorFile + "." + name}
}

// LoadManifestChain returns first with the successors that the node has stored.
func (n *Node) LoadManifestChain(first *cluster.Manifest) (*cluster.ManifestChain, error) {
	chain, err := cluster.NewManifestChain(first)
	if err != nil {
		return nil, err
	}
	for _, path := range n.listPathsBesideKeyFile(ChainFileName) {
		if chain, err = MergeChainFile(path, chain); err != nil {
			return nil, err
		}
	}
	return chain, nil
}

// MergeChainFile returns the longer of chain and the one at path, which need not exist.
func MergeChainFile(path string, chain *cluster.ManifestChain) (*cluster.ManifestChain, error) {
	data, err := ReadTextFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return chain, nil
	} else if err != nil {
		return nil, err
	}
	var encoded cluster.EncodedChain
	var stored *cluster.ManifestChain
	if err = json.Unmarshal(data, &encoded, json.RejectUnknownMembers(true)); err == nil {
		stored, err = encoded.Verify(chain.GetClusterID())
	}
	if err == nil {
		stored, err = chain.Merge(stored)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return stored, nil
}

// SaveManifestChain durably stores chain for LoadManifestChain.
func (n *Node) SaveManifestChain(chain *cluster.ManifestChain) error {
	return n.writeBesideKeyFile(ChainFileName, func(path string) error { return WriteChainFile(path, chain) })
}

// writeBesideKeyFile calls write with each of listPathsBesideKeyFile, until it succeeds.
func (n *Node) writeBesideKeyFile(name string, write func(path string) error) (err error) {
	for _, path := range n.listPathsBesideKeyFile(name) {
		writeErr := write(path)
		if writeErr == nil {
			return nil
		}
		err = errors.Join(err, writeErr)
	}
	return err
}

// WriteChainFile durably writes chain to path. It keeps a longer chain there, and fails for one that conflicts.
func WriteChainFile(path string, chain *cluster.ManifestChain) error {
	chain, err := MergeChainFile(path, chain)
	if err != nil {
		return err
	}
	data, err := json.Marshal(chain.Encode())
	if err != nil {
		return err
	}
	return WriteFileDurably(path, append(data, '\n'), 0o644)
}

// WriteFileDurably replaces path atomically, and returns once a power loss cannot undo that.
func WriteFileDurably(path string, content []byte, mode fs.FileMode) error {
	if err := renameio.WriteFile(path, content, mode); err != nil {
		return err
	}
	return SyncParentDirectory(path)
}

// SyncParentDirectory keeps a power loss from undoing the creation or removal of path.
func SyncParentDirectory(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
