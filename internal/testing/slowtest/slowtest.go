// Package slowtest keeps slow tests out of the quick run, `go test -short`.
package slowtest

import "testing"

// SkipIfShort skips a test that takes over about a second, if the flag -short is set.
func SkipIfShort(tb testing.TB) {
	tb.Helper()
	if testing.Short() {
		tb.Skip("the test is too slow for -short")
	}
}
