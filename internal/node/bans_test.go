package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
)

func TestBansSurviveARestart(t *testing.T) {
	keyFile := filepath.Join(t.TempDir(), "operator.key")
	var expected cluster.OperatorSet
	for _, operator := range []cluster.Operator{5, 2, 5, 1} {
		bans, err := loadBans(keyFile, keyFile+".anchor", func(err error) { t.Error(err) })
		if err != nil || bans.Get() != expected {
			t.Fatalf("loadBans gave %v with error %v, expected operators %05b", bans, err, expected)
		}
		bans.Add(operator, 0)
		expected = expected.With(operator)
	}
}

func TestEditedBanFileMayHaveAByteOrderMark(t *testing.T) {
	keyFile := filepath.Join(t.TempDir(), "operator.key")
	if err := os.WriteFile(keyFile+banFileSuffix, []byte("\ufeffcuvane-bans-v1\r\n2\r\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if bans, err := loadBans(keyFile, keyFile+".anchor", nil); err != nil || bans.Get() != cluster.NewOperatorSet(2) {
		t.Errorf("loadBans gave %v with error %v, expected operator 2", bans, err)
	}
}

func TestDamagedBanFileIsAnError(t *testing.T) {
	keyFile := filepath.Join(t.TempDir(), "operator.key")
	for content, expected := range map[string]string{
		"":                        "must start with",
		"cuvane-bans-v2\n1\n":     "must start with",
		"cuvane-bans-v1\n0\n":     `"0" is not an operator`,
		"cuvane-bans-v1\n1\n6\n":  `"6" is not an operator`,
		"cuvane-bans-v1\n1@x\n":   `"1@x" has no key epoch`,
		"cuvane-bans-v1\n257\n":   `"257" is not an operator`,
		"cuvane-bans-v1\nthree\n": `"three" is not an operator`,
	} {
		if err := os.WriteFile(keyFile+banFileSuffix, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := loadBans(keyFile, keyFile+".anchor", nil); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("content %q gave error %v, expected one with %q", content, err, expected)
		}
	}
}

func TestUnstoredBanHoldsAndFailsTheNode(t *testing.T) {
	var failure error
	keyFile := filepath.Join(t.TempDir(), "missing", "operator.key")
	bans, err := loadBans(keyFile, keyFile+".anchor", func(err error) { failure = err })
	if err != nil {
		t.Fatal(err)
	}
	if bans.Add(3, 0); failure == nil || !bans.Get().Contains(3) {
		t.Errorf("operators %05b are banned with failure %v, expected operator 3 and a failure", bans.Get(), failure)
	}
}

func TestBanSurvivesARestartWithAnUnwritableKeyDirectory(t *testing.T) {
	// A missing directory is unwritable for root too.
	keyFile, anchorFile := filepath.Join(t.TempDir(), "missing", "operator.key"), filepath.Join(t.TempDir(), "anchor")
	bans, err := loadBans(keyFile, anchorFile, func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	bans.Add(3, 0)
	if bans, err = loadBans(keyFile, anchorFile, nil); err != nil || !bans.Get().Contains(3) {
		t.Errorf("loadBans gave %v with error %v, expected operator 3", bans, err)
	}
}

func TestBanOfANewcomerSurvivesARestart(t *testing.T) {
	keyFile, manifests := filepath.Join(t.TempDir(), "operator.key"), clustertest.NewFirstEpoch().DraftSuccessor("rrrrn").BuildChain()
	err := AddBans(keyFile, keyFile+".anchor", manifests, cluster.NewOperatorSet(5))
	bans, loadErr := loadBans(keyFile, keyFile+".anchor", nil)
	if err = errors.Join(err, loadErr); err != nil {
		t.Fatal(err)
	}
	if bans.SetManifests(manifests); !bans.Get().Contains(5) {
		t.Error("the ban counts against the newcomer's predecessor")
	}
}
