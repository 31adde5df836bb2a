package peerproto

import (
	"bytes"
	"testing"
)

// A link reuses its buffer as soon as the messages in it have been decoded.
func TestDecodedMessagesOutliveTheirBuffer(t *testing.T) {
	for _, sample := range listSampleMessages() {
		buffer := AppendMessage(nil, 1, sample)
		_, message, err := DecodeMessage(buffer)
		if err != nil {
			t.Fatal(err)
		}
		clear(buffer)
		if sample.getKind() != kindECDSA && !bytes.Equal(AppendMessage(nil, 1, message), AppendMessage(nil, 1, sample)) {
			t.Errorf("a decoded %T changed with its buffer", sample)
		}
	}
}
