package gateway

import (
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fourwinds-freight/rootdiff/internal/base/recycle"
	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/jsonform"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

const (
	contentTypeJSON   = "application/json"
	contentTypeLines  = "application/x-ndjson"
	contentTypeEvents = "text/event-stream"
	contentTypeValue  = "application/octet-stream"
	// writeChunkBytes is how much a reader must accept within a send timeout.
	writeChunkBytes = 64 << 10
	// resetTimeout is how long a write may outlast its deadline before its connection is closed.
	resetTimeout = time.Second
)

// httpCall is one HTTP request and its response.
type httpCall struct {
	request  *http.Request
	response http.ResponseWriter
	account  *admission.Account
	query    query
	// pathArgument is the key or the shard in the path.
	pathArgument string
	// streamType is the content type of the streamed response once its header is sent.
	streamType string
	// isCompressed is true if a streamed response is, or will be, Zstandard.
	isCompressed bool
}

type handlersByMethod map[string]func(*Gateway, *httpCall) error

var (
	keyHandlers = handlersByMethod{
		http.MethodGet: (*Gateway).serveGet, http.MethodHead: (*Gateway).serveGet,
		http.MethodPut: (*Gateway).serveWrite, http.MethodDelete: (*Gateway).serveWrite,
	}
	diffHandlers   = handlersByMethod{http.MethodGet: (*Gateway).serveDiff}
	rangesHandlers = handlersByMethod{http.MethodGet: (*Gateway).serveRanges, http.MethodPost: (*Gateway).serveRanges}
	handlersByPath = map[string]handlersByMethod{
		"/v1/kv":         keyHandlers,
		"/v1/batch":      {http.MethodPost: (*Gateway).serveBatch},
		"/v1/write-many": {http.MethodPost: (*Gateway).serveWriteMany},
		"/v1/get-many":   {http.MethodPost: (*Gateway).serveGetMany},
		"/v1/scan":       {http.MethodGet: (*Gateway).serveScan},
		"/v1/history":    {http.MethodGet: (*Gateway).serveHistory},
		"/v1/shards":     {http.MethodGet: (*Gateway).serveShards},
		"/v1/locate":     {http.MethodGet: (*Gateway).serveLocate},
		"/v1/watch":      {http.MethodGet: (*Gateway).serveWatch, http.MethodPost: (*Gateway).serveWatch},
		"/v1/expiry":     {http.MethodGet: (*Gateway).serveListExpiryRules, http.MethodPost: (*Gateway).serveAddExpiryRule, http.MethodDelete: (*Gateway).serveRemoveExpiryRule},
		"/v1/seek":       {http.MethodPost: (*Gateway).serveSeek},
		"/v1/poll":       {http.MethodPost: (*Gateway).servePoll},
		"/v1/confirm":    {http.MethodPost: (*Gateway).serveConfirm},
		"/v1/follow":     {http.MethodGet: (*Gateway).serveFollow, http.MethodPost: (*Gateway).serveFollow},
	}
)

func findRoute(path string) (handlers handlersByMethod, pathArgument string) {
	if key, found := strings.CutPrefix(path, "/v1/kv/"); found {
		return keyHandlers, key
	}
	if rest, found := strings.CutPrefix(path, "/v1/shards/"); found {
		if shard, found := strings.CutSuffix(rest, "/diff"); found {
			return diffHandlers, shard
		}
		if shard, found := strings.CutSuffix(rest, "/ranges"); found {
			return rangesHandlers, shard
		}
	}
	return handlersByPath[path], ""
}

// getOperationName returns the name of the equivalent gRPC method in the metrics. request has a route and a handler.
func getOperationName(request *http.Request) string {
	name := strings.TrimPrefix(request.URL.Path, "/v1/")
	switch isKey := strings.HasPrefix(name, "kv"); {
	case isKey && request.Method == http.MethodPut:
		return "put"
	case isKey && request.Method == http.MethodDelete:
		return "delete"
	case isKey:
		return "get"
	case name == "shards":
		return "list_shards"
	case name == "expiry":
		return map[string]string{http.MethodGet: "list_expiry_rules", http.MethodPost: "add_expiry_rule", http.MethodDelete: "remove_expiry_rule"}[request.Method]
	case name == "seek":
		return "seek_consumer"
	case name == "confirm":
		return "confirm_cursors"
	case strings.HasSuffix(name, "/diff"):
		return "diff"
	case strings.HasSuffix(name, "/ranges"):
		return "read_ranges"
	}
	return strings.Clone(strings.ReplaceAll(name, "-", "_")) // The meter must not retain the request line.
}

func (g *Gateway) serveHTTP(response http.ResponseWriter, request *http.Request) {
	response.Header().Set("X-Content-Type-Options", "nosniff")
	response.Header().Set("Cache-Control", "no-store")
	e := &httpCall{request: request, response: response, account: g.budget.OpenAccount(request.Context(), nil)}
	defer e.account.Close()
	var handlers handlersByMethod
	handlers, e.pathArgument = findRoute(request.URL.Path)
	if handlers == nil {
		e.writeError(apierror.New(apierror.NotFound, "path %q is not a route", request.URL.Path))
		return
	}
	handler := handlers[request.Method]
	if handler == nil {
		methods := strings.Join(slices.Sorted(maps.Keys(handlers)), ", ")
		response.Header().Set("Allow", methods)
		e.writeJSON(http.StatusMethodNotAllowed, jsonform.AppendError(nil, newInvalidArgument("method is %s, expected %s", request.Method, methods)))
		return
	}
	startedAt, operation := time.Now(), getOperationName(request)
	switch operation {
	case "put", "delete", "batch", "write_many":
		g.httpWriteCount.Add(1)
		defer g.httpWriteCount.Add(-1)
	}
	err := e.reserveParameters(admission.GetHeaderBytes(request))
	if err == nil {
		err = e.query.addEncoded(request.URL.RawQuery)
	}
	if err == nil {
		err = handler(g, e)
	}
	g.traffic.RecordCall(request.Context(), operation, startedAt, err)
	if err != nil {
		e.writeError(auth.ExplainCancellation(request.Context(), err))
	}
}

func (e *httpCall) writeJSON(status int, body []byte) {
	e.writeBody(status, contentTypeJSON, append(body, '\n'))
}

func (e *httpCall) writeBody(status int, contentType string, body []byte) {
	e.response.Header().Set("Content-Type", contentType)
	e.response.Header().Set("Content-Length", strconv.Itoa(len(body)))
	e.response.WriteHeader(status)
	_ = e.writeWithTimeout(body, dataPolicy) // Nothing can be reported to a reader that is gone.
}

// writeError sends err with its status, or as the last item of a stream that has begun.
func (e *httpCall) writeError(err error) {
	switch e.streamType {
	case contentTypeLines:
		_ = e.writeStream(contentTypeLines, append(jsonform.AppendError(nil, err), '\n'), watchPolicy)
	case contentTypeEvents:
		_ = e.writeStream(contentTypeEvents, endEvent(jsonform.AppendError([]byte(errorEventPrefix), err)), watchPolicy)
	default:
		apierror.WriteHTTP(e.response, err)
	}
}

// writeStream sends and recycles a part of a streamed response, and before the first part the header.
func (e *httpCall) writeStream(contentType string, data []byte, policy sendPolicy) error {
	if e.streamType == "" {
		e.streamType = contentType
		e.response.Header().Set("Content-Type", contentType)
		e.response.Header().Set("X-Accel-Buffering", "no") // Reverse proxies must not hold events back.
		if e.isCompressed {
			e.response.Header().Set("Content-Encoding", "zstd")
		}
	}
	if e.isCompressed {
		plain := data
		data = compressFrames(plain)
		recycle.RecycleBuffer(plain)
	}
	defer recycle.RecycleBuffer(data)
	return e.writeWithTimeout(data, policy)
}

// writeWithTimeout writes and flushes data. After a timeout the connection is unusable.
func (e *httpCall) writeWithTimeout(data []byte, policy sendPolicy) error {
	e.account.BeginTransfer(cap(data))
	defer e.account.EndTransfer(cap(data))
	controller := http.NewResponseController(e.response)
	// In HTTP/2 the deadline only queues a reset of the stream, which a full socket never sends.
	disconnect := time.AfterFunc(policy.timeout+resetTimeout, func() {
		connection := e.account.FindConnection()
		if connection != nil {
			_ = connection.Close()
		}
	})
	defer disconnect.Stop()
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		disconnect.Reset(policy.timeout + resetTimeout)
		if err := controller.SetWriteDeadline(time.Now().Add(policy.timeout)); err != nil {
			return err
		}
		if _, err := e.response.Write(chunk); err != nil {
			return err
		}
	}
	if err := controller.Flush(); err != nil {
		return err
	}
	return controller.SetWriteDeadline(time.Time{})
}
