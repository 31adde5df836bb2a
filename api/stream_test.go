package api_test

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"testing"
	"testing/iotest"

	"github.com/cuvane/cuvane/api"
)

var (
	sampleStreamRequest = api.StreamRequest{ID: 7, RequiresReceipt: true, Timestamp: 1 << 40, Deadline: 1<<40 + 5,
		Key: api.Key{1, 31: 2}, Signature: [64]byte{3, 63: 4}, Target: []byte("/v1/businesses/a/wallets/b/payments/c"), Body: []byte("{}")}
	sampleStreamAnswer = api.StreamAnswer{ID: 7, Status: 429, RetryAfterSeconds: 86400, Leader: []byte("https://a"), Receipt: []byte("r"), Body: []byte("{}")}
)

func TestStreamFramesRoundTrip(t *testing.T) {
	var request api.StreamRequest
	if err := request.Decode(sampleStreamRequest.AppendFrame(nil)[4:]); err != nil || !reflect.DeepEqual(request, sampleStreamRequest) {
		t.Errorf("decoded %+v with error %v, expected %+v", request, err, sampleStreamRequest)
	}
	var answer api.StreamAnswer
	if err := answer.Decode(sampleStreamAnswer.AppendFrame(nil)[4:]); err != nil || !reflect.DeepEqual(answer, sampleStreamAnswer) {
		t.Errorf("decoded %+v with error %v, expected %+v", answer, err, sampleStreamAnswer)
	}
}

func TestStreamReaderSkipsOversizedFrame(t *testing.T) {
	oversized := api.StreamRequest{ID: 9, Body: make([]byte, 5*api.MaxStreamFrameSize)}
	reader := api.NewStreamReader(iotest.HalfReader(bytes.NewReader(sampleStreamRequest.AppendFrame(oversized.AppendFrame(nil)))))
	for _, expected := range []struct {
		id  uint64
		err error
	}{{9, api.ErrStreamFrameTooLarge}, {7, nil}, {0, io.EOF}} {
		var request api.StreamRequest
		frame, err := reader.ReadFrame()
		if _ = request.Decode(frame); request.ID != expected.id || !errors.Is(err, expected.err) {
			t.Fatalf("got item %d and error %v, expected %+v", request.ID, err, expected)
		}
	}
}

func TestStreamReaderDetectsTruncatedFrame(t *testing.T) {
	frame := sampleStreamRequest.AppendFrame(nil)
	for size := 1; size <= len(frame); size++ {
		reader := api.NewStreamReader(bytes.NewReader(append(bytes.Clone(frame), frame[:size]...)))
		if _, err := reader.ReadFrame(); err != nil || reader.HasFrame() != (size == len(frame)) {
			t.Fatalf("before %d bytes of a second frame: error %v, HasFrame %v", size, err, reader.HasFrame())
		}
		if _, err := reader.ReadFrame(); errors.Is(err, io.ErrUnexpectedEOF) != (size < len(frame)) {
			t.Fatalf("%d of %d bytes gave error %v", size, len(frame), err)
		}
	}
}

// FuzzStreamFrames checks that each accepted frame has exactly one encoding.
func FuzzStreamFrames(f *testing.F) {
	f.Add(sampleStreamAnswer.AppendFrame(sampleStreamRequest.AppendFrame(nil)))
	f.Add([]byte{255, 255, 255, 255, 0, 0, 0, 0, 0, 0, 0, 1})
	f.Add([]byte{0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, body []byte) {
		for reader := api.NewStreamReader(bytes.NewReader(body)); ; {
			frame, err := reader.ReadFrame()
			if err != nil && !errors.Is(err, api.ErrStreamFrameTooLarge) {
				return
			}
			var request api.StreamRequest
			if request.Decode(frame) == nil && !bytes.Equal(request.AppendFrame(nil)[4:], frame) {
				t.Fatalf("request %x has a second encoding", frame)
			}
			var answer api.StreamAnswer
			if answer.Decode(frame) == nil && !bytes.Equal(answer.AppendFrame(nil)[4:], frame) {
				t.Fatalf("answer %x has a second encoding", frame)
			}
		}
	})
}
