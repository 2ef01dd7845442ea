package gateway

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/fourwinds-freight/rootdiff/internal/node/admission"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/wire"
)

const (
	bodyReadTimeout = time.Minute
	// maxListLength bounds the parameters of a form, and the items of a parameter. An empty item takes 1 byte encoded and 16 decoded.
	maxListLength = 1 << 16
	// drainTimeout bounds how long an oversized body is discarded before the refusal. Many clients
	// report a reset connection instead of the response if it closes while they are still sending.
	drainTimeout = 250 * time.Millisecond
)

// query holds the parameters of a request. Each getter consumes its parameter, and the first failure is
// kept for finish, so that no parameter is silently ignored.
type query struct {
	values     url.Values
	knownNames []string
	err        error
}

// addEncoded parses one parameter at a time, because url.ParseQuery refuses more than 10,000.
func (q *query) addEncoded(encoded string) error {
	parameterCount := strings.Count(encoded, "&") + 1
	if parameterCount > maxListLength {
		return newInvalidArgument("the request has %d parameters, expected at most %d", parameterCount, maxListLength)
	}
	if q.values == nil {
		q.values = url.Values{}
	}
	for parameter := range strings.SplitSeq(encoded, "&") {
		parsed, err := url.ParseQuery(parameter)
		if err != nil {
			return newInvalidArgument("parameters are malformed: %v", err)
		}
		for name, values := range parsed {
			q.values[name] = append(q.values[name], values...)
		}
	}
	return nil
}

func (q *query) fail(format string, arguments ...any) {
	if q.err == nil {
		q.err = newInvalidArgument(format, arguments...)
	}
}

func (q *query) takeAll(name string) []string {
	values := q.values[name]
	delete(q.values, name)
	q.knownNames = append(q.knownNames, name)
	return values
}

func (q *query) takeOptional(name string) (value string, found bool) {
	values := q.takeAll(name)
	if len(values) > 1 {
		q.fail("parameter %q is given %d times, expected at most once", name, len(values))
	}
	if len(values) == 0 {
		return "", false
	}
	return strings.Clone(values[0]), true // A stream would keep its whole form in memory.
}

func (q *query) takeString(name string) string {
	value, _ := q.takeOptional(name)
	return value
}

// takeText is takeString for a string field of a message.
func (q *query) takeText(name string) string {
	value := q.takeString(name)
	if !utf8.ValidString(value) {
		q.fail("parameter %q is %.80q, expected UTF-8", name, value)
	}
	return value
}

func (q *query) takeBool(name string) bool {
	text, found := q.takeOptional(name)
	value, err := strconv.ParseBool(text)
	if found && err != nil {
		q.fail("parameter %q is %q, expected true or false", name, text)
	}
	return value
}

func (q *query) takeNumber(name string, bitSize int) uint64 {
	if text, found := q.takeOptional(name); found {
		return q.parseNumber(name, text, bitSize)
	}
	return 0
}

func (q *query) parseNumber(name, text string, bitSize int) uint64 {
	value, err := strconv.ParseUint(text, 10, bitSize)
	if err != nil {
		q.fail("%s is %q, expected an unsigned %d-bit integer", name, text, bitSize)
	}
	return value
}

// takeList accepts both repetition and commas. An empty parameter is an empty list.
func (q *query) takeList(name string) (items []string) {
	for _, value := range q.takeAll(name) {
		err := wire.CheckSize("item count of parameter "+name, len(items)+strings.Count(value, ",")+1, maxListLength)
		if err != nil {
			q.err = cmp.Or(q.err, err)
			return nil
		}
		if value != "" {
			items = append(items, strings.Split(value, ",")...)
		}
	}
	return items
}

func (q *query) takeShards() (shards []uint32) {
	for _, text := range q.takeList("shards") {
		shards = append(shards, uint32(q.parseNumber("shard", text, 32)))
	}
	return shards
}

func (q *query) takePrefixes() [][]byte { return q.takeFilter("prefix") }

func (q *query) takeFilter(name string) (prefixes [][]byte) {
	for _, prefix := range q.takeAll(name) {
		prefixes = append(prefixes, []byte(prefix))
	}
	return prefixes
}

// finish returns the first failure, or an error for a parameter that no getter consumed.
func (q *query) finish() error {
	if len(q.values) > 0 {
		q.fail("parameter %q is unknown; this route takes %q", slices.Min(slices.Collect(maps.Keys(q.values))), q.knownNames)
	}
	return q.err
}

// checkBodyHeaders refuses a partial or encoded body, which would otherwise be stored as the whole value.
func (e *httpCall) checkBodyHeaders() error {
	if ranges := e.request.Header.Values("Content-Range"); ranges != nil {
		return newInvalidArgument("Content-Range is %q, expected none: a write replaces the whole value", ranges[0])
	}
	for _, encoding := range e.request.Header.Values("Content-Encoding") {
		if encoding != "" && !strings.EqualFold(encoding, "identity") {
			return newInvalidArgument("Content-Encoding is %q, expected none: a body is not decoded", encoding)
		}
	}
	return nil
}

// receiveBody reads up to maxBytes of the body, each after it is reserved in e.account. A body of unknown
// length reserves in doubling steps.
func (e *httpCall) receiveBody(maxBytes int) (body []byte, err error) {
	stepBytes := shortReadBytes
	if e.request.ContentLength >= 0 {
		stepBytes = int(e.request.ContentLength) + 1 // The extra byte lets a read report the end.
	}
	for ; err == nil && len(body) < maxBytes; stepBytes = len(body) {
		stepBytes = min(stepBytes, maxBytes-len(body))
		if err := e.account.ReserveRequest(e.request.Context(), admission.GetPriority(len(body)+stepBytes), stepBytes, writeReserveTimeout); err != nil {
			e.discardBody()
			return nil, err
		}
		body = append(make([]byte, 0, len(body)+stepBytes), body...)
		isEvicted := e.account.RunUpload(func() {
			for err == nil && len(body) < cap(body) {
				var byteCount int
				byteCount, err = e.request.Body.Read(body[len(body):cap(body)])
				body = body[:len(body)+byteCount]
			}
		}, func() { _ = http.NewResponseController(e.response).SetReadDeadline(time.Unix(1, 0)) })
		if isEvicted {
			e.response.Header().Set("Connection", "close")
			return nil, apierror.New(apierror.Overloaded, "the request body stalled after %d bytes while this node was short of memory", len(body))
		}
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, newInvalidArgument("request body is incomplete after %d bytes: %v", len(body), err)
	}
	return body, nil
}

// readBody returns the request's body, or too_large without buffering more than limitBytes. The body stays
// reserved in e.account.
func (e *httpCall) readBody(subject string, limitBytes int) ([]byte, error) {
	if err := e.checkBodyHeaders(); err != nil {
		return nil, err
	}
	controller := http.NewResponseController(e.response)
	if size := e.request.ContentLength; size > int64(limitBytes) {
		e.discardBody()
		return nil, wire.CheckSize(subject+" size in bytes", int(size), limitBytes)
	}
	if err := controller.SetReadDeadline(time.Now().Add(bodyReadTimeout)); err != nil {
		return nil, err
	}
	body, err := e.receiveBody(limitBytes + 1)
	if err != nil {
		return nil, err
	}
	if len(body) <= limitBytes {
		return body, controller.SetReadDeadline(time.Time{})
	}
	drainedBytes, err := e.drainBody()
	if err != nil {
		return nil, apierror.New(apierror.TooLarge, "%s size in bytes is at least %d, limit is %d", subject, len(body)+drainedBytes, limitBytes)
	}
	return nil, wire.CheckSize(subject+" size in bytes", len(body)+drainedBytes, limitBytes)
}

// discardBody precedes a refusal. A client that sent Expect has not begun its body.
func (e *httpCall) discardBody() {
	if e.request.Header.Get("Expect") == "" {
		_, _ = e.drainBody()
	}
}

func (e *httpCall) drainBody() (byteCount int, err error) {
	e.response.Header().Set("Connection", "close")
	if err := http.NewResponseController(e.response).SetReadDeadline(time.Now().Add(drainTimeout)); err != nil {
		return 0, err
	}
	count, err := io.Copy(io.Discard, e.request.Body)
	return int(count), err
}

// hasBody reports whether the request's body has at least one byte, or fails to end.
func (e *httpCall) hasBody() bool {
	if e.request.ContentLength >= 0 {
		return e.request.ContentLength > 0
	}
	_, err := e.readBody("request body", 0)
	return err != nil
}
