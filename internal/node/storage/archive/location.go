package archive

import (
	"context"
	"encoding/binary"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/storage/objectstore"
)

// operationTimeout only frees a caller from a server that never answers. A node reports a stall much earlier.
const operationTimeout = 15 * time.Minute

// A Location is a directory or a bucket with archives.
type Location struct {
	objects objectstore.Store
	// prefix precedes a file's name in a message.
	prefix string
	// clusterTag marks new files, and hides those of other clusters. Zero hides none.
	clusterTag uint64
}

// OpenLocation takes a path on fileSystem or an s3:// URL. It does not access either. With a zero clusterID, it has the archives
// of all clusters.
func OpenLocation(fileSystem vfs.FS, clusterID cluster.ID, text string) (Location, error) {
	objects, err := objectstore.OpenOn(fileSystem, text)
	if !objectstore.IsPath(text) {
		text, _, _ = strings.Cut(text, "?")
	}
	return Location{objects, strings.TrimSuffix(text, "/") + "/", binary.BigEndian.Uint64(clusterID[:])}, err
}

// A File is one archive.
type File struct {
	fileName
	location Location
	name     string
	size     int64
}

// GetPath returns the file's path or URL.
func (f *File) GetPath() string { return f.location.prefix + f.name }

// ListFiles returns the archives whose shard number, of five digits, starts with prefix, in any order. A missing directory has none.
func (l Location) ListFiles(prefix string) (files []File, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	err = l.objects.List(ctx, namePrefix+prefix, func(text string, size int64) error {
		name, ok := parseFileName(text)
		isForeign := min(name.clusterTag, l.clusterTag) != 0 && name.clusterTag != l.clusterTag
		//guard:require I8 storage.TestArchivesOfAnotherClusterAreNotReadAsTheOwnLog only=isForeign
		if ok && !isForeign {
			files = append(files, File{name, l, text, size})
		}
		return nil
	})
	return files, err
}

// CheckListing returns an error if the file's location cannot be listed.
func (f *File) CheckListing() error {
	_, err := f.location.ListFiles(strings.TrimPrefix(f.name, namePrefix))
	return err
}

func (l Location) putFile(name fileName, data []byte) error {
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	return l.objects.Put(ctx, name.String(), data)
}

func (f *File) readAt(data []byte, offset int64) (int, error) {
	ctx, cancel := context.WithTimeout(context.Background(), operationTimeout)
	defer cancel()
	stored, err := f.location.objects.ReadRange(ctx, f.name, offset, int64(len(data)))
	return copy(data, stored), err
}
