package console

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/cuvane/cuvane/api"
)

type roles struct {
	IsAdmin    bool `json:"admin"`
	IsApprover bool `json:"approver"`
	IsReader   bool `json:"reader,omitzero"`
}

type session struct {
	Business  string   `json:"business"`
	Key       api.Key  `json:"key"`
	ClusterID api.Hash `json:"cluster_id"`
	Roles     roles    `json:"roles"`
	// Outage says why Roles is unknown. The health page opens without them.
	Outage string `json:"outage,omitzero"`
}

func (s *Server) getSession(request *http.Request) (any, error) {
	keyRoles, err := s.fetchRoles(request.Context())
	result := session{Business: s.Business, Key: s.Client.PublicKey(), ClusterID: s.ClusterID, Roles: keyRoles}
	if isOutage(err) {
		result.Outage, err = describeError(err).Detail, nil
	}
	return result, err
}

// fetchRoles returns an error for a key without a role. Only admins and readers can read the policy, so another key
// that can list the business's payments is an approver.
func (c *Config) fetchRoles(ctx context.Context) (roles, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	policy, err := c.Client.GetBusiness(ctx, c.Business)
	if err == nil {
		key := c.Client.PublicKey()
		return roles{slices.Contains(policy.Admins, key), slices.Contains(policy.Approvers, key), slices.Contains(policy.Readers, key)}, nil
	}
	if isForbidden(err) {
		_, err = c.Client.ListPayments(c.Business, api.PaymentFilter{}).GetPage(ctx, "", 1)
	}
	if isForbidden(err) {
		err = fmt.Errorf("the console needs an admin's, approver's or reader's key: %w", err)
	}
	return roles{IsApprover: err == nil}, err
}

func isForbidden(err error) bool { return hasProblemCode(err, api.ProblemForbidden) }

func hasProblemCode(err error, code api.ProblemCode) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && problem.Code == code
}
