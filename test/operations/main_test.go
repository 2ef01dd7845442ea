//go:build cluster

package operations

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster/clustertest"
)

const waitTimeout = 2 * time.Minute

func TestMain(m *testing.M) { clustertest.Main(m) }

type cluster struct {
	*localcluster.Cluster
	t *testing.T
}

// startCluster makes the test parallel and starts three nodes in three zones.
func startCluster(t *testing.T, config localcluster.Config) *cluster {
	t.Parallel()
	config.Zones, config.Environment = []string{"a", "b", "c"}, []string{"GOMAXPROCS=2"}
	c := &cluster{clustertest.Start(t, config), t}
	require.NoError(t, c.WaitUntilReplicated(c.newContext()))
	return c
}

func (c *cluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *cluster) newClient() *client.Client {
	store, err := client.New(client.Config{Endpoints: c.Endpoints()})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = store.Close() })
	return store
}

func (c *cluster) waitUntil(check func(*assert.CollectT)) {
	c.t.Helper()
	require.EventuallyWithT(c.t, check, waitTimeout, 200*time.Millisecond)
}

// runCommand runs rootdiff against the cluster. After a failure, output includes standard error.
func (c *cluster) runCommand(arguments ...string) (output string, exitCode int) {
	var stderr bytes.Buffer
	command := exec.CommandContext(c.newContext(), clustertest.GetBinary(c.t), append(arguments, "--endpoints", strings.Join(c.Endpoints(), ","))...)
	command.Stderr = &stderr
	stdout, err := command.Output()
	if exitError, ok := errors.AsType[*exec.ExitError](err); ok {
		return string(stdout) + stderr.String(), exitError.ExitCode()
	}
	require.NoError(c.t, err)
	return string(stdout), 0
}

func (c *cluster) requireExitCode(expected int, arguments ...string) string {
	c.t.Helper()
	output, exitCode := c.runCommand(arguments...)
	require.Equal(c.t, expected, exitCode, "%v: %s", arguments, output)
	return output
}

func (c *cluster) decodeOutput(t require.TestingT, result any, arguments ...string) {
	output, exitCode := c.runCommand(append(arguments, "-o", "json")...)
	require.Zero(t, exitCode, output)
	require.NoError(t, json.Unmarshal([]byte(output), result))
}

func (c *cluster) formatID(index int) string { return strconv.Itoa(int(c.Nodes()[index].ID)) }

// readMetrics returns the node's samples by series.
func (c *cluster) readMetrics(index int) map[string]float64 {
	body, err := c.Nodes()[index].Fetch(c.newContext(), "/metrics")
	require.NoError(c.t, err)
	samples := map[string]float64{}
	for line := range strings.Lines(string(body)) {
		if fields := strings.Fields(line); len(fields) == 2 {
			samples[fields[0]], err = strconv.ParseFloat(fields[1], 64)
			require.NoError(c.t, err)
		}
	}
	return samples
}

// sumMetric adds a series over the running nodes.
func (c *cluster) sumMetric(name string) (sum float64) {
	for index := range c.Nodes() {
		if c.IsRunning(index) {
			sum += c.readMetrics(index)[name]
		}
	}
	return sum
}
