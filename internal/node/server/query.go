package server

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cuvane/cuvane/api"
)

// queryParser consumes a call's query parameters. After the first error it returns zero values, so a
// caller takes all its parameters and then checks finish once.
type queryParser struct {
	values url.Values
	err    error
}

func parseQuery(target string) *queryParser {
	_, text, _ := strings.Cut(target, "?")
	values, err := url.ParseQuery(text)
	if err != nil {
		err = fmt.Errorf("query %.200q: %w", text, err)
	}
	return &queryParser{values: values, err: err}
}

// finish rejects the parameters that nothing took, because a misspelled filter must not select all.
func (q *queryParser) finish() error {
	if q.err == nil && len(q.values) > 0 {
		return fmt.Errorf("unknown query parameter %.80q", slices.Min(slices.Collect(maps.Keys(q.values))))
	}
	return q.err
}

// takeParameter returns the zero value for a parameter that is absent or empty.
func takeParameter[T any](q *queryParser, name, expectation string, parse func(string) (T, bool)) T {
	var zero T
	texts := q.values[name]
	delete(q.values, name)
	if q.err == nil && len(texts) > 1 {
		q.err = fmt.Errorf("query parameter %s appears %d times", name, len(texts))
	}
	if q.err != nil || len(texts) == 0 || texts[0] == "" {
		return zero
	}
	value, isValid := parse(texts[0])
	if !isValid {
		q.err = fmt.Errorf("query parameter %s %.160q must be %s", name, texts[0], expectation)
		return zero
	}
	return value
}

func (q *queryParser) takeText(name string) string {
	return takeParameter(q, name, "text", func(text string) (string, bool) { return text, true })
}

// takeOption reports whether the parameter name is set. value is the only one that it may have.
func (q *queryParser) takeOption(name, value string) bool {
	return takeParameter(q, name, value, func(text string) (bool, bool) { return true, text == value })
}

func (q *queryParser) takeID(name string) string {
	return takeParameter(q, name, "an ID", func(text string) (string, bool) { return text, api.CheckID(name, text) == nil })
}

func (q *queryParser) takeSequence(name string) uint64 {
	return takeParameter(q, name, "a sequence number", func(text string) (uint64, bool) {
		sequence, err := strconv.ParseUint(text, 10, 63)
		return sequence, err == nil
	})
}

func (q *queryParser) takeLimit() int { return q.takeLimitUpTo(api.MaxPageSize) }

func (q *queryParser) takeLimitUpTo(maxLimit int) int {
	limit := takeParameter(q, "limit", fmt.Sprint("an integer from 1 to ", maxLimit), func(text string) (int, bool) {
		limit, err := strconv.Atoi(text)
		return limit, err == nil && limit >= 1 && limit <= maxLimit
	})
	if limit == 0 {
		return api.DefaultPageSize
	}
	return limit
}

// takeWait shortens a wait to api.MaxWait, since a long poll may end early in any case.
func (q *queryParser) takeWait() time.Duration {
	return takeParameter(q, "wait", "a duration such as 30s or 500ms", func(text string) (time.Duration, bool) {
		wait, err := time.ParseDuration(text)
		return min(wait, api.MaxWait), err == nil && wait >= 0
	})
}

func (q *queryParser) takeTime(name string) time.Time {
	return takeParameter(q, name, "an RFC 3339 time such as 2030-01-31T12:00:00Z", func(text string) (time.Time, bool) {
		parsed, err := time.Parse(time.RFC3339, text)
		return parsed, err == nil
	})
}

func (q *queryParser) takeAddress(name string) api.Address {
	return takeParameter(q, name, "an address", func(text string) (api.Address, bool) {
		address, err := api.ParseAddress(text)
		return address, err == nil
	})
}

func (q *queryParser) takeKey(name string) api.Key {
	return takeParameter(q, name, "a public key in hex", func(text string) (key api.Key, _ bool) {
		err := key.UnmarshalText([]byte(text))
		return key, err == nil && key != api.Key{}
	})
}

func (q *queryParser) takeStatus() api.Status {
	statuses := []api.Status{api.StatusPendingApproval, api.StatusApproved, api.StatusSigning, api.StatusSigned, api.StatusRefused, api.StatusFailed}
	return takeParameter(q, "status", fmt.Sprint("one of ", statuses), func(text string) (api.Status, bool) {
		return api.Status(text), slices.Contains(statuses, api.Status(text))
	})
}
