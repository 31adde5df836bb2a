package client

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestPageLimitFollowsTheLink(t *testing.T) {
	for elapsed, expected := range map[time.Duration]int{0: api.MaxPageSize, 2 * time.Second: 250, time.Minute: api.DefaultPageSize} {
		if actual := computePageLimit(100, elapsed); actual != expected {
			t.Errorf("the limit after 100 items in %s is %d, expected %d", elapsed, actual, expected)
		}
	}
}
