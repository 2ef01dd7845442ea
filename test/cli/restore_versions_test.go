package cli_test

import (
	"bufio"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
)

// readClientVersion returns the version of the first batch of a new fenced group of the shell's long-lived client.
func (s shell) readClientVersion(group string) (version uint64) {
	errRead := errors.New("the first batch is read")
	options := client.FollowOptions{Group: group, StoreCursors: true, FencedSink: true}
	require.ErrorIs(s, s.client.Follow(s.Context(), options, func(_ context.Context, batch *client.Batch) error {
		version = batch.Version
		return client.StopFollow(errRead)
	}), errRead)
	return version
}

// readHTTPVersion returns the version of the first batch from the node's embedded client.
func (s shell) readHTTPVersion() uint64 {
	topology, err := s.withCluster(s.cluster).client.GetTopology(s.Context())
	require.NoError(s, err)
	request, err := http.NewRequestWithContext(s.Context(), http.MethodGet, "http://"+topology.Nodes[0].HttpAddress+"/v1/follow", nil)
	require.NoError(s, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(s, err)
	defer response.Body.Close()
	for reader := bufio.NewReader(response.Body); ; {
		line, err := reader.ReadString('\n')
		require.NoError(s, err)
		if data, isData := strings.CutPrefix(line, "data:"); isData && strings.Contains(data, `"version"`) {
			return uint64(s.parseObject(data)["version"].(float64))
		}
	}
}

func TestVersionsRiseAcrossARestore(t *testing.T) {
	for name, sourceLead := range map[string]time.Duration{"the target is older": 0, "the source is an hour ahead": time.Hour} {
		t.Run(name, func(t *testing.T) {
			target := newBulkShell(t)
			target.readHTTPVersion()
			target.readClientVersion("early")
			source := target.withEmptyCluster(1)
			if sourceLead > 0 {
				require.NoError(t, source.client.RaiseVersions(t.Context(), uint64(time.Now().Add(sourceLead).UnixMicro())))
			}
			source.runCommand("put", "key", "saved")
			source.runCommand("backup", "create", "backup")
			for index := range 10 {
				source.runCommand("put", "key", strconv.Itoa(index))
			}
			lastVersion := source.readHTTPVersion()
			target.runCommand("backup", "restore", "backup")
			version := target.readHTTPVersion()
			require.Greater(t, version, lastVersion)
			require.Equal(t, version, target.readClientVersion("late"))

			target.runCommand("backup", "restore", "backup")
			require.Equal(t, version, target.readHTTPVersion(), "running consumers would not learn of a second rise")
		})
	}
}
