package certificates

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/checkpoint"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// A file with the signed digest yields the signed records, or an error and no record.
func FuzzCertifiedState(f *testing.F) {
	records := codec.AppendBytes(codec.AppendBytes(nil, []byte("key")), []byte("value"))
	signed := checkpoint.Certificate{RecordDigest: sha256.Sum256(records)}
	intact, err := binary.Append(bytes.Clone(records), binary.BigEndian, signed)
	if err != nil {
		f.Fatal(err)
	}
	for _, seed := range [][]byte{intact, intact[1:], intact[:len(records)], bytes.Replace(intact, []byte("value"), []byte("other"), 1)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		directory := Locate(vfs.NewMem(), "/")
		writer, err := directory.Create(0)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := writer.Write(bytes.Clone(content)); errors.Join(err, writer.Commit()) != nil {
			t.Fatal("the file was not stored")
		}
		var read []byte
		opened, err := checkpoint.OpenCertifiedState(directory, 0)
		if err == nil {
			defer opened.Close()
			opened.RecordDigest = signed.RecordDigest // Certificate.Verify rejects any other.
			err = opened.ReadRecords(func(key, value []byte) error {
				read = codec.AppendBytes(codec.AppendBytes(read, key), value)
				return nil
			})
		}
		isIntact := len(content) == len(intact) && bytes.HasPrefix(content, records)
		if (err == nil) != isIntact || isIntact && !bytes.Equal(read, records) || !isIntact && read != nil {
			t.Fatalf("file %x gave records %x and error %v", content, read, err)
		}
	})
}
