// Package console serves the web console in two ways. A Server listens on loopback, and signs with a key file that stays
// in its process. A Host serves every business and holds none of their keys. The page can only make the calls in routes.go.
package console

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"errors"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/balance"
)

const (
	readTimeout = 10 * time.Second
	// writeTimeout is the validity of a read's timestamp, which bounds the export of one day.
	writeTimeout  = api.MaxClockSkew
	maxHeaderSize = 16 << 10
)

// securityHeaders let the page load only its own files, forbid markup built from strings, and keep
// other pages from framing it, reading it or holding a reference to its window.
var securityHeaders = map[string]string{
	"Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'",
	"Cross-Origin-Opener-Policy":   "same-origin",
	"Cross-Origin-Resource-Policy": "same-origin",
	"X-Content-Type-Options":       "nosniff",
	"Referrer-Policy":              "same-origin",
	"Strict-Transport-Security":    "max-age=31536000",
	"Cache-Control":                "no-store",
}

// Config describes a console.
type Config struct {
	// Client signs with an admin's or an approver's key.
	Client         *client.Client
	ClusterID      api.Hash
	Business       string
	Balances       *balance.Reader
	SendWithdrawal WithdrawalSender
	// Port is 0 for a free port.
	Port uint16
}

func (c *Config) newCaller() *caller {
	return &caller{Client: c.Client, ClusterID: c.ClusterID, Business: c.Business, Balances: c.Balances, SendWithdrawal: c.SendWithdrawal}
}

// Server is a console that listens on 127.0.0.1.
type Server struct {
	Config
	listener net.Listener
	// getToken is a closure, so formatting a Server cannot print the token.
	getToken func() string
}

// Listen opens the port, unless the cluster says that the key has no role in the business. Serve closes it.
func Listen(ctx context.Context, config Config) (*Server, error) {
	if _, err := config.newCaller().fetchDirectory(ctx); err != nil && !isOutage(err) {
		return nil, err
	}
	listener, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(int(config.Port))))
	if err != nil {
		return nil, err
	}
	token := rand.Text()
	return &Server{Config: config, listener: listener, getToken: func() string { return token }}, nil
}

// GetURL returns the page's address, which is also the only origin that may call the server.
func (s *Server) GetURL() string { return "http://" + s.listener.Addr().String() }

// GetToken returns the secret that each call needs. It is valid until the process ends.
func (s *Server) GetToken() string { return s.getToken() }

// Serve answers requests until ctx ends.
func (s *Server) Serve(ctx context.Context) error {
	router, err := newRouter(ctx, pageSettings{ClusterID: s.ClusterID}, s.checkToken)
	if err != nil {
		return err
	}
	return serveOrigin(ctx, s.listener, s.GetURL(), router)
}

// checkToken reads a header and no cookie, because browsers send a host's cookies to all its ports.
func (s *Server) checkToken(request *http.Request) (*caller, error) {
	token, hasScheme := strings.CutPrefix(request.Header.Get("Authorization"), "Bearer ")
	if !hasScheme || subtle.ConstantTimeCompare([]byte(token), []byte(s.getToken())) != 1 {
		return nil, newSessionProblem("This is not the token that cuvane console printed.")
	}
	return s.newCaller(), nil
}

// newSessionProblem makes the page sign in again.
func newSessionProblem(detail string) *api.Problem {
	return &api.Problem{Status: http.StatusUnauthorized, Code: "invalid_token", Detail: detail}
}

func serveOrigin(ctx context.Context, listener net.Listener, origin string, router http.Handler) error {
	server := &http.Server{Handler: requireOrigin(origin, router), ReadTimeout: readTimeout, WriteTimeout: writeTimeout, MaxHeaderBytes: maxHeaderSize}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// requireOrigin checks Host against DNS rebinding, and Origin against other pages.
func requireOrigin(expected string, next http.Handler) http.Handler {
	_, host, _ := strings.Cut(expected, "://")
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		for name, value := range securityHeaders {
			response.Header().Set(name, value)
		}
		if origin := request.Header.Get("Origin"); request.Host != host || origin != "" && origin != expected {
			writeError(response, api.NewProblem(api.ProblemForbidden, "Host is %.80q and Origin is %.80q: open %s", request.Host, origin, expected))
			return
		}
		next.ServeHTTP(response, request)
	})
}

func writeResult(response http.ResponseWriter, result any, err error) {
	writeBody, isStreamed := result.(bodyWriter)
	challenge, needsAssertion := errors.AsType[*challengeError](err)
	switch {
	case needsAssertion:
		writeJSON(response, http.StatusPreconditionRequired, challenge)
	case err != nil:
		writeError(response, err)
	case !isStreamed:
		writeJSON(response, http.StatusOK, result)
	default:
		response.Header().Set("Content-Type", "text/csv; charset=utf-8")
		if writeBody(response) != nil {
			panic(http.ErrAbortHandler) // The page must not take a partial body for a complete one.
		}
	}
}

func writeJSON(response http.ResponseWriter, status int, value any) {
	body, err := api.Encode(value)
	if err != nil {
		http.Error(response, err.Error(), http.StatusInternalServerError)
		return
	}
	response.Header().Set("Content-Type", "application/json")
	response.WriteHeader(status)
	_, _ = response.Write(body) // The browser has gone if this fails.
}

func writeError(response http.ResponseWriter, err error) {
	problem := describeError(err)
	// A node chose problem.Status, and WriteHeader panics on an invalid one.
	writeJSON(response, min(max(problem.Status, http.StatusBadRequest), http.StatusServiceUnavailable), problem)
}

func newInvalidRequest(err error) error { return api.NewProblem(api.ProblemInvalidRequest, "%v", err) }
