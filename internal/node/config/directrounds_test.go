package config

import (
	"strings"
	"testing"
	"time"
)

func TestDirectRoundsFromIsARoundTrip(t *testing.T) {
	for text, expected := range map[string]time.Duration{"": defaultDirectRoundsFrom, "0s": 0, "20ms": 20 * time.Millisecond} {
		node := Node{DirectRoundsFrom: text}
		if err, actual := node.validateDirectRounds(), node.GetMinDirectRoundTrip(); err != nil || actual != expected {
			t.Errorf("%q gives %v and the error %v, expected %v", text, actual, err, expected)
		}
	}
	for _, text := range []string{"always", "6", "-1ms"} {
		if err := (&Node{DirectRoundsFrom: text}).validateDirectRounds(); err == nil || !strings.Contains(err.Error(), "direct_rounds_from") {
			t.Errorf("%q gives the error %v, expected one that names the key", text, err)
		}
	}
}
