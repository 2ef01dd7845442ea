//go:build clients

// Package clients is the conformance suite of the Python and TypeScript packages. .ci/clients installs them and runs it.
package clients

import (
	"bufio"
	"context"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

const (
	shardCount  = 8
	waitTimeout = time.Minute
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// language has a package that is installed in its own subdirectory of $ROOTDIFF_CLIENTS_DIRECTORY, beside its driver.
type language struct{ name, interpreter, extension string }

var languages = []language{{"python", "./venv/bin/python", ".py"}, {"typescript", "node", ".mjs"}}

func runForEachLanguage(t *testing.T, test func(*testing.T, language)) {
	for _, l := range languages {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			test(t, l)
		})
	}
}

func (l language) newCommand(t testing.TB, arguments ...string) *exec.Cmd {
	directory := os.Getenv("ROOTDIFF_CLIENTS_DIRECTORY")
	require.NotEmpty(t, directory, "run these tests with .ci/clients")
	command := exec.CommandContext(t.Context(), l.interpreter, arguments...)
	command.Dir = filepath.Join(directory, l.name)
	return command
}

// object has the names of the Python package, which the TypeScript driver converts.
type object = map[string]any

// request is a call of the package. Its bytes are passed as strings if PrefersText is set, and the package can represent them so.
type request struct {
	Call        string   `json:"call"`
	PrefersText bool     `json:"prefers_text"`
	Key         []byte   `json:"key,omitempty"`
	Value       []byte   `json:"value,omitempty"`
	Keys        [][]byte `json:"keys,omitempty"`
	Writes      []write  `json:"writes,omitempty"`
	Options     object   `json:"options,omitempty"`
}

type write struct {
	Kind       string  `json:"kind,omitempty"`
	Key        []byte  `json:"key,omitempty"`
	Value      []byte  `json:"value,omitempty"`
	Operations []write `json:"operations,omitempty"`
	Options    object  `json:"options,omitempty"`
}

func newPut(key, value string, options object) write {
	return write{Kind: "put", Key: []byte(key), Value: []byte(value), Options: options}
}

// message is a line from a driver. A call ends with a Result, or with a Code, which is "usage" for an exception of the language.
// Before that, a follow sends the other fields, and waits for {"result"} or {"error"} after each but Status.
type message struct {
	Result        json.RawMessage
	Code, Message string

	Batch      *batch
	Load       bool
	Assignment *struct{ Shards []uint32 }
	Status     *status
}

type driver struct {
	t       testing.TB
	process *os.Process
	input   io.Writer
	output  *json.Decoder
}

// startDriver runs a program with one client, whose constructor gets config.
func (l language) startDriver(t testing.TB, config object) *driver {
	encoded, err := json.Marshal(config)
	require.NoError(t, err)
	command := l.newCommand(t, "driver"+l.extension, string(encoded))
	command.Stderr = t.Output()
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	return &driver{t, command.Process, input, json.NewDecoder(bufio.NewReader(output))}
}

func (d *driver) tryCall(call request) (answer message, err error) {
	if err = json.NewEncoder(d.input).Encode(call); err == nil {
		err = d.output.Decode(&answer)
	}
	return answer, err
}

// call decodes the result into result, unless that is nil.
func (d *driver) call(call request, result any) {
	d.t.Helper()
	answer, err := d.tryCall(call)
	require.NoError(d.t, err)
	require.Empty(d.t, answer.Code, answer.Message)
	if result != nil {
		require.NoError(d.t, json.Unmarshal(answer.Result, result))
	}
}

// expectError returns the message.
func (d *driver) expectError(code string, call request) string {
	d.t.Helper()
	answer, err := d.tryCall(call)
	require.NoError(d.t, err)
	require.Equal(d.t, code, answer.Code, answer.Message)
	return answer.Message
}

type fixture struct {
	*localcluster.Cluster
	store *client.Client
	urls  []string
}

func startFixture(t testing.TB, config localcluster.Config) fixture {
	f := fixture{Cluster: clustertest.Start(t, config)}
	scheme, clientConfig := "http://", client.Config{Endpoints: f.Endpoints(), Timeout: waitTimeout}
	if config.TLS {
		scheme, clientConfig.TLS = "https://", f.GetAdministratorTLS()
	}
	for _, node := range f.Nodes() {
		f.urls = append(f.urls, scheme+node.HTTPAddress)
	}
	var err error
	f.store, err = client.New(clientConfig)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.store.Close()) })
	return f
}

func (f fixture) readContents(t *testing.T, prefix string) map[string]string {
	contents := map[string]string{}
	for record, err := range f.store.Scan(t.Context(), client.ScanOptions{Prefix: []byte(prefix)}) {
		require.NoError(t, err)
		contents[string(record.Key)] = string(record.Value)
	}
	return contents
}

func (f fixture) waitUntilReady(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.NoError(t, f.WaitUntilReady(ctx))
}

func waitUntil(t *testing.T, expectation string, isMet func() bool) {
	t.Helper()
	require.Eventually(t, isMet, waitTimeout, 20*time.Millisecond, expectation)
}
