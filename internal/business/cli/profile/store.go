package profile

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"github.com/cuvane/cuvane/api"
)

const formatVersion = 1

// ErrNotFound matches the error for a profile that does not exist.
var ErrNotFound = errors.New("does not exist")

// Store is a directory that holds profiles/NAME.json, keys/NAME.pem and the name of the default
// profile. Each is its own file, so concurrent commands need no lock.
type Store struct{ directory string }

type profileFile struct {
	Version int `json:"version"`
	Profile
}

// OpenStore returns the store in $CUVANE_CONFIG_DIR, or else in the user's configuration directory.
func OpenStore() (*Store, error) {
	if directory := os.Getenv("CUVANE_CONFIG_DIR"); directory != "" {
		return &Store{directory}, nil
	}
	parent, err := os.UserConfigDir()
	return &Store{filepath.Join(parent, "cuvane")}, err
}

func (s *Store) locateProfile(name string) (string, error) {
	return filepath.Join(s.directory, "profiles", name+".json"), api.CheckID("profile", name)
}

// Load returns the named profile, or the default one if name is empty.
func (s *Store) Load(name string) (*Profile, error) {
	if name == "" {
		if name = s.GetDefault(); name == "" {
			return nil, errors.New("no profile is selected: run `cuvane profile set NAME --dev DIR/dev.json`, or pass --profile")
		}
	}
	path, err := s.locateProfile(name)
	if err != nil {
		return nil, err
	}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("profile %q %w", name, ErrNotFound)
	} else if err != nil {
		return nil, err
	}
	var file profileFile
	if err := json.Unmarshal(data, &file, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if file.Version != formatVersion {
		return nil, fmt.Errorf("%s: version is %d, expected %d", path, file.Version, formatVersion)
	}
	return &file.Profile, nil
}

// Save creates or replaces a profile.
func (s *Store) Save(name string, profile *Profile) error {
	path, err := s.locateProfile(name)
	if err = errors.Join(err, profile.Validate()); err != nil {
		return err
	}
	data, err := json.Marshal(profileFile{formatVersion, *profile}, jsontext.WithIndent("  "))
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(path, append(data, '\n'), 0o600)
}

// AdvanceManifestHash stores hash in the named profile and in loaded, an earlier result of Load. It keeps a
// cluster ID or hash that another command has stored since.
func (s *Store) AdvanceManifestHash(name string, loaded *Profile, hash api.Hash) error {
	if hash == cmp.Or(loaded.ManifestHash, loaded.ClusterID) {
		return nil
	}
	return s.updateProfile(name, func(current *Profile) bool {
		if current.ClusterID != loaded.ClusterID || current.ManifestHash != loaded.ManifestHash {
			return false
		}
		current.ManifestHash, loaded.ManifestHash = hash, hash
		return true
	})
}

// AdvanceRecoveryTimes stores those of times in the named profile that are later than its own. loaded is an earlier result of Load.
func (s *Store) AdvanceRecoveryTimes(name string, loaded *Profile, times map[int]uint64) error {
	return s.updateProfile(name, func(current *Profile) bool {
		for shard, storedTime := range current.RecoveryTimes {
			times[shard] = max(times[shard], storedTime)
		}
		current.RecoveryTimes = times
		return current.ClusterID == loaded.ClusterID
	})
}

// updateProfile saves the named profile if update returns true. It excludes the updates of other processes.
func (s *Store) updateProfile(name string, update func(*Profile) bool) error {
	lock := flock.New(s.directory, flock.SetFlag(os.O_RDONLY))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	current, err := s.Load(name)
	if err != nil || !update(current) {
		return err
	}
	return s.Save(name, current)
}

// Remove deletes a profile, and none of its keys.
func (s *Store) Remove(name string) error {
	path, err := s.locateProfile(name)
	if err != nil {
		return err
	}
	if err := os.Remove(path); err != nil || s.GetDefault() != name {
		return err
	}
	return os.Remove(s.locateDefault())
}

func (s *Store) locateDefault() string { return filepath.Join(s.directory, "default-profile") }

// GetDefault returns the name of the default profile, or "" if there is none.
func (s *Store) GetDefault() string {
	data, _ := os.ReadFile(s.locateDefault())
	return strings.TrimSpace(string(data))
}

// SetDefault selects the profile that commands use unless they name another.
func (s *Store) SetDefault(name string) error {
	if _, err := s.Load(name); err != nil {
		return err
	}
	return renameio.WriteFile(s.locateDefault(), []byte(name+"\n"), 0o600)
}

// ListProfiles returns the names of the profiles in order.
func (s *Store) ListProfiles() []string { return s.listNames("profiles", ".json") }

func (s *Store) listNames(subdirectory, extension string) (names []string) {
	entries, _ := os.ReadDir(filepath.Join(s.directory, subdirectory)) // A missing directory is empty.
	for _, entry := range entries {
		if name, isMatch := strings.CutSuffix(entry.Name(), extension); isMatch {
			names = append(names, name)
		}
	}
	return names
}
