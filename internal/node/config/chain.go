package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/go-json-experiment/json"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// LoadManifestChain returns first with the successors in chain.json, which lies beside the key file. A cluster
// in its first key epoch has no such file.
func (n *Node) LoadManifestChain(first *cluster.Manifest) (chain *cluster.ManifestChain, err error) {
	path := filepath.Join(filepath.Dir(n.KeyFile), "chain.json")
	data, err := ReadTextFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return cluster.NewManifestChain(first)
	} else if err != nil {
		return nil, err
	}
	var encoded cluster.EncodedChain
	if err = json.Unmarshal(data, &encoded, json.RejectUnknownMembers(true)); err == nil {
		chain, err = encoded.Verify(first.ComputeClusterID())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return chain, nil
}
