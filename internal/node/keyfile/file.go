package keyfile

import (
	"bytes"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"filippo.io/age"
	"github.com/google/renameio/v2"

	"github.com/cuvane/cuvane/internal/lib/secretinput"
)

const (
	agePrefix = "age-encryption.org/"
)

// ErrWrongPassphrase matches the result of Load for a file that another passphrase may decrypt.
var ErrWrongPassphrase = errors.New("incorrect passphrase")

// scryptWorkFactor is age's default, about one second and 256 MiB. Tests lower it.
var scryptWorkFactor = 18

// Load reads a key file. The passphrase must be empty exactly if the file is not encrypted.
func Load(path, passphrase string) (*Keys, error) {
	data, err := secretinput.ReadFile(path)
	if err != nil {
		return nil, err
	}
	data, err = decrypt(data, passphrase)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	keys, err := parseKeys(data)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	return keys, nil
}

// Create writes a new key file with mode 0600, encrypted unless passphrase is empty. The file
// appears complete or not at all. If path exists, the error wraps fs.ErrExist.
func Create(path, passphrase string, keys *Keys) error {
	return writeKeys(path, passphrase, keys, func(file *renameio.PendingFile) error {
		if err := file.Sync(); err != nil {
			return err
		}
		// Unlike rename, link fails if the target exists.
		err := os.Link(file.Name(), path)
		if errors.Is(err, fs.ErrExist) {
			return fmt.Errorf("%s: %w; a key file is never overwritten", path, fs.ErrExist)
		}
		return err
	})
}

// Update atomically replaces a key file in order to record the progress of cluster creation. It
// refuses to change the operator's keys, or a file that holds the seeds of a created cluster.
func Update(path, passphrase string, keys *Keys) error {
	stored, err := Load(path, passphrase)
	if err != nil {
		return err
	}
	if stored.Operator != keys.Operator || !stored.Identity.Equal(keys.Identity) ||
		subtle.ConstantTimeCompare(stored.DecryptionKey[:], keys.DecryptionKey[:]) != 1 {
		return fmt.Errorf("key file %s holds other keys", path)
	}
	if len(stored.Seeds) > 0 {
		return fmt.Errorf("key file %s already holds the seeds of cluster %s", path, stored.ClusterID)
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	return writeKeys(target, passphrase, keys, (*renameio.PendingFile).CloseAtomicallyReplace)
}

// writeKeys writes keys to a temporary file beside path and calls publish to give it that name.
func writeKeys(path, passphrase string, keys *Keys, publish func(*renameio.PendingFile) error) error {
	data, err := encodeKeys(keys)
	if err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(directory.Name()), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	err = encrypt(file, data, passphrase)
	if err == nil {
		err = publish(file)
	}
	return errors.Join(err, file.Cleanup(), directory.Sync())
}

func encrypt(destination io.Writer, data []byte, passphrase string) error {
	if passphrase == "" {
		_, err := destination.Write(data)
		return err
	}
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return err
	}
	recipient.SetWorkFactor(scryptWorkFactor)
	writer, err := age.Encrypt(destination, recipient)
	if err != nil {
		return err
	}
	if _, err := writer.Write(data); err != nil {
		return err
	}
	return writer.Close()
}

func decrypt(data []byte, passphrase string) ([]byte, error) {
	switch isEncrypted := bytes.HasPrefix(data, []byte(agePrefix)); {
	case !isEncrypted && passphrase == "":
		return data, nil
	case !isEncrypted:
		return nil, errors.New("a passphrase is set, but the file is not encrypted")
	case passphrase == "":
		return nil, errors.New("the file is encrypted, but no passphrase file or command is set")
	}
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return nil, err
	}
	reader, err := age.Decrypt(bytes.NewReader(data), identity)
	if _, isMismatch := errors.AsType[*age.NoIdentityMatchError](err); isMismatch {
		return nil, fmt.Errorf("decrypt: %w", ErrWrongPassphrase)
	} else if err != nil {
		return nil, fmt.Errorf("decrypt: %w", err)
	}
	return io.ReadAll(reader)
}
