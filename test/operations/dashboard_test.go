//go:build cluster

package operations

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fourwinds-freight/rootdiff/client"
	"github.com/fourwinds-freight/rootdiff/internal/base/wait"
	"github.com/fourwinds-freight/rootdiff/internal/tools/localcluster"
)

// startPrometheus returns the address of a server that scrapes c as the job "parcels".
func (c *cluster) startPrometheus() string {
	var targets []string
	for _, node := range c.Nodes() {
		targets = append(targets, node.HTTPAddress)
	}
	directory := c.t.TempDir()
	configPath := filepath.Join(directory, "prometheus.yml")
	require.NoError(c.t, os.WriteFile(configPath, fmt.Appendf(nil,
		`scrape_configs: [{job_name: parcels, scrape_interval: 500ms, static_configs: [{targets: ["%s"]}]}]`, strings.Join(targets, `", "`)), 0o600))
	port, reservation, err := localcluster.ReservePort()
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = reservation.Close() })
	address := localcluster.FormatAddress(port)
	process, err := localcluster.StartProcess([]string{"prometheus", "--config.file", configPath, "--storage.tsdb.path", filepath.Join(directory, "data"),
		"--web.listen-address", address}, nil, filepath.Join(directory, "log"), func(err error) { c.t.Errorf("Prometheus exited: %v", err) })
	require.NoError(c.t, err)
	c.t.Cleanup(process.Kill)
	return address
}

func TestEveryQueryOfTheDashboardReturnsData(t *testing.T) {
	text, err := os.ReadFile("../../deploy/dashboard.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal(text, &dashboard))
	var queries []string
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.NewReplacer("$job", "parcels", "$__rate_interval", "1m").Replace(target.Expr))
		}
	}
	require.Len(t, queries, strings.Count(string(text), `"expr"`))

	c := startCluster(t, localcluster.Config{})
	address, store := c.startPrometheus(), c.newClient()
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	for _, options := range []client.FollowOptions{{Group: "billing"}, {ConsumerName: "display"}} {
		load.Go(func() {
			_ = store.Follow(t.Context(), options, func(context.Context, *client.Batch) error { return nil }) // It ends with the test.
		})
	}
	load.Go(func() {
		for index := 0; wait.Sleep(t.Context(), 20*time.Millisecond); index++ {
			_, _ = store.Put(t.Context(), fmt.Append(nil, "parcel/", index), []byte("loaded"))
			_, _ = c.Nodes()[0].Fetch(t.Context(), "/v1/scan?limit=invalid")
		}
	})

	type sample struct{ Value [2]any }
	c.waitUntil(func(collect *assert.CollectT) {
		for _, query := range queries {
			response, err := http.PostForm("http://"+address+"/api/v1/query", url.Values{"query": {query}})
			require.NoError(collect, err)
			var body struct {
				Error string
				Data  struct{ Result []sample }
			}
			err = json.NewDecoder(response.Body).Decode(&body)
			_ = response.Body.Close()
			require.NoError(collect, err)
			require.True(collect, slices.ContainsFunc(body.Data.Result, func(s sample) bool { return s.Value[1] != "NaN" }), "%s returns no number: %s", query, body.Error)
		}
	})
}
