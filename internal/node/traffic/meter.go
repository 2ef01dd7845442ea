// Package traffic counts and times the requests that clients make to a node, and samples their keys.
package traffic

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/protocol/apierror"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

const (
	// Window is the period that the lists of keys and tokens describe.
	Window = time.Minute
	// slotCount is the number of parts in which a token's counts leave the Window.
	slotCount = 12
	// maxLabelCount bounds the values of the label "token". A token that is idle for labelLifetime loses its own.
	maxLabelCount = 100
	labelLifetime = time.Hour
	// The upper bounds of the buckets double from firstBucketBound.
	firstBucketBound = 500 * time.Microsecond
	bucketCount      = 16
)

// No token's name has parentheses.
const (
	noToken, certificateToken, otherToken = "(none)", "(certificate)", "(other)"

	codeOK, codeCanceled apierror.Code = "ok", "canceled"
)

var (
	requestsDescription = prometheus.NewDesc("rootdiff_requests_total", "Answered requests of clients.", []string{"operation", "code", "token"}, nil)
	secondsDescription  = prometheus.NewDesc("rootdiff_request_seconds_total", "Time from the arrival of those requests to their answers.",
		[]string{"operation", "code", "token"}, nil)
	durationDescription = prometheus.NewDesc("rootdiff_request_duration_seconds", "Time from the arrival of a request to its answer.", []string{"operation"}, nil)
)

// Meter is the record of one node, and a prometheus.Collector. It is safe for concurrent use. A nil Meter records no call.
type Meter struct {
	startedAt time.Time
	keys      keySampler

	mutex      sync.Mutex // Guards the fields below.
	tokens     map[string]*tokenRecord
	labelCount int
	// otherSeries is shared by the tokens without a label.
	otherSeries map[seriesKey]*total
	histograms  map[string]*histogram
	prunedAt    time.Duration
}

type seriesKey struct {
	operation string
	code      apierror.Code
}

type total struct {
	count   uint64
	seconds float64
}

type histogram struct {
	total
	// counts is not cumulative. Its last element has the durations above every bound.
	counts [bucketCount + 1]uint64
}

type tokenRecord struct {
	// series is nil for a token without a label.
	series map[seriesKey]*total
	usedAt time.Duration
	slots  [slotCount]tokenSlot
}

type tokenSlot struct {
	// number counts the slots since Meter.startedAt.
	number                                             int64
	requestCount, failureCount, writeCount, writeBytes uint64
}

// observation describes count requests with the same result.
type observation struct {
	seriesKey
	elapsed time.Duration
	count   uint64
}

// NewMeter returns an empty Meter.
func NewMeter() *Meter {
	m := &Meter{startedAt: time.Now(), tokens: map[string]*tokenRecord{}, otherSeries: map[seriesKey]*total{}, histograms: map[string]*histogram{}}
	m.keys.interval.Store(1)
	return m
}

func (m *Meter) getTime() time.Duration { return time.Since(m.startedAt) }

func getSlotNumber(now time.Duration) int64 { return int64(now / (Window / slotCount)) }

func getTokenName(principal auth.Principal) string {
	switch {
	case principal.IsToken:
		return principal.Name
	case principal.Rights == 0 || principal.Rights&auth.Peer != 0:
		return noToken
	}
	return certificateToken
}

// RecordCall counts the request of ctx, which has ended with err. operation must come from a fixed set.
func (m *Meter) RecordCall(ctx context.Context, operation string, startedAt time.Time, err error) {
	if m == nil {
		return
	}
	code := codeOK
	if err != nil {
		code = apierror.Convert(auth.ExplainCancellation(ctx, err)).Code
	}
	// That is how a client ends a stream, and no failure.
	if (code == apierror.Unavailable || code == apierror.Internal) && errors.Is(context.Cause(ctx), context.Canceled) {
		code = codeCanceled
	}
	m.record(getTokenName(auth.GetPrincipal(ctx)), []observation{{seriesKey{operation, code}, time.Since(startedAt), 1}}, 0, 0)
}

// RecordWrites adds to the puts and deletes of a principal whose request RecordCall counts.
func (m *Meter) RecordWrites(principal auth.Principal, writeCount, byteCount int) {
	if m != nil {
		m.record(getTokenName(principal), nil, writeCount, byteCount)
	}
}

// isFailure is false for the codes that are ordinary answers.
func isFailure(code apierror.Code) bool {
	return code != codeOK && code != codeCanceled && code != apierror.NotFound && code != apierror.ConditionFailed
}

func (m *Meter) record(tokenName string, observations []observation, writeCount, writeBytes int) {
	now := m.getTime()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	token := m.tokens[tokenName]
	if token == nil {
		token = m.addToken(tokenName, now)
	}
	number := getSlotNumber(now)
	slot, series := &token.slots[number%slotCount], token.series
	if slot.number != number {
		*slot = tokenSlot{number: number}
	}
	if series == nil {
		series = m.otherSeries
	}
	token.usedAt = now
	slot.writeCount += uint64(writeCount)
	slot.writeBytes += uint64(writeBytes)
	for _, o := range observations {
		slot.requestCount += o.count
		if isFailure(o.code) {
			slot.failureCount += o.count
		}
		getOrCreate(series, o.seriesKey).add(o)
		durations := getOrCreate(m.histograms, o.operation)
		durations.add(o)
		durations.counts[min(bits.Len64(uint64(max(o.elapsed-1, 0)/firstBucketBound)), bucketCount)] += o.count
	}
}

func (t *total) add(o observation) {
	t.count += o.count
	t.seconds += float64(o.count) * o.elapsed.Seconds()
}

func getOrCreate[Key comparable, Value any](values map[Key]*Value, key Key) *Value {
	value := values[key]
	if value == nil {
		value = new(Value)
		values[key] = value
	}
	return value
}

// addToken first drops the idle tokens. It requires the mutex.
func (m *Meter) addToken(name string, now time.Duration) *tokenRecord {
	if now-m.prunedAt >= Window {
		m.prunedAt = now
		for name, token := range m.tokens {
			if token.series == nil && now-token.usedAt > Window {
				delete(m.tokens, name)
			} else if now-token.usedAt > labelLifetime {
				delete(m.tokens, name)
				m.labelCount--
			}
		}
	}
	token := &tokenRecord{}
	if m.labelCount < maxLabelCount {
		token.series = map[seriesKey]*total{}
		m.labelCount++
	}
	m.tokens[name] = token
	return token
}

// ListTokens returns the tokens that were used within the Window, in no order.
func (m *Meter) ListTokens() (list []*rootdiffv1.TokenTraffic) {
	number := getSlotNumber(m.getTime())
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for name, token := range m.tokens {
		sum := &rootdiffv1.TokenTraffic{Name: name}
		for _, slot := range token.slots {
			if slot.number > number-slotCount {
				sum.RequestCount += slot.requestCount
				sum.FailureCount += slot.failureCount
				sum.WriteCount += slot.writeCount
				sum.WriteBytes += slot.writeBytes
			}
		}
		if cmp.Or(sum.RequestCount, sum.WriteCount) > 0 {
			list = append(list, sum)
		}
	}
	return list
}

// Describe implements prometheus.Collector.
func (m *Meter) Describe(output chan<- *prometheus.Desc) {
	output <- requestsDescription
	output <- secondsDescription
	output <- durationDescription
}

// Collect implements prometheus.Collector. It holds the mutex only to copy the counts.
func (m *Meter) Collect(output chan<- prometheus.Metric) {
	type labelledTotal struct {
		seriesKey
		total
		token string
	}
	var totals []labelledTotal
	copySeries := func(token string, series map[seriesKey]*total) {
		for key, sum := range series {
			totals = append(totals, labelledTotal{key, *sum, token})
		}
	}
	histograms := map[string]histogram{}
	m.mutex.Lock()
	copySeries(otherToken, m.otherSeries)
	for name, token := range m.tokens {
		copySeries(name, token.series)
	}
	for operation, durations := range m.histograms {
		histograms[operation] = *durations
	}
	m.mutex.Unlock()

	for _, t := range totals {
		output <- prometheus.MustNewConstMetric(requestsDescription, prometheus.CounterValue, float64(t.count), t.operation, string(t.code), t.token)
		output <- prometheus.MustNewConstMetric(secondsDescription, prometheus.CounterValue, t.seconds, t.operation, string(t.code), t.token)
	}
	for operation, durations := range histograms {
		buckets, cumulativeCount := map[float64]uint64{}, uint64(0)
		for index, count := range durations.counts[:bucketCount] {
			cumulativeCount += count
			buckets[(firstBucketBound << index).Seconds()] = cumulativeCount
		}
		output <- prometheus.MustNewConstHistogram(durationDescription, durations.count, durations.seconds, buckets, operation)
	}
}
