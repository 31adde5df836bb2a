//go:build race

package server

// With the race detector on a busy machine, a policy of api.MaxBodySize takes longer than callTimeout to
// parse. Other builds test the route with its real timeout.
func init() {
	IsRaceBuild = true
	index, _, _ := matchRoute("PUT", "/v1/businesses/acme/wallets/travel/policy")
	routes[index].timeout = keyGenerationTimeout
}
