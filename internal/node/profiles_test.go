package node

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestProfilesShowNoArguments(t *testing.T) {
	routes := http.NewServeMux()
	addProfileRoutes(routes)
	for path, expected := range map[string]int{
		"profile?seconds=1": 200, "heap": 200, "goroutine": 200, "goroutine?debug=1": 200,
		"goroutine?debug=2": 400, "goroutine?debug=%2B3": 400, "cmdline": 404, "trace": 404,
	} {
		response := httptest.NewRecorder()
		routes.ServeHTTP(response, httptest.NewRequest(http.MethodGet, "/debug/pprof/"+path, nil))
		if response.Code != expected || response.Body.Len() == 0 {
			t.Errorf("%s: status %d with %d bytes, expected %d", path, response.Code, response.Body.Len(), expected)
		}
	}
}
