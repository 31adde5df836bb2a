package client

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestUploadLeavesACongestedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := newClient(Config{URLs: []string{"https://congested.invalid", "https://fast.invalid"}})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		upload := &attempt{node: c.router.nodes[0], startedAt: time.Now(), request: &call{body: make([]byte, 225_000)}}
		e := &execution{client: c, running: []*attempt{upload}}
		time.Sleep(2 * time.Second)
		c.router.recordAnswer(upload.node) // A congested node still answers small calls.
		var violation error
		if e.isProgressing(upload) {
			violation = errors.New("an unanswered upload is not hedged after 2 s")
		}
		knownbug.ExpectFailure(t, violation)
	})
}
