package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestFreezeWithACallIDTakesEffectOnce(t *testing.T) {
	for _, path := range freezePaths {
		compareVersions(t, "ok", "version_conflict", func(f *fixture, expected string) {
			target := path + "?" + api.CallIDParameter + "=first"
			f.expect(f.call(admin2, "POST", target, nil), "ok")
			f.expect(f.submit(f.signUnfreeze(admin1, path)), "ok")
			f.advance(time.Hour)
			signedAgain := f.sign(admin2, "POST", target, nil)
			f.expect(f.submit(signedAgain), expected)
			expectEqual(t, "execution", must(f.HasExecuted(signedAgain)), true)
			f.expect(f.call(admin3, "POST", target, nil), "ok")
		})
	}
}
