package cli

import (
	"strings"
	"testing"
	"time"
)

func TestLastProgressLineHasTheFinalCount(t *testing.T) {
	var messages strings.Builder
	p := &progress{messages: &messages, reportedAt: time.Now().Add(time.Hour)}
	p.update("Exported %d payments", 20)
	if p.finish(); messages.Len() > 0 {
		t.Fatalf("short work printed %q, expected nothing", messages.String())
	}
	p.reportedAt = time.Time{}
	p.update("Exported %d payments", 1000)
	p.update("Exported %d payments", 1020)
	p.finish()
	if p.finish(); messages.String() != "Exported 1000 payments\nExported 1020 payments\n" {
		t.Errorf("the messages are %q, expected one line for each count", messages.String())
	}
}
