package console

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/cuvane/cuvane/api"
)

type session struct {
	Business  string   `json:"business"`
	Key       api.Key  `json:"key"`
	ClusterID api.Hash `json:"cluster_id"`
	api.Directory
	// Outage says why the directory is unknown. The health page opens without it.
	Outage string `json:"outage,omitzero"`
}

func (c *caller) getSession(request *http.Request) (any, error) {
	result := session{Business: c.Business, Key: c.Client.PublicKey(), ClusterID: c.ClusterID}
	switch directory, err := c.fetchDirectory(request.Context()); {
	case isOutage(err):
		result.Outage = describeError(err).Detail
	case err != nil:
		return nil, err
	default:
		result.Directory = *directory
		c.freezes.addCaller(result.Key)
	}
	return result, nil
}

// fetchDirectory returns an error for a key without a role.
func (c *caller) fetchDirectory(ctx context.Context) (*api.Directory, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	directory, err := c.Client.GetDirectory(ctx, c.Business)
	if isForbidden(err) {
		err = fmt.Errorf("the console needs an admin's, approver's or reader's key: %w", err)
	}
	return directory, err
}

func isForbidden(err error) bool { return hasProblemCode(err, api.ProblemForbidden) }

func hasProblemCode(err error, code api.ProblemCode) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && problem.Code == code
}
