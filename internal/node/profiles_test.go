package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestProfilesShowNoArguments(t *testing.T) {
	slowtest.SkipIfShort(t)
	routes := http.NewServeMux()
	addProfileRoutes(routes)
	for path, expected := range map[string]int{
		"profile?seconds=1": 200, "heap": 200, "goroutine": 200, "goroutine?debug=1": 200,
		"goroutine?debug=2": 400, "goroutine?debug=%2B3": 400, "cmdline": 404, "trace": 404,
		"heap?debug=0": 200, "profile?seconds=5s": 400, "profile?seconds=9223372036854775807": 400,
	} {
		response := httptest.NewRecorder()
		routes.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/debug/pprof/"+path, nil))
		if response.Code != expected || response.Body.Len() == 0 {
			t.Errorf("%s: status %d with %d bytes, expected %d", path, response.Code, response.Body.Len(), expected)
		}
	}
}
