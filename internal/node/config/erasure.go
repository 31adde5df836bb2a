package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// listFiles returns the loaded files that have the operator's key in manifest.
func (k *Keyring) listFiles(manifest *cluster.Manifest) []string {
	key := manifest.Operators[k.Store.GetOperator()-1].EncryptionKey
	return slices.DeleteFunc(slices.Sorted(maps.Keys(k.encryptionKeys)), func(path string) bool { return k.encryptionKeys[path] != key })
}

// ListObsoleteFiles returns those whose keys only earlier manifests have. A file that no manifest has may be the next epoch's.
func (k *Keyring) ListObsoleteFiles() (paths []string) {
	current := k.listFiles(k.Credentials.Manifest)
	for manifest := range k.Credentials.Manifests.All() {
		for _, path := range k.listFiles(manifest) {
			//guard:require K8 TestErasureRemovesOnlyKeysOfEarlierManifests only=current
			if !slices.Contains(current, path) && !slices.Contains(paths, path) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

// RemoveObsoleteFiles removes the results of ListObsoleteFiles, with the targets of symbolic links. The current file takes the
// name of an obsolete key_file. After any interruption the node can start, and a new Keyring lists the remaining keys.
func (k *Keyring) RemoveObsoleteFiles() error {
	if slices.Contains(k.ListObsoleteFiles(), k.node.KeyFile) {
		if err := k.replaceKeyFile(); err != nil {
			return err
		}
	}
	// names holds each target before its link, without which no later call would find it.
	var names []string
	for _, path := range k.ListObsoleteFiles() {
		//guard:require K8 TestErasureRemovesOnlyKeysOfEarlierManifests only=isUnchanged
		if info, err := os.Stat(path); err == nil && isUnchanged(k.tried[path], info) {
			target, err := filepath.EvalSymlinks(path)
			if err != nil {
				return err
			}
			names = append(names, target, path)
		}
	}
	for _, name := range names {
		if err := cmp.Or(os.Remove(name), SyncParentDirectory(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// RemoveTemporaryFiles removes what an interrupted write of a key file has left beside key_file, or beside the target of that link.
func (k *Keyring) RemoveTemporaryFiles() error {
	target, err := filepath.EvalSymlinks(k.node.KeyFile)
	if err != nil {
		return err
	}
	for _, path := range []string{k.node.KeyFile, target} {
		// keyfile.Create and keyfile.Update name such a file with a dot, the final name and a random number.
		pattern := regexp.MustCompile(`^\.` + regexp.QuoteMeta(numberSuffix.ReplaceAllString(filepath.Base(path), "")) + `\.?[0-9]{10,}$`)
		entries, _ := os.ReadDir(filepath.Dir(path)) // LoadNewFiles needs no permission for that either.
		for _, entry := range entries {
			if name := filepath.Join(filepath.Dir(path), entry.Name()); pattern.MatchString(entry.Name()) {
				err = cmp.Or(err, os.Remove(name), SyncParentDirectory(name))
			}
		}
	}
	return err
}

// replaceKeyFile gives the current file the name of key_file, unless either has changed since it was loaded.
// If key_file is a symbolic link, its target first gets a numbered link.
func (k *Keyring) replaceKeyFile() error {
	current, keyFile := k.listFiles(k.Credentials.Manifest)[0], k.node.KeyFile
	for _, path := range []string{current, keyFile} {
		//guard:reject K8 TestErasureKeepsAKeyFileThatHasChanged only=isUnchanged
		if info, err := os.Stat(path); err != nil || !isUnchanged(k.tried[path], info) {
			return cmp.Or(err, fmt.Errorf("%s has changed since it was loaded", path))
		}
	}
	if target, err := os.Readlink(keyFile); err == nil {
		link := fmt.Sprintf("%s.%d", numberSuffix.ReplaceAllString(keyFile, ""), time.Now().UnixMilli())
		if err := cmp.Or(os.Symlink(target, link), SyncParentDirectory(link)); err != nil {
			return err
		}
		k.tried[link], k.encryptionKeys[link] = k.tried[keyFile], k.encryptionKeys[keyFile]
	}
	return cmp.Or(os.Rename(current, keyFile), SyncParentDirectory(keyFile))
}
