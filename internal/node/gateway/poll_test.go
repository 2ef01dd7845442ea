package gateway_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	rootdiffv1 "github.com/fourwinds-freight/rootdiff/api/rootdiff/v1"
	"github.com/fourwinds-freight/rootdiff/internal/security/auth"
)

type polledBatch struct {
	Shard          uint32
	PreviousCursor string `json:"previous_cursor"`
	Cursor         string
	Changes        []struct{ Kind, Key, Value string }
}

type pollResponse struct {
	Batches      []polledBatch
	CaughtUp     bool `json:"caught_up"`
	Continuation string
	Assignment   *struct {
		Shards []uint32
		Member string
	}
}

// poller keeps a copy by polling over HTTP.
type poller struct {
	parameters url.Values
	// With hasStoredCursors, cursors are those of the last response.
	hasStoredCursors bool
	cursors          map[uint32]string
	contents         map[string]string
	changeCount      int
}

func newPoller(parameters url.Values) *poller {
	return &poller{parameters: parameters, cursors: map[uint32]string{}, contents: map[string]string{}}
}

func (p *poller) sendPoll(f *fixture, wait string) (response pollResponse) {
	form := maps.Clone(p.parameters)
	form["cursor"], form["wait"] = slices.Collect(maps.Values(p.cursors)), []string{wait}
	require.NoError(f.t, json.Unmarshal([]byte(f.send("POST /v1/poll", form.Encode()).readText()), &response))
	return response
}

func (p *poller) applyResponse(t *testing.T, response pollResponse) {
	if p.hasStoredCursors {
		clear(p.cursors)
	}
	for _, batch := range response.Batches {
		require.True(t, p.hasStoredCursors || p.cursors[batch.Shard] == batch.PreviousCursor)
		for _, change := range batch.Changes {
			_, found := p.contents[change.Key]
			require.True(t, p.hasStoredCursors || found == (change.Kind != "add"), "%s of %s", change.Kind, change.Key)
			p.contents[change.Key] = change.Value
		}
		p.cursors[batch.Shard], p.changeCount = batch.Cursor, p.changeCount+len(batch.Changes)
	}
	if response.Assignment != nil {
		p.parameters.Set("member", response.Assignment.Member)
	}
}

// pollUntil polls the fixtures in turn until the copy equals expected.
func (p *poller) pollUntil(expected map[string]string, fixtures ...*fixture) {
	for index := 0; !maps.Equal(expected, p.contents); index++ {
		f := fixtures[index%len(fixtures)]
		p.applyResponse(f.t, p.sendPoll(f, "100ms"))
	}
}

func (p *poller) pollUntilCaughtUp(f *fixture) {
	for response := (pollResponse{}); !response.CaughtUp; p.applyResponse(f.t, response) {
		response = p.sendPoll(f, "100ms")
	}
}

func (f *fixture) putPolledValues(expected map[string]string, prefix string, keyCount int, value string) {
	for index := range keyCount {
		key := fmt.Sprint(prefix, index)
		require.NoError(f.t, f.client.PutAsync(f.ctx, []byte(key), []byte(value), nil))
		expected[key] = value
	}
	require.NoError(f.t, f.client.Flush(f.ctx))
}

func testPollSkipsStates(t *testing.T, f *fixture) {
	const keyCount, roundCount = 20, 30
	p, expected := newPoller(url.Values{"prefix": {"polled/"}}), map[string]string{}
	for _, value := range []string{"snapshot", "first diff"} {
		f.putPolledValues(expected, "polled/", keyCount, value)
		p.pollUntil(expected, f)
	}
	p.pollUntilCaughtUp(f)
	startedAt, response := time.Now(), p.sendPoll(f, "0.2")
	require.GreaterOrEqual(t, time.Since(startedAt), 200*time.Millisecond)
	require.True(t, response.CaughtUp)
	require.Empty(t, response.Batches)

	p.changeCount = 0
	for round := range roundCount {
		f.putPolledValues(expected, "polled/", keyCount, fmt.Sprint(round))
		time.Sleep(10 * time.Millisecond)
	}
	p.pollUntil(expected, f)
	require.LessOrEqual(t, p.changeCount, 4*keyCount)

	// These exceed what a session accepts between polls, and one response.
	f.putPolledValues(expected, "polled/", 100, strings.Repeat("v", 20_000))
	time.Sleep(time.Second)
	p.pollUntilCaughtUp(f)
	require.True(t, maps.Equal(expected, p.contents), "caught_up preceded changes")
}

func testPollSurvivesLostResponsesAndOtherNodes(t *testing.T, f *fixture) {
	other := newFixture(t, f.client, auth.Unrestricted)
	for name, parameters := range map[string]url.Values{
		"alone": {}, "own": {"group": {"polled-own"}, "member": {"1"}}, "stored": {"group": {"polled-stored"}},
	} {
		prefix, expected := "repolled-"+name+"/", map[string]string{}
		parameters.Set("prefix", prefix)
		p := newPoller(parameters)
		p.hasStoredCursors = name == "stored"
		for round := range 3 {
			// The first round exceeds one response.
			f.putPolledValues(expected, prefix, 40, fmt.Sprint(round, strings.Repeat("v", 20_000/(round+1))))
			for round > 0 {
				response := p.sendPoll(f, "10s")
				if slices.ContainsFunc(response.Batches, func(batch polledBatch) bool { return len(batch.Changes) > 0 }) {
					break // It is lost.
				}
				p.applyResponse(t, response)
			}
			if name == "alone" {
				p.pollUntil(expected, f, other)
			} else {
				p.pollUntil(expected, f)
			}
		}
	}
}

func testPollOfMemberHonorsRewoundCursors(t *testing.T, f *fixture) {
	p, expected := newPoller(url.Values{"prefix": {"rewound/"}, "group": {"polled-rewound"}, "member": {"1"}}), map[string]string{}
	f.putPolledValues(expected, "rewound/", 20, "value")
	p.pollUntil(expected, f)
	p.pollUntilCaughtUp(f)
	// A poll with a damaged cursor ends the session, so that the next one starts with current cursors and sends no batch.
	form := maps.Clone(p.parameters)
	form.Set("cursor", "damaged")
	f.send("POST /v1/poll", form.Encode()).requireError(http.StatusBadRequest, "invalid_argument")
	for assignedCount := 0; assignedCount < shardCount; {
		response := p.sendPoll(f, "100ms")
		if p.applyResponse(t, response); response.Assignment != nil {
			assignedCount = len(response.Assignment.Shards)
		}
	}

	restarted := newPoller(p.parameters)
	for pollCount := 0; pollCount < 50 && len(restarted.contents) < len(expected); pollCount++ {
		restarted.applyResponse(t, restarted.sendPoll(f, "100ms"))
	}
	require.Equal(t, expected, restarted.contents)
}

func testPollSurvivesALostFirstResponse(t *testing.T, f *fixture) {
	expected := map[string]string{}
	f.putPolledValues(expected, "first-lost/", 20, "value")
	p := newPoller(url.Values{"prefix": {"first-lost/"}, "group": {"first-lost"}})
	p.hasStoredCursors = true
	lost := p.sendPoll(f, "1s")
	require.Empty(t, lost.Batches)
	require.False(t, lost.CaughtUp)
	p.pollUntil(expected, f)
	require.NotEqual(t, lost.Assignment.Member, p.parameters.Get("member"))
	// Any response may be the first that arrives.
	for range 2 {
		response := p.sendPoll(f, "0")
		p.applyResponse(t, response)
		require.Len(t, response.Assignment.Shards, shardCount)
	}
}

func testPollContinuation(t *testing.T, f *fixture) {
	p, expected := newPoller(url.Values{"prefix": {"continued/"}}), map[string]string{}
	continuation := ""
	for round := range 3 {
		f.putPolledValues(expected, "continued/", 20, fmt.Sprint(round))
		for !maps.Equal(expected, p.contents) {
			var response pollResponse
			require.NoError(t, json.Unmarshal([]byte(f.send("POST /v1/poll", "prefix=continued/&wait=1&continuation="+continuation).readText()), &response))
			if continuation != "" {
				f.send("POST /v1/poll", "prefix=continued/&continuation="+continuation).requireError(http.StatusNotFound, "not_found")
			}
			p.applyResponse(t, response)
			continuation = response.Continuation
		}
	}
	f.send("POST /v1/poll", "prefix=other/&continuation="+continuation).requireError(http.StatusNotFound, "not_found")
	f.send("POST /v1/poll", "prefix=continued/&cursor="+p.cursors[0]+"&continuation="+continuation).requireError(http.StatusBadRequest, "invalid_argument")
	f.putPolledValues(expected, "continued/", 20, "with cursors")
	p.pollUntil(expected, f)
}

func testPollOverGRPC(t *testing.T, f *fixture) {
	request := &rootdiffv1.PollRequest{Follow: &rootdiffv1.FollowRequest{Prefixes: [][]byte{[]byte("{grpc-polled}")}, OldValues: true}}
	for index, value := range []string{"1", "2", "3"} {
		f.putValue("{grpc-polled}key", value)
		response, err := f.store.Poll(f.ctx, request)
		require.NoError(t, err)
		batch := response.Batches[len(response.Batches)-1]
		require.Equal(t, []any{value, []string{"", "1", "2"}[index], true}, []any{string(batch.Changes[0].Value), string(batch.Changes[0].OldValue), batch.CaughtUp})
		request.Follow.Cursors = []string{batch.Cursor}
	}
	request.WaitMs, request.Follow.OldValues = proto.Uint32(0), false
	response, err := f.store.Poll(f.ctx, request)
	require.NoError(t, err)
	require.Equal(t, []any{0, true}, []any{len(response.Batches), response.CaughtUp})

	for _, form := range []string{"wait=soon", "wait=-1", "wait=6m", "cursor=damaged", "prefix=wider&cursor=" + request.Follow.Cursors[0], "member=1"} {
		f.send("POST /v1/poll", form).requireError(http.StatusBadRequest, "invalid_argument")
	}
}
