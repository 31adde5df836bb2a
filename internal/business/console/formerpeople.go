package console

import (
	"context"
	"fmt"
	"net/http"
	"strconv"

	"github.com/cuvane/cuvane/api"
)

// formerPeople has the latest person of each key in the business's policies up to Version, so it also names removed keys.
type formerPeople struct {
	Version uint64             `json:"version"`
	People  map[api.Key]string `json:"people"`
}

// fetchFormerPeople reads the policies after knownVersion, newest first, and returns what it has read even with an error.
// The result has no people for a caller without a role.
func (c *caller) fetchFormerPeople(ctx context.Context, knownVersion uint64) (formerPeople, error) {
	result := formerPeople{knownVersion, map[api.Key]string{}}
	for document, err := range c.Client.ListPeopleHistory(c.Business).All(ctx) {
		if err != nil && !isForbidden(err) {
			return result, err
		}
		if err != nil || document.Version <= knownVersion {
			break
		}
		result.Version = max(result.Version, document.Version)
		for key, name := range document.People {
			if _, isNamed := result.People[key]; !isNamed {
				result.People[key] = name
			}
		}
	}
	return result, nil
}

// getFormerPeople returns the newest names if the history is too long for callTimeout.
func (c *caller) getFormerPeople(request *http.Request) (any, error) {
	knownVersion, err := strconv.ParseUint(request.FormValue("known_version"), 10, 64)
	if err != nil {
		return nil, newInvalidRequest(fmt.Errorf("known_version: %w", err))
	}
	result, err := c.fetchFormerPeople(request.Context(), knownVersion)
	if isOutage(err) && result.Version > knownVersion {
		return result, nil
	}
	return result, err
}
