// Package cli_test runs the rootdiff executable as a user would. The tests share one cluster and run
// one at a time; those that need an empty cluster start a single node.
package cli_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
	"github.com/fourwinds-freight/rootdiff/tree"
)

const (
	shardCount     = 4
	commandTimeout = time.Minute
)

// The documented exit codes.
const (
	exitFailure         = 1
	exitUsage           = 2
	exitNotFound        = 3
	exitConditionFailed = 4
	exitUnavailable     = 5
	exitResnapshot      = 6
)

var sharedCluster *localcluster.Cluster

func TestMain(m *testing.M) {
	defer func() {
		if sharedCluster != nil {
			_ = sharedCluster.Stop()
		}
	}()
	clustertest.Main(m)
}

// shell runs commands against one cluster, in the test's working directory.
type shell struct {
	*testing.T
	cluster   *localcluster.Cluster
	client    *client.Client
	directory string
	stdin     string
}

func newShell(t *testing.T) shell {
	if sharedCluster == nil {
		ctx, cancel := context.WithTimeout(t.Context(), 2*commandTimeout)
		defer cancel()
		var err error
		sharedCluster, err = localcluster.Start(ctx, localcluster.Config{Binary: clustertest.GetBinary(t), Temporary: true, ShardCount: shardCount})
		require.NoError(t, err)
	}
	t.Cleanup(func() { require.NoError(t, sharedCluster.Err()) })
	return shell{T: t, directory: t.TempDir()}.withCluster(sharedCluster)
}

func (s shell) withCluster(cluster *localcluster.Cluster) shell {
	store, err := client.New(client.Config{Endpoints: cluster.Endpoints(), Timeout: commandTimeout})
	require.NoError(s, err)
	s.Cleanup(func() { _ = store.Close() })
	s.cluster, s.client = cluster, store
	return s
}

func (s shell) withEmptyCluster(shardCount int) shell {
	return s.withCluster(clustertest.Start(s.T, localcluster.Config{NodeCount: 1, ShardCount: shardCount}))
}

func (s shell) withStdin(text string) shell {
	s.stdin = text
	return s
}

func (s shell) newCommand(arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(s.Context(), commandTimeout)
	s.Cleanup(cancel)
	command := exec.CommandContext(ctx, clustertest.GetBinary(s.T), arguments...)
	command.Dir, command.Stdin = s.directory, strings.NewReader(s.stdin)
	command.Env = []string{"ROOTDIFF_ENDPOINTS=" + strings.Join(s.cluster.Endpoints(), ","), "ROOTDIFF_TIMEOUT=30s", "GORACE=atexit_sleep_ms=0", "TMPDIR=" + s.TempDir()}
	return command
}

func (s shell) expectExitCode(expected int, arguments ...string) (stdout, stderr string) {
	s.Helper()
	var output, errorOutput strings.Builder
	command := s.newCommand(arguments...)
	command.Stdout, command.Stderr = &output, &errorOutput
	err := command.Run()
	require.Equal(s, expected, command.ProcessState.ExitCode(), "rootdiff %.200q: %v\n%.2000s%s", arguments, err, &output, &errorOutput)
	return output.String(), errorOutput.String()
}

// runCommand returns the standard output of a command that must succeed.
func (s shell) runCommand(arguments ...string) string {
	s.Helper()
	stdout, _ := s.expectExitCode(0, arguments...)
	return stdout
}

func (s shell) runJSON(arguments ...string) map[string]any {
	s.Helper()
	return s.parseObject(s.runCommand(append(arguments, "-o", "json")...))
}

func (s shell) parseObject(line string) (object map[string]any) {
	s.Helper()
	require.NoError(s, json.Unmarshal([]byte(line), &object), line)
	return object
}

func (s shell) expectError(exitCode int, message string, arguments ...string) {
	s.Helper()
	_, stderr := s.expectExitCode(exitCode, arguments...)
	require.Contains(s, stderr, message)
}

// stream is a running command whose output is read line by line.
type stream struct {
	shell
	command *exec.Cmd
	output  *bufio.Reader
	// text is the output so far.
	text strings.Builder
}

func (s shell) startStream(arguments ...string) *stream {
	command := s.newCommand(arguments...)
	output, err := command.StdoutPipe()
	require.NoError(s, err)
	require.NoError(s, command.Start())
	return &stream{shell: s, command: command, output: bufio.NewReader(output)}
}

func (s *stream) readUntil(matches func(object map[string]any) bool) map[string]any {
	s.Helper()
	for {
		line, err := s.output.ReadString('\n')
		require.NoError(s, err)
		s.text.WriteString(line)
		if object := s.parseObject(line); matches(object) {
			return object
		}
	}
}

// stopProcess sends signal and returns the exit code.
func (s *stream) stopProcess(signal os.Signal) int {
	require.NoError(s, s.command.Process.Signal(signal))
	_ = s.command.Wait()
	return s.command.ProcessState.ExitCode()
}

func (s shell) waitUntil(condition func() bool) {
	s.Helper()
	require.Eventually(s, condition, commandTimeout, 10*time.Millisecond)
}

func (s shell) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s shell) writeFile(name, text string) string {
	require.NoError(s, os.WriteFile(s.getPath(name), []byte(text), 0o600))
	return name
}

func (s shell) readFile(name string) string {
	data, err := os.ReadFile(s.getPath(name))
	require.NoError(s, err)
	return string(data)
}

// readProgress returns the field "progress" of a state file, or nil if there is none yet.
func (s shell) readProgress(name string) any {
	var state struct{ Progress any }
	data, _ := os.ReadFile(s.getPath(name))
	_ = json.Unmarshal(data, &state)
	return state.Progress
}

func (s shell) listShards() []client.ShardRoot {
	shards, err := s.client.ListShards(s.Context())
	require.NoError(s, err)
	return shards
}

func (s shell) listRoots() (roots []tree.Hash) {
	for _, shard := range s.listShards() {
		roots = append(roots, shard.Root)
	}
	return roots
}

func (s shell) locateKey(key string) uint32 {
	shard, err := s.client.Locate(s.Context(), []byte(key))
	require.NoError(s, err)
	return shard
}

// putRecords writes recordCount binary records under prefix, and text that formats tend to alter.
func (s shell) putRecords(prefix string, recordCount int) {
	source := rand.NewChaCha8([32]byte{1})
	for index := range recordCount {
		data := make([]byte, 3+index%200)
		_, _ = source.Read(data)
		require.NoError(s, s.client.PutAsync(s.Context(), append(fmt.Appendf(nil, "%s%d/", prefix, index), data[:index%3]...), data[3:], nil))
	}
	for _, text := range []string{"=1+1", "007", "a\r\nb\r", " padded ", `"quoted",;`, "Zoë", "\ufeff", "key"} {
		require.NoError(s, s.client.PutAsync(s.Context(), []byte(text), []byte(text), nil))
	}
	require.NoError(s, s.client.PutAsync(s.Context(), []byte("largest"), bytes.Repeat([]byte{0xff}, 1<<20), nil))
	require.NoError(s, s.client.Flush(s.Context()))
}
