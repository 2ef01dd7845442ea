//go:build clients

package clients

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
	"github.com/fourwinds-freight/rootdiff/tree"
)

type record struct {
	Key, Value []byte
	ValueHash  string `json:"value_hash"`
}

type outcome struct {
	Generation uint64
	Changed    bool
	Code       string
}

func TestRecords(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	for name, test := range map[string]func(*testing.T, language, fixture){
		"EveryByteSurvives": testEveryByteSurvives, "WritesHaveResults": testWritesHaveResults, "LargeCallsAreDivided": testLargeCallsAreDivided,
		"DirectAndQueuedWritesKeepTheirOrder": testDirectAndQueuedWritesKeepTheirOrder,
		"MistakesAreRefused":                  testMistakesAreRefused, "ManualStartsAProgram": testManualStartsAProgram,
	} {
		t.Run(name, func(t *testing.T) { runForEachLanguage(t, func(t *testing.T, l language) { test(t, l, f) }) })
	}
	t.Run("ForkedProcessHasItsOwnQueue", func(t *testing.T) {
		languages[0].startDriver(t, object{"endpoints": f.urls}).call(request{Call: "put_in_child", Key: []byte("forked")}, nil)
		require.Equal(t, map[string]string{"forked": "child"}, f.readContents(t, "forked"))
	})
}

func testEveryByteSurvives(t *testing.T, l language, f fixture) {
	d := l.startDriver(t, object{"endpoints": f.urls})
	samples := []string{"", "parcels/FW1", "../a b+c&d=%41#?", "\"\\\n\x00\u2028", "\ufeffø€😀\ufffd", "\xff", "ø\xc3", "\xed\xb2\x80", "\xc0\x80", "\xf4\x90\x80\x80😀"}
	for _, prefersText := range []bool{false, true} {
		prefix, expected := fmt.Sprintf("%s/%t/", l.name, prefersText), map[string]string{}
		for index, sample := range samples {
			key, value := []byte(prefix+sample), []byte(samples[(index+1)%len(samples)])
			d.call(request{Call: "put", PrefersText: prefersText, Key: key, Value: value}, nil)
			expected[string(key)] = string(value)
			var read, scanned []*record
			d.call(request{Call: "get_many", PrefersText: prefersText, Keys: [][]byte{key, []byte("absent")}}, &read)
			require.Equal(t, []*record{{key, value, tree.HashValue(value).String()}, nil}, read)
			d.call(request{Call: "scan", PrefersText: prefersText, Key: key, Options: object{"limit": 1}}, &scanned)
			require.Equal(t, []*record{{key, value, ""}}, scanned)
		}
		require.Equal(t, expected, f.readContents(t, prefix))
		copied := newDatabase(t, true)
		l.startConsumer(t, f.urls, copied, object{"prefixes": []string{prefix}})
		copied.waitUntilEqual(expected)
	}
}

func testWritesHaveResults(t *testing.T, l language, f fixture) {
	d, key := l.startDriver(t, object{"endpoints": f.urls}), "{results-"+l.name+"}"
	var first, repeated outcome
	put := request{Call: "put", Key: []byte(key), Value: []byte("1"), Options: object{"if_absent": true, "idempotency_key": key}}
	d.call(put, &first)
	d.call(put, &repeated)
	require.True(t, first.Changed)
	require.Equal(t, first, repeated)
	d.expectError("condition_failed", request{Call: "delete", Key: []byte(key), Options: object{"if_value_hash": tree.HashValue(nil).String()}})
	d.call(request{Call: "batch", Writes: []write{{Kind: "check", Key: []byte(key), Options: object{"if_present": true}}, newPut(key+"a", "a", object{"if_absent": false})}}, nil)

	writes := []write{
		newPut(key, "2", object{"if_value_hash": tree.HashValue([]byte("1")).String()}), newPut(key, "refused", object{"if_absent": true}),
		newPut(key, "refused", object{"if_value_hash": nil}), newPut(key, "refused", object{"idempotency_key": ""}), newPut(key, strings.Repeat("v", 1<<20+1), nil),
		newPut(key, "refused", object{"depth": 33}), {Operations: []write{{Kind: "delete", Key: []byte(key + "a")}, newPut(key+"b", "b", nil)}, Options: object{"depth": 1}},
	}
	var outcomes []outcome
	d.call(request{Call: "write_many", Writes: writes, Options: object{"return_errors": true}}, &outcomes)
	for index, code := range []string{"", "condition_failed", "invalid_argument", "invalid_argument", "too_large", "write_loop", ""} {
		require.Equal(t, outcome{outcomes[index].Generation, code == "", code}, outcomes[index], "write %d", index)
	}
	for _, call := range []string{"write_many", "writer"} {
		d.expectError("condition_failed", request{Call: call, Writes: writes[1:]})
	}
	// Another writer's failure is not this one's.
	d.call(request{Call: "writer", Writes: []write{newPut(key+"c", "c", nil)}}, nil)
	require.Equal(t, map[string]string{key: "2", key + "b": "b", key + "c": "c"}, f.readContents(t, key))
}

func testDirectAndQueuedWritesKeepTheirOrder(t *testing.T, l language, f fixture) {
	d, chain := l.startDriver(t, object{"endpoints": f.urls}), newWriteChain("mixed-"+l.name+"/", 10)
	for round := range 20 {
		d.call(request{Call: "writer", PrefersText: round%2 == 0, Writes: chain.drawWrites(40), Options: object{"direct_interval": 2 + round%5}}, nil)
	}
	require.Equal(t, chain.contents, f.readContents(t, chain.prefix))
}

func testLargeCallsAreDivided(t *testing.T, l language, f fixture) {
	const keyCount = 12_000
	d, prefix := l.startDriver(t, object{"endpoints": f.urls}), "large-"+l.name+"/"
	var writes []write
	var keys [][]byte
	for index := range keyCount {
		value := fmt.Sprint(index)
		if index >= keyCount-34 {
			value = strings.Repeat("€", 1<<20/3)
		}
		writes = append(writes, newPut(fmt.Sprintf("%s%05d", prefix, index), value, nil))
		keys = append(keys, writes[index].Key)
	}
	d.call(request{Call: "writer", PrefersText: true, Writes: writes}, nil)
	var read []record
	d.call(request{Call: "get_many", Keys: keys}, &read)
	require.True(t, slices.EqualFunc(writes, read, func(w write, r record) bool { return slices.Equal(w.Key, r.Key) && slices.Equal(w.Value, r.Value) }))

	var recordCount int
	d.call(request{Call: "count", Key: []byte(prefix)}, &recordCount)
	require.Equal(t, keyCount, recordCount)
	d.call(request{Call: "scan", Key: []byte(prefix), Options: object{"reverse": true, "keys_only": true, "after_key": prefix + "11000"}}, &read)
	slices.Reverse(read)
	require.True(t, slices.EqualFunc(keys[:11_000], read, func(key []byte, r record) bool { return slices.Equal(key, r.Key) && len(r.Value) == 0 }))
	d.expectError("resnapshot", request{Call: "scan", Key: []byte(prefix), Options: object{"at": "2001-01-01T00:00:00+01:00"}})
}

func testMistakesAreRefused(t *testing.T, l language, f fixture) {
	put := request{Call: "put", Key: []byte("mistake")}
	for expected, config := range map[string]object{
		"HOST:7401":   {"endpoints": []string{"127.0.0.1:7401"}},
		"without /v1": {"endpoints": []string{f.urls[0] + "/v1"}},
		"unencrypted": {"endpoints": []string{"http://node.invalid:7401"}, "token": "secret"},
		"U+200B":      {"endpoints": f.urls, "token": "secret\u200b"},
		"at most":     {"endpoints": f.urls, "timeout": 600},
	} {
		require.Contains(t, l.startDriver(t, config).expectError("usage", put), expected)
	}
	d := l.startDriver(t, object{"endpoints": f.urls})
	d.expectError("usage", request{Call: "put", Key: put.Key, Options: object{"if_missing": true}})
	if l.name == "python" {
		// It would be encoded as Infinity, which is not JSON, and fail every write of the shared request.
		d.expectError("usage", request{Call: "put", Key: put.Key, Options: object{"depth": json.Number("1e999")}})
	}
	d.expectError("usage", request{Call: "follow", Options: object{"prefix": "a"}})
	d.expectError("usage", request{Call: "follow", Options: object{"group": "mistake", "store_cursors": true}})
	d.expectError("invalid_argument", request{Call: "follow", Options: object{"shards": []int{shardCount}}})

	// A server that is no node neither acknowledges a write nor hides a key.
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "{}") }))
	defer server.Close()
	d = l.startDriver(t, object{"endpoints": []string{server.URL}, "timeout": 0.2})
	d.expectError("outcome_unknown", put)
	for _, call := range []string{"get_many", "count"} {
		require.Contains(t, d.expectError("unavailable", request{Call: call, Keys: [][]byte{put.Key}}), "not from a rootdiff node")
	}
	port, reservation, err := localcluster.ReservePort()
	require.NoError(t, err)
	defer reservation.Close()
	l.startDriver(t, object{"endpoints": []string{"http://" + localcluster.FormatAddress(port)}, "timeout": 0.2}).expectError("unavailable", put)
	require.Empty(t, f.readContents(t, "mistake"))
}

// testManualStartsAProgram runs the first program of the package's README.md, and compares its output with its comments.
func testManualStartsAProgram(t *testing.T, l language, f fixture) {
	manual, err := os.ReadFile(filepath.Join("../../clients", l.name, "README.md"))
	require.NoError(t, err)
	program := regexp.MustCompile("(?s)```(?:python|ts)\n(.*?)```").FindStringSubmatch(string(manual))[1]
	program = strings.NewReplacer("http://127.0.0.1:7401", f.urls[0], "parcels/", l.name+"-parcels/").Replace(program)
	command := l.newCommand(t, "manual"+l.extension)
	require.NoError(t, os.WriteFile(filepath.Join(command.Dir, command.Args[1]), []byte(program), 0o600))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	expected := ""
	for _, match := range regexp.MustCompile(`(?:#|//) Prints (.*)`).FindAllStringSubmatch(program, -1) {
		expected += match[1] + "\n"
	}
	require.NotEmpty(t, expected)
	require.Equal(t, expected, string(output))
}

func TestTokensAndTLS(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1, TLS: true})
	files, otherDirectory := f.GetAdministratorFiles(), t.TempDir()
	runCommand := func(t *testing.T, arguments ...string) string {
		output, err := exec.CommandContext(t.Context(), clustertest.GetBinary(t), arguments...).Output()
		require.NoError(t, err)
		return string(output)
	}
	adminFlags := []string{"--endpoints", f.Endpoints()[0], "--cacert", files.Authority, "--cert", files.Certificate, "--key", files.Key}
	runCommand(t, "cert", "create-ca", "--dir", otherDirectory)
	runForEachLanguage(t, func(t *testing.T, l language) {
		prefix := l.name + "/"
		token := runCommand(t, append([]string{"token", "create", l.name, "--rights", "read,write", "--prefix", prefix}, adminFlags...)...)
		d := l.startDriver(t, object{"endpoints": f.urls, "token": token, "ca_file": files.Authority})
		d.expectError("permission_denied", request{Call: "put", Key: []byte("other")})
		d.expectError("permission_denied", request{Call: "follow"})

		// The rate limit refuses the tail of each attempt.
		runCommand(t, append([]string{"token", "set", l.name, "--write-rate", "1000"}, adminFlags...)...)
		chain := newWriteChain(prefix, 20)
		d.call(request{Call: "writer", Writes: chain.drawWrites(2500)}, nil)
		require.Equal(t, chain.contents, f.readContents(t, prefix))

		count := request{Call: "count", Key: []byte(prefix)}
		l.startDriver(t, object{"endpoints": f.urls, "token": token[:len(token)-3], "ca_file": files.Authority}).expectError("unauthenticated", count)
		distrusting := l.startDriver(t, object{"endpoints": f.urls, "token": token, "ca_file": filepath.Join(otherDirectory, "ca.crt"), "timeout": 0.5})
		require.Contains(t, distrusting.expectError("unavailable", request{Call: "put", Key: []byte(prefix)}), "certificate")
	})
}
