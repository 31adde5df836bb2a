package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/crypto/mask"
	"github.com/cuvane/cuvane/internal/node/keyfile"
)

// The pause after a missing or wrong passphrase for a key file doubles from minPassphraseRetryDelay to maxPassphraseRetryDelay.
const minPassphraseRetryDelay, maxPassphraseRetryDelay = 10 * time.Second, 5 * time.Minute

// A passphraseRetry is the next attempt to load an unchanged file.
type passphraseRetry struct {
	at    time.Time
	delay time.Duration
}

var numberSuffix = regexp.MustCompile(`\.[0-9]+$`)

// Keyring holds key_file and the files beside it whose names differ only in a final number, such as operator.key.2.
type Keyring struct {
	Store *secrets.Store
	// Credentials are those of the stored chain, as of LoadKeyring.
	Credentials *secrets.Credentials
	// Problems holds an error for each file that LoadKeyring has skipped.
	Problems []error

	node      *Node
	clusterID cluster.ID
	// tried describes each file at the time of the last attempt to load it.
	tried   map[string]fs.FileInfo
	retries map[string]passphraseRetry
	// awaitsPassphrase says that retries has a file that still exists.
	awaitsPassphrase atomic.Bool
	// encryptionKeys holds the public key of each loaded file, by path.
	encryptionKeys map[string][32]byte
}

// LoadKeyring reads the manifest, its stored successors and the key files. Some manifest must list one of those.
func (n *Node) LoadKeyring() (*Keyring, error) {
	info, _ := os.Stat(n.KeyFile) // Loading it reports the error.
	first, keys, err := n.loadManifestAndKeyFile()
	if err != nil {
		return nil, err
	}
	manifests, err := n.LoadManifestChain(first)
	if err != nil {
		return nil, err
	}
	k := &Keyring{
		Store: secrets.NewStore(keys.Operator), node: n, clusterID: manifests.GetClusterID(),
		tried: map[string]fs.FileInfo{n.KeyFile: info}, retries: map[string]passphraseRetry{}, encryptionKeys: map[string][32]byte{},
	}
	if err = k.addKeys(n.KeyFile, keys); err == nil {
		_, k.Problems = k.LoadNewFiles()
		if k.Credentials = k.Store.SelectCredentials(manifests); k.Credentials == nil {
			err = fmt.Errorf("%w; the key file of a later key epoch than %d needs that epoch's %s beside it",
				keys.CheckManifest(manifests.GetNewest()), manifests.GetNewest().Epoch, ChainFileName)
		}
	}
	if err != nil {
		return nil, n.describeMismatch(err)
	}
	return k, nil
}

func (k *Keyring) addKeys(path string, keys *keyfile.Keys) (err error) {
	if keys.Operator != k.Store.GetOperator() {
		return fmt.Errorf("the keys are those of operator %d: expected operator %d", keys.Operator, k.Store.GetOperator())
	}
	if keys.ClusterID != (cluster.ID{}) && keys.ClusterID != k.clusterID {
		return fmt.Errorf("the keys belong to cluster %s, but the manifest's ID is %s", keys.ClusterID, k.clusterID)
	}
	file := secrets.KeyFile{Identity: keys.Identity, DecryptionKey: keys.DecryptionKey}
	if len(keys.Seeds) > 0 {
		if file.Seeds, err = mask.NewSeeds(keys.Operator, keys.Seeds); err != nil {
			return err
		}
	}
	k.encryptionKeys[path] = keys.DerivePublicKeys("").EncryptionKey
	// A copy from before `operator init` has the same keys and no seeds.
	if file.Seeds != nil || k.Store.FindByEncryptionKey(k.encryptionKeys[path]) == nil {
		k.Store.AddKeyFile(file)
	}
	return nil
}

// LoadNewFiles loads the files that have appeared or changed since the last call, and retries those whose passphrase was
// missing or wrong. Calls must not overlap.
func (k *Keyring) LoadNewFiles() (loadedPaths []string, problems []error) {
	directory, name := filepath.Split(k.node.KeyFile)
	awaitsPassphrase := false
	entries, _ := os.ReadDir(directory) // A node in its first key epoch needs no permission for that.
	for _, entry := range entries {
		if entry.Name() == name || numberSuffix.ReplaceAllString(entry.Name(), "") != numberSuffix.ReplaceAllString(name, "") {
			continue
		}
		path := filepath.Join(directory, entry.Name())
		info, err := os.Stat(path)
		if err != nil {
			continue
		}
		if retry, hasRetry := k.retries[path]; !isUnchanged(k.tried[path], info) || hasRetry && !time.Now().Before(retry.at) {
			if err := k.loadFile(path, info); err != nil {
				problems = append(problems, fmt.Errorf("load %s: %w", path, err))
			} else {
				loadedPaths = append(loadedPaths, path)
			}
		}
		awaitsPassphrase = awaitsPassphrase || k.retries[path].delay > 0
	}
	k.awaitsPassphrase.Store(awaitsPassphrase)
	return loadedPaths, problems
}

// AwaitsPassphrase reports whether the passphrase was missing or wrong for some file. It may run beside LoadNewFiles.
func (k *Keyring) AwaitsPassphrase() bool { return k.awaitsPassphrase.Load() }

func isUnchanged(previous, current fs.FileInfo) bool {
	return previous != nil && os.SameFile(previous, current) && previous.ModTime().Equal(current.ModTime()) &&
		previous.Size() == current.Size() && previous.Mode() == current.Mode()
}

// loadFile schedules a retry only if another passphrase could help, because a decryption takes a second and 256 MiB.
func (k *Keyring) loadFile(path string, info fs.FileInfo) error {
	k.tried[path] = info
	delete(k.encryptionKeys, path)
	passphrase, err := k.node.ReadPassphrase()
	if err != nil {
		k.scheduleRetry(path)
		return err
	}
	keys, err := keyfile.Load(path, passphrase)
	if errors.Is(err, keyfile.ErrWrongPassphrase) {
		k.scheduleRetry(path)
		return err
	}
	delete(k.retries, path)
	if err != nil {
		return err
	}
	return k.addKeys(path, keys)
}

func (k *Keyring) scheduleRetry(path string) {
	delay := min(max(2*k.retries[path].delay, minPassphraseRetryDelay), maxPassphraseRetryDelay)
	k.retries[path] = passphraseRetry{time.Now().Add(delay), delay}
}

// IsLoadedFile reports whether info describes key_file or one of the files beside it that a node loads.
func (k *Keyring) IsLoadedFile(info fs.FileInfo) bool {
	for _, tried := range k.tried {
		if os.SameFile(tried, info) {
			return true
		}
	}
	return false
}
