package node

import (
	"path/filepath"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

func TestBansOutlastAChangeOfTheKeyFilesNumber(t *testing.T) {
	keyFile := filepath.Join(t.TempDir(), "operator.key")
	var expected cluster.OperatorSet
	for i, suffix := range []string{"", ".2", ".3", ""} {
		bans, err := loadBans(keyFile+suffix, keyFile+"-anchor", func(err error) { t.Error(err) })
		if err != nil || bans.Get() != expected {
			t.Fatalf("with suffix %q, loadBans gave %v with error %v, expected operators %05b", suffix, bans, err, expected)
		}
		bans.Add(cluster.Operator(i+1), 0)
		expected = expected.With(cluster.Operator(i + 1))
	}
}
