package server

import (
	"net/url"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
)

const (
	businessPath              = "/v1/businesses/{business}"
	walletPath                = businessPath + "/wallets/{wallet}"
	paymentPath               = walletPath + "/payments/{request_id}"
	withdrawalPath            = walletPath + "/withdrawals/{request_id}"
	withdrawalTransactionPath = withdrawalPath + "/transaction"
)

// route is one operation of api/openapi.yaml. It is the receiving node's own if serve is set, a read if prepareRead
// is set, and otherwise a command for the log.
type route struct {
	method, path string
	maxBodySize  int
	// timeout is how long the leader may take, if that is longer than callTimeout.
	timeout time.Duration
	// isLocal marks a read of the receiving node's own replica. The leader only checks that its caller is an admin.
	isLocal bool
	// isList marks a read of a snapshot.
	isList bool
	// isFeed marks a list that all of a business's streams read at the same moment.
	isFeed bool
	// isSigned marks a route whose serve verifies a signature.
	isSigned bool

	serve       func(*Server, *call) response
	prepareRead func(*call, *queryParser) (reader, error)
	// readsAllPayments says that the answer depends on the payments of every business in the shard.
	readsAllPayments bool
}

// paymentRoute is the index in routes of the call whose cost and latency matter most, and streamRoute that of its multiplexed form.
const paymentRoute, streamRoute = 0, 1

var routes = [...]route{
	paymentRoute: {method: "PUT", path: paymentPath, maxBodySize: api.MaxPaymentBodySize},
	streamRoute:  {method: "POST", path: api.PaymentStreamPath, serve: (*Server).rejectStream},

	{method: "POST", path: paymentPath + "/approvals", maxBodySize: api.MaxPaymentBodySize},
	{method: "DELETE", path: paymentPath, maxBodySize: api.MaxPaymentBodySize},
	{method: "PUT", path: businessPath, maxBodySize: api.MaxBodySize},
	{method: "POST", path: businessPath + "/freeze", maxBodySize: api.MaxPaymentBodySize},
	{method: "POST", path: businessPath + "/wallets", maxBodySize: api.MaxBodySize, timeout: keyGenerationTimeout},
	{method: "PUT", path: walletPath + "/policy", maxBodySize: api.MaxBodySize},
	{method: "POST", path: walletPath + "/freeze", maxBodySize: api.MaxPaymentBodySize},
	{method: "POST", path: walletPath + "/close", maxBodySize: api.MaxPaymentBodySize},
	{method: "PUT", path: withdrawalPath, maxBodySize: api.MaxPaymentBodySize},
	{method: "PUT", path: withdrawalTransactionPath, maxBodySize: api.MaxPaymentBodySize},
	{method: "POST", path: businessPath + "/agent-rotations", maxBodySize: api.MaxBodySize},
	{method: "POST", path: businessPath + "/wallet-batches", maxBodySize: api.MaxBodySize},
	{method: "POST", path: businessPath + "/reconciliations", maxBodySize: api.MaxBodySize},
	{method: "POST", path: businessPath + "/suspend", maxBodySize: api.MaxPaymentBodySize},
	{method: "POST", path: businessPath + "/resume", maxBodySize: api.MaxPaymentBodySize},
	{method: "PUT", path: shardPath + "/denied-payees", maxBodySize: api.MaxBodySize},

	{method: "GET", path: paymentPath, prepareRead: prepareGetPayment},
	{method: "GET", path: walletPath, prepareRead: prepareGetWallet},
	{method: "GET", path: walletPath + "/payments", prepareRead: prepareListPayments, isList: true},
	{method: "POST", path: walletPath + "/check", prepareRead: prepareCheckPayment, maxBodySize: api.MaxPaymentBodySize},
	{method: "POST", path: withdrawalPath + "/check", prepareRead: prepareCheckWithdrawal, maxBodySize: api.MaxPaymentBodySize},
	{method: "GET", path: businessesPath, prepareRead: prepareListBusinesses, isList: true},
	{method: "GET", path: businessPath, prepareRead: prepareGetBusiness},
	{method: "GET", path: businessPath + "/directory", prepareRead: prepareGetDirectory},
	{method: "GET", path: businessPath + "/people-history", prepareRead: prepareListPeopleHistory, isList: true},
	{method: "GET", path: businessPath + "/passkey", prepareRead: prepareFindPasskey},
	{method: "GET", path: shardPath + "/denied-payees", prepareRead: prepareGetDeniedPayees, isList: true},
	{method: "GET", path: shardPath + "/usage", prepareRead: prepareListUsage, isList: true, readsAllPayments: true},
	{method: "GET", path: businessPath + "/suspension", prepareRead: prepareGetSuspension},
	{method: "GET", path: businessPath + "/budget", prepareRead: prepareGetBudget},
	{method: "GET", path: businessPath + "/wallets", prepareRead: prepareListWallets, isList: true},
	{method: "GET", path: businessPath + "/payments", prepareRead: prepareListPayments, isList: true},
	{method: "GET", path: businessPath + "/totals", prepareRead: prepareListTotals, isList: true},
	{method: "GET", path: businessPath + "/changes", prepareRead: prepareListChanges, isList: true},
	{method: "GET", path: businessPath + "/discarded-change", prepareRead: prepareGetDiscardedChange, isList: true},
	{method: "GET", path: businessPath + "/discarded-changes", prepareRead: prepareListDiscardedChanges, isList: true},
	{method: "GET", path: businessPath + "/repeated-freezes", prepareRead: prepareListRepeatedFreezes, isList: true},
	{method: "GET", path: businessPath + "/unreconciled", prepareRead: prepareListUnreconciled, isList: true},
	{method: "GET", path: businessPath + "/history", prepareRead: prepareListHistory, isList: true},
	{method: "GET", path: businessPath + "/events", prepareRead: prepareListEvents, isList: true, isFeed: true},
	{method: "GET", path: businessPath + "/audit/records", prepareRead: prepareListAuditRecords, isList: true},
	{method: "GET", path: businessPath + "/audit/changes", prepareRead: prepareListAuditChanges, isList: true},
	{method: "GET", path: businessPath + "/audit/attestation", prepareRead: prepareAttestHistory, isList: true, isLocal: true},

	{method: "GET", path: "/v1/cluster", serve: (*Server).serveCluster},
	{method: "POST", path: api.EpochsPath, serve: (*Server).serveEpochProposal, maxBodySize: api.MaxPaymentBodySize},
	{method: "GET", path: api.EndangeredWalletsPath, serve: (*Server).serveEndangeredWallets, isSigned: true},
	{method: "GET", path: "/v1/status", serve: (*Server).serveStatus},
	{method: "GET", path: "/healthz", serve: (*Server).serveHealth},
	{method: "GET", path: "/readyz", serve: (*Server).serveReadiness},
}

// unknownRoute is the route index of a call that matches no route.
const unknownRoute = len(routes)

// pathIDs holds the values of a path's parameters, in the order of idNames.
type pathIDs [len(idNames)]string

var idNames = [...]string{"business", "wallet", "request_id"}

// matchRoute returns the route's index and its percent-decoded, unchecked IDs.
func matchRoute(method, target string) (routeIndex int, ids pathIDs, idCount int) {
	path, _, _ := strings.Cut(target, "?")
	for i := range routes {
		if routes[i].method != method {
			continue
		}
		if idCount, matches := matchPath(routes[i].path, path, &ids); matches {
			clear(ids[idCount:])
			return i, ids, idCount
		}
	}
	return unknownRoute, pathIDs{}, 0
}

func matchPath(pattern, path string, ids *pathIDs) (idCount int, matches bool) {
	for ; ; idCount++ {
		literal, parameter, hasParameter := strings.Cut(pattern, "{")
		if path, matches = strings.CutPrefix(path, literal); !matches || !hasParameter {
			return idCount, matches && path == ""
		}
		segment, _, _ := strings.Cut(path, "/")
		ids[idCount], path = segment, path[len(segment):]
		if decoded, err := url.PathUnescape(segment); err == nil {
			ids[idCount] = decoded
		}
		_, pattern, _ = strings.Cut(parameter, "}")
	}
}
