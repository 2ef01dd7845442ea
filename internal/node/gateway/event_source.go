package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
)

// reconnectDelay, less jitter, replaces the delay of an EventSource, which is 3 to 5 s in browsers.
const reconnectDelay = time.Second

// appendStreamPreamble appends the fields that precede the first event of a response to request. The HTML
// standard lets an event without an "id" clear the last event ID of an earlier connection, so it is repeated.
func appendStreamPreamble(buffer []byte, request *http.Request) []byte {
	buffer = fmt.Appendf(buffer, "retry: %d\n", wait.AddJitter(reconnectDelay).Milliseconds())
	if id := request.Header.Get("Last-Event-ID"); id != "" {
		buffer = appendIDLine(buffer, id)
	}
	return buffer
}

// KeepEventSourcesOpen returns a handler that turns a temporary refusal of an EventSource by next into
// status 200 with an error event. An EventSource reconnects after a stream ends, but never after another status.
func KeepEventSourcesOpen(next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		isEventStream := request.URL.Path == "/v1/watch" || request.URL.Path == "/v1/follow"
		if !isEventStream || request.Method != http.MethodGet || !strings.Contains(request.Header.Get("Accept"), contentTypeEvents) {
			next.ServeHTTP(response, request)
			return
		}
		recorder := &refusalRecorder{ResponseWriter: response}
		next.ServeHTTP(recorder, request)
		if recorder.isRefused {
			response.Header().Set("Content-Type", contentTypeEvents)
			response.Header().Set("Cache-Control", "no-store")
			response.Header().Del("Content-Length")
			event := append(appendStreamPreamble(nil, request), errorEventPrefix...)
			_, _ = response.Write(endEvent(append(event, bytes.TrimSpace(recorder.body)...))) // Nothing can be reported to a reader that is gone.
		}
	})
}

// refusalRecorder withholds a response whose status asks for a retry, and passes on all others.
type refusalRecorder struct {
	http.ResponseWriter
	isRefused bool
	body      []byte
}

func (r *refusalRecorder) WriteHeader(status int) {
	r.isRefused = status == http.StatusTooManyRequests || status >= http.StatusInternalServerError
	if !r.isRefused {
		r.ResponseWriter.WriteHeader(status)
	}
}

func (r *refusalRecorder) Write(data []byte) (int, error) {
	if !r.isRefused {
		return r.ResponseWriter.Write(data)
	}
	r.body = append(r.body, data...)
	return len(data), nil
}

// Unwrap serves http.ResponseController.
func (r *refusalRecorder) Unwrap() http.ResponseWriter { return r.ResponseWriter }
