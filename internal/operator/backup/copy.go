package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// A treeCopier durably copies files into target. A file that has the same path, size and modification time in previous becomes
// a hard link to that.
type treeCopier struct {
	target string
	// previous may be empty.
	previous               string
	copiedSize, sharedSize int64
	// copiedNames and sharedFiles hold base names.
	copiedNames []string
	sharedFiles []sharedFile
}

type sharedFile struct {
	name string
	size int64
}

// copyDirectory copies source to the relative path name. It omits hidden entries, which hold unfinished files.
func (c *treeCopier) copyDirectory(ctx context.Context, source, name string) error {
	entries, err := os.ReadDir(source)
	err = cmp.Or(err, storefs.CreateDirectory(vfs.Default, filepath.Join(c.target, name)))
	for _, entry := range entries {
		childSource, childName := filepath.Join(source, entry.Name()), filepath.Join(name, entry.Name())
		switch {
		case err != nil || ctx.Err() != nil:
			return cmp.Or(err, ctx.Err())
		case strings.HasPrefix(entry.Name(), "."):
		case entry.IsDir():
			err = c.copyDirectory(ctx, childSource, childName)
		default:
			err = c.copyFile(childSource, childName)
		}
	}
	return cmp.Or(err, storefs.SyncDirectory(vfs.Default, filepath.Join(c.target, name)))
}

func (c *treeCopier) copyFile(source, name string) error {
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	info, err := input.Stat()
	if err != nil {
		return err
	}
	target := filepath.Join(c.target, name)
	if c.isUnchanged(name, info) {
		c.sharedSize, c.sharedFiles = c.sharedSize+info.Size(), append(c.sharedFiles, sharedFile{info.Name(), info.Size()})
		return os.Link(filepath.Join(c.previous, name), target)
	}
	output, err := storefs.CreateLargeFile(vfs.Default, target)
	if err != nil {
		return err
	}
	size, err := io.Copy(output, input)
	c.copiedSize, c.copiedNames = c.copiedSize+size, append(c.copiedNames, info.Name())
	return errors.Join(err, output.Sync(), output.Close(), os.Chtimes(target, time.Time{}, info.ModTime()))
}

func (c *treeCopier) isUnchanged(name string, source fs.FileInfo) bool {
	if c.previous == "" {
		return false
	}
	previous, err := os.Stat(filepath.Join(c.previous, name))
	return err == nil && previous.Size() == source.Size() && previous.ModTime().Equal(source.ModTime())
}
