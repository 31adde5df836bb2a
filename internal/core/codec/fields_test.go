package codec

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
)

const testTagLimit = 8

func rebuildFields(fields Fields) (rebuilt Fields) {
	for tag := FieldTag(1); tag < testTagLimit; tag++ {
		rebuilt = rebuilt.With(tag, fields.Get(tag))
	}
	return rebuilt
}

func TestFieldsMatchAMapAndHaveOneEncoding(t *testing.T) {
	random, fields, expected := rand.New(rand.NewPCG(1, 2)), Fields(""), map[FieldTag][]byte{}
	for step := range 2000 {
		tag := FieldTag(1 + random.IntN(testTagLimit-1))
		expected[tag] = bytes.Repeat([]byte{byte(step)}, random.IntN(3)*random.IntN(150))
		fields = fields.With(tag, expected[tag])
		for tag, value := range expected {
			if actual := fields.Get(tag); !bytes.Equal(actual, value) {
				t.Fatalf("step %d: tag %d has %x, expected %x", step, tag, actual, value)
			}
		}
		d := NewDecoder(append(AppendBytes(nil, fields), fields...))
		if d.ReadSizedFields(testTagLimit) != fields || d.ReadFields(testTagLimit) != fields || d.Finish() != nil || rebuildFields(fields) != fields {
			t.Fatalf("step %d: %x does not round-trip: %v", step, fields, d.Err())
		}
	}
}

func TestZeroRemovesANumber(t *testing.T) {
	fields := Fields("").WithUint(2, 1<<40)
	if fields.GetUint(2) != 1<<40 || fields.GetUint(1) != 0 || fields.WithUint(2, 0) != "" {
		t.Errorf("fields are %x, expected only tag 2 with 2^40", fields)
	}
}

func TestUnknownFieldIsALaterVersion(t *testing.T) {
	d := NewDecoder([]byte{testTagLimit, 1, 0})
	if d.ReadFields(testTagLimit); !errors.Is(d.Err(), ErrUnknownVersion) {
		t.Errorf("error is %v, expected ErrUnknownVersion", d.Err())
	}
}

func FuzzReadFields(f *testing.F) {
	for _, seed := range []string{"\x01\x01a\x03\x02bc", "\x02\x01a\x01\x01b", "\x01\x01a\x01\x01b", "\x01\x00", "\x00\x01a", "\x01\x81\x00a", "\x01\x05a"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		d := NewDecoder(data)
		if rebuilt := rebuildFields(d.ReadFields(testTagLimit)); d.Finish() == nil && string(rebuilt) != string(data) {
			t.Errorf("%x was accepted, and encodes as %x", data, rebuilt)
		}
	})
}
