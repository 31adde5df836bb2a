package node

import (
	"net/http"
	"net/http/pprof"
)

// addProfileRoutes serves the profiles that hold only code locations and counts.
func addProfileRoutes(routes *http.ServeMux) {
	routes.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	for _, name := range []string{"goroutine", "heap"} {
		routes.HandleFunc("GET /debug/pprof/"+name, func(response http.ResponseWriter, request *http.Request) {
			// From level 2 on, a stack shows its functions' arguments, which can be parts of a key share or nonce.
			//guard:reject I6 TestProfilesShowNoArguments
			if level := request.FormValue("debug"); level != "" && level != "1" {
				http.Error(response, "debug must be 1 or absent", http.StatusBadRequest)
				return
			}
			pprof.Handler(name).ServeHTTP(response, request)
		})
	}
}
