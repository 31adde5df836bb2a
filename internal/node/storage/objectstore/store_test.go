package objectstore

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
)

var mustSucceed = storagetest.MustSucceed

func mustOpen(t *testing.T, location string) Store {
	t.Helper()
	store, err := Open(location)
	mustSucceed(t, err)
	return store
}

// checkAgainstMap requires an empty store.
func checkAgainstMap(t *testing.T, store Store) {
	names := []string{"a/1", "a/10", "a/b/2", "a-b", "ab/1", "c", "d/with space+é"}
	source := rand.NewChaCha8([32]byte{1})
	random, model := rand.New(source), map[string][]byte{}
	for range 300 {
		switch name := names[random.IntN(len(names))]; random.IntN(6) {
		case 0, 1:
			model[name] = make([]byte, 1+random.IntN([]int{4, 1000, 3 << 20}[random.IntN(3)]))
			_, _ = source.Read(model[name])
			mustSucceed(t, store.Put(t.Context(), name, model[name]))
		case 2:
			delete(model, name)
			mustSucceed(t, store.Delete(t.Context(), name))
		case 3:
			var actual, expected []listedObject
			prefix := name[:random.IntN(min(len(name), 5)+1)]
			for _, name := range slices.Sorted(maps.Keys(model)) {
				if strings.HasPrefix(name, prefix) {
					expected = append(expected, listedObject{name, int64(len(model[name]))})
				}
			}
			mustSucceed(t, store.List(t.Context(), prefix, func(name string, size int64) error {
				actual = append(actual, listedObject{name, size})
				return nil
			}))
			slices.SortFunc(actual, func(a, b listedObject) int { return strings.Compare(a.name, b.name) })
			if !slices.Equal(actual, expected) {
				t.Fatalf("List(%q) = %v, expected %v", prefix, actual, expected)
			}
		default:
			stored := model[name]
			offset, length := random.IntN(len(stored)+2), 1+random.IntN(len(stored)/2+1)
			var expected []byte
			var expectedErr error
			switch {
			case stored == nil:
				expectedErr = fs.ErrNotExist
			case offset+length > len(stored):
				expectedErr = io.ErrUnexpectedEOF
			default:
				expected = stored[offset:][:length]
			}
			if data, err := store.ReadRange(t.Context(), name, int64(offset), int64(length)); !errors.Is(err, expectedErr) || !bytes.Equal(data, expected) {
				t.Fatalf("ReadRange(%q, %d, %d) of %d bytes gave %d and error %v, expected %v", name, offset, length, len(stored), len(data), err, expectedErr)
			}
		}
	}
}

func TestOpenNamesTheDefectOfALocationButNoSecret(t *testing.T) {
	for location, expected := range map[string]string{
		"https://bucket/prefix":           `scheme "https"`,
		"s3:///prefix":                    "s3://BUCKET",
		"s3://host:9000/bucket":           "endpoint=URL",
		"s3://key:hidden@bucket":          "AWS_SECRET_ACCESS_KEY",
		"s3://key:hidden/x@bucket":        "AWS_SECRET_ACCESS_KEY",
		"s3://bucket?secret=hidden":       `"secret"`,
		"s3://bucket?endpoint=host:9000":  "endpoint=https://HOST",
		"s3://bucket?region=a&region=b":   "2 times",
		"s3://bucket?region=a;endpoint=b": "invalid query",
	} {
		if _, err := Open(location); err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "hidden") {
			t.Errorf("Open(%q): error = %v, expected %s", location, err, expected)
		}
	}
}

func FuzzParseBucketURL(f *testing.F) {
	f.Add("s3://bucket//a/b//?endpoint=https://host&region=r")
	f.Fuzz(func(t *testing.T, location string) {
		settings, err := parseBucketURL(location)
		if err == nil && (settings.name == "" || strings.HasPrefix(settings.prefix, "/") || !strings.HasSuffix("/"+settings.prefix, "/")) {
			t.Errorf("settings = %+v", settings)
		}
	})
}

type listedObject struct {
	name string
	size int64
}
