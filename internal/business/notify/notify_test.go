package notify

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var testSecret, otherSecret = "whsec_" + strings.Repeat("abcd", 8), "whsec_" + strings.Repeat("efgh", 8)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

// fakeSource gives every business eventCount refusals, whose sequence numbers follow offset.
type fakeSource struct {
	eventCount, offset uint64
	// editEvent, unless nil, changes each event.
	editEvent func(*api.Event)
}

var eventTime = time.Now().UTC().Truncate(time.Millisecond)

func (s fakeSource) GetAlertPage(_ context.Context, _ string, cursor api.EventCursor, _ time.Duration) (*api.Page[api.Event], uint64, error) {
	if cursor.After != 0 && cursor.After < s.offset {
		return nil, 0, api.NewProblem(api.ProblemVersionConflict, "renumbered")
	}
	page := &api.Page[api.Event]{LastSequence: s.offset + s.eventCount, SequenceOffset: s.offset}
	for sequence := max(cursor.After, s.offset) + 1; sequence <= page.LastSequence && !cursor.Since.After(eventTime); sequence++ {
		payment := &api.Payment{Wallet: "w", RequestID: fmt.Sprint(sequence - s.offset), Status: api.StatusRefused, DecidedAt: eventTime}
		payment.Intent.Payee.Chain = api.ChainSolana
		event := api.Event{Sequence: sequence, Time: eventTime, Payment: payment}
		if s.editEvent != nil {
			s.editEvent(&event)
		}
		page.Items = append(page.Items, event)
	}
	return page, page.LastSequence, nil
}

// receiver verifies webhooks with the standard library, and counts them.
type receiver struct {
	*httptest.Server
	attemptCount, acceptedCount, distinctCount atomic.Int64
	acceptedIDs                                sync.Map
}

func startReceiver(t *testing.T, getStatus func(*Message) int) *receiver {
	r := new(receiver)
	r.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		var message Message
		if err := must(standardwebhooks.NewWebhook(testSecret)).Verify(body, request.Header); err != nil || json.Unmarshal(body, &message) != nil {
			t.Errorf("webhook %s is invalid: %v", body, err)
		}
		status := getStatus(&message)
		if status == http.StatusOK {
			if _, isRepeated := r.acceptedIDs.Swap(request.Header.Get("webhook-id"), true); !isRepeated {
				r.distinctCount.Add(1)
			}
			r.acceptedCount.Add(1)
		}
		r.attemptCount.Add(1)
		writer.Header().Set("Location", "/other")
		writer.WriteHeader(status)
	}))
	t.Cleanup(r.Close)
	return r
}

func acceptAll(*Message) int { return http.StatusOK }

func formatEndpoint(business, url string) string {
	return fmt.Sprintf("[[endpoint]]\nbusiness = %q\nurl = %q\nsecret = %q\nprivate = true\n", business, url, testSecret)
}

func writeConfig(t *testing.T, text string) *Config {
	path := filepath.Join(t.TempDir(), "notify.toml")
	must(0, os.WriteFile(path, []byte(text), 0o600))
	return must(LoadConfig(path))
}

func startService(t *testing.T, settings *Config, source Source) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() {
		result <- (&Service{Config: settings, Source: source, StartedAt: eventTime, Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}).Run(ctx)
	}()
	stop = sync.OnceFunc(func() {
		cancel()
		must(0, <-result)
	})
	t.Cleanup(stop)
	return stop
}

func readSavedSequence(settings *Config, endpointID string) uint64 {
	store := &cursorStore{path: settings.StateFile}
	must(0, store.load(api.Hash{}))
	return store.state.Cursors[endpointID].After
}

func TestRejectedMessageHoldsOnlyTheCursor(t *testing.T) {
	slowtest.SkipIfShort(t)
	var isRepaired atomic.Bool
	r := startReceiver(t, func(message *Message) int {
		if message.Data.Payment.RequestID == "7" && !isRepaired.Load() {
			return http.StatusBadRequest
		}
		return http.StatusOK
	})
	settings := writeConfig(t, formatEndpoint("acme", r.URL))
	stop := startService(t, settings, fakeSource{eventCount: 200})
	waitUntil(t, "all others are delivered", func() bool { return r.distinctCount.Load() == 199 && readSavedSequence(settings, "acme") == 6 })
	stop()
	isRepaired.Store(true)
	startService(t, settings, fakeSource{eventCount: 200})
	waitUntil(t, "the cursor is at the end", func() bool { return readSavedSequence(settings, "acme") == 200 })
	if count := r.distinctCount.Load(); count != 200 {
		t.Errorf("got %d distinct IDs, expected 200", count)
	}
}

func TestHungEndpointDelaysNoOther(t *testing.T) {
	slowtest.SkipIfShort(t)
	release := make(chan struct{})
	defer close(release)
	hung, live := startReceiver(t, func(*Message) int { <-release; return http.StatusOK }), startReceiver(t, acceptAll)
	settings := writeConfig(t, formatEndpoint("acme", hung.URL)+formatEndpoint("acme", live.URL)+`name = "live"`)
	startService(t, settings, fakeSource{eventCount: 300})
	waitUntil(t, "the live endpoint has all messages", func() bool { return readSavedSequence(settings, "acme/live") == 300 })
	if count, sequence := live.distinctCount.Load(), readSavedSequence(settings, "acme"); count != 300 || sequence != 0 {
		t.Errorf("the live endpoint has %d messages and the hung one's cursor is %d, expected 300 and 0", count, sequence)
	}
}

func TestRecoveryRepeatsMessagesUnderTheirIDs(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, editEvent := range map[string]func(*api.Event){
		"refusals": nil,
		"one payment waits repeatedly in one millisecond": func(event *api.Event) {
			event.Payment.RequestID, event.Payment.Status, event.Payment.DecidedAt = "order", api.StatusPendingApproval, time.Time{}
		},
		"one vote recurs in one millisecond": func(event *api.Event) { event.Payment, event.PendingChange = nil, new(api.Change) },
		"signatures are recorded again after the recovery": func(event *api.Event) {
			event.Time = event.Time.Add(time.Duration(event.Sequence) * time.Millisecond)
			event.Payment.Status, event.CapWarnings = api.StatusSigned, []api.CapWarning{{Name: api.CapDaily}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startReceiver(t, acceptAll)
			settings := writeConfig(t, formatEndpoint("acme", r.URL))
			for _, source := range []fakeSource{{eventCount: 5, editEvent: editEvent}, {eventCount: 8, offset: 1000, editEvent: editEvent}} {
				stop := startService(t, settings, source)
				waitUntil(t, "the cursor is at the end", func() bool { return readSavedSequence(settings, "acme") == source.offset+source.eventCount })
				stop()
			}
			if r.distinctCount.Load() != 8 || r.acceptedCount.Load() != 13 {
				t.Errorf("got %d messages with %d IDs, expected 13 with 8", r.acceptedCount.Load(), r.distinctCount.Load())
			}
		})
	}
}

func TestFailedAttemptIsRetriedAndFilterApplies(t *testing.T) {
	slowtest.SkipIfShort(t)
	var hasFailed atomic.Bool
	retried := startReceiver(t, func(*Message) int {
		if hasFailed.Swap(true) {
			return http.StatusOK
		}
		return http.StatusServiceUnavailable
	})
	filtered := startReceiver(t, acceptAll)
	settings := writeConfig(t, formatEndpoint("a", retried.URL)+formatEndpoint("b", filtered.URL)+`events = ["cap.warning"]`)
	startService(t, settings, fakeSource{eventCount: 1})
	waitUntil(t, "both cursors are at the end", func() bool { return readSavedSequence(settings, "a")+readSavedSequence(settings, "b") == 2 })
	if retried.attemptCount.Load() != 2 || filtered.attemptCount.Load() != 0 {
		t.Errorf("got %d and %d attempts, expected 2 and 0", retried.attemptCount.Load(), filtered.attemptCount.Load())
	}
	if _, err := openCursorStore(settings.StateFile, api.Hash{}); err == nil {
		t.Error("a second process opened the state file")
	}
	if err := (&cursorStore{path: settings.StateFile}).load(api.Hash{1}); err == nil {
		t.Error("another cluster's cursors were accepted")
	}
}

func TestResultsOfOneAttempt(t *testing.T) {
	page, _, _ := fakeSource{eventCount: 1}.GetAlertPage(t.Context(), "", api.EventCursor{}, 0)
	message := &listMessages(api.Hash{}, &Endpoint{Business: "acme"}, &page.Items[0], 0)[0]
	for _, test := range []struct {
		status                     int
		original, replacement, err string
		attemptCount               int64
	}{
		{http.StatusNoContent, "secret = ", fmt.Sprintf("secret = %q\nprevious_secret = ", otherSecret), "<nil>", 1},
		{http.StatusTemporaryRedirect, "", "", "answered 307", 1},
		{http.StatusGone, "", "", errEndpointGone.Error(), 1},
		{http.StatusOK, "http:", "https:", "set private = true", 0},
	} {
		r := startReceiver(t, func(*Message) int { return test.status })
		endpoint := &writeConfig(t, strings.Replace(formatEndpoint("acme", r.URL), test.original, test.replacement, 1)).Endpoints[0]
		endpoint.IsPrivate = test.attemptCount > 0
		if _, err := sendMessage(t.Context(), newTransport(endpoint, 0), endpoint, message); !strings.Contains(fmt.Sprint(err), test.err) || r.attemptCount.Load() != test.attemptCount {
			t.Errorf("%+v gave error %v after %d requests", test, err, r.attemptCount.Load())
		}
	}
	inAnHour := time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)
	if parseRetryAfter("120") != 2*time.Minute || parseRetryAfter("soon") != 0 || parseRetryAfter(inAnHour) < 50*time.Minute {
		t.Error("Retry-After is not read as seconds or as a date")
	}
}

func TestCursorPrecedesEveryUndeliveredMessage(t *testing.T) {
	var published uint64
	random, tracker := rand.New(rand.NewPCG(3, 4)), progressTracker{setCursor: func(cursor api.EventCursor) { published = cursor.After }}
	var sequences []uint64
	var confirmations []func()
	for sequence := uint64(1); sequence <= 2000; sequence++ {
		for range random.IntN(3) {
			sequences, confirmations = append(sequences, sequence), append(confirmations, tracker.startDelivery())
		}
		tracker.advanceCursor(api.EventCursor{After: sequence})
		for range min(random.IntN(4), len(sequences)) {
			index := random.IntN(len(sequences))
			confirmations[index]()
			sequences, confirmations = slices.Delete(sequences, index, index+1), slices.Delete(confirmations, index, index+1)
		}
		if expected := slices.Min(append(slices.Clone(sequences), sequence+1)) - 1; published != expected {
			t.Fatalf("after event %d the cursor is %d, expected %d", sequence, published, expected)
		}
	}
}

func TestConfigErrorsNameTheCauseAndNoSecret(t *testing.T) {
	valid := formatEndpoint("acme", "https://example.com/token")
	for text, expected := range map[string]string{
		"":                                  "found 0 [[endpoint]]",
		valid + valid:                       "give each its own name",
		valid + `events = ["payment.paid"]`: `"payment.paid"`,
		"console_url = \"example.com\"\n" + valid:                            "console_url: origin",
		valid + `events = []`:                                                "events is empty",
		valid + `previous_secret = "abcd"`:                                   "previous_secret must be",
		strings.Replace(valid, "secret", "secrets", 1):                       "line 4: unknown key endpoint.secrets",
		strings.Replace(valid, "acme", "a b", 1):                             "business",
		strings.NewReplacer("https", "http", "true", "false").Replace(valid): "url must be",
	} {
		_, err := parseConfig([]byte(text))
		if actual := fmt.Sprint(err); !strings.Contains(actual, expected) || strings.Contains(actual, "abcd") || strings.Contains(actual, "/token") {
			t.Errorf("%q gave error %v, expected %q without a secret", text, err, expected)
		}
	}
}

func FuzzParseConfig(f *testing.F) {
	f.Add([]byte(formatEndpoint("acme", "https://example.com") + `events = ["cap.warning"]`))
	f.Fuzz(func(t *testing.T, data []byte) {
		settings, err := parseConfig(data)
		if err != nil {
			return
		}
		for i := range settings.Endpoints {
			if request, err := newSignedRequest(t.Context(), &settings.Endpoints[i], new(Message)); err != nil || request.Header.Get("webhook-signature") == "" {
				t.Errorf("%q is valid, but gives no signed request: %v", data, err)
			}
		}
	})
}
