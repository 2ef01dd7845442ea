package rootdiffdriver

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/internal/bench"
	"github.com/fourwinds-freight/rootdiff/internal/rpc"
)

const (
	scrapeTimeout     = 10 * time.Second
	scrapeConcurrency = 32
	// maxProfileCount bounds the nodes that are profiled.
	maxProfileCount = 8
)

// counterNames maps the nodes' metrics to their names in a result.
var counterNames = map[string]string{
	"rootdiff_diff_nodes_read_total":          "diff_nodes_read",
	"rootdiff_diff_change_entries_read_total": "diff_change_entries_read",
	"rootdiff_diff_sent_bytes_total":          "diff_sent_bytes",
	"rootdiff_history_checkpoints_total":      "checkpoints",
	"rootdiff_history_compactions_total":      "compactions",
	"rootdiff_history_disk_bytes":             bench.RetainedBytesCounter,
	"rootdiff_log_written_bytes_total":        "log_written_bytes",
	"rootdiff_proposals_total":                "proposals",
	"rootdiff_elections_total":                "elections",
}

// fetchPath returns the body of a GET request to a node, with the client's credentials.
func (s *store) fetchPath(ctx context.Context, address, path string) ([]byte, error) {
	scheme := "http"
	if s.clientConfig.TLS != nil {
		scheme = "https"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, scheme+"://"+address+path, nil)
	if err != nil {
		return nil, err
	}
	if token := s.clientConfig.Token; token != "" && (s.clientConfig.TLS != nil || rpc.IsLoopback(address)) {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := (&http.Transport{TLSClientConfig: s.clientConfig.TLS, DisableKeepAlives: true, DisableCompression: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return io.ReadAll(response.Body)
}

// scrapeMetrics calls visit, never concurrently, with each sample of each node that answers.
func (s *store) scrapeMetrics(ctx context.Context, visit func(name string, value float64)) error {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	var mutex sync.Mutex
	var scrapers errgroup.Group
	scrapers.SetLimit(scrapeConcurrency)
	for _, address := range s.httpAddresses {
		scrapers.Go(func() error {
			body, err := s.fetchPath(ctx, address, "/metrics")
			mutex.Lock()
			defer mutex.Unlock()
			for line := range strings.Lines(string(body)) {
				name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
				if value, err := strconv.ParseFloat(text, 64); err == nil {
					visit(name, value)
				}
			}
			return err
		})
	}
	return scrapers.Wait()
}

func (s *store) ReadCounters(ctx context.Context) (map[string]float64, error) {
	counters := map[string]float64{}
	return counters, s.scrapeMetrics(ctx, func(metric string, value float64) {
		if name, found := counterNames[metric]; found {
			counters[name] += value
		}
	})
}

// ReadUsage reads a local cluster's from /proc, which is cheap and also covers paused and restarted nodes.
func (s *store) ReadUsage(ctx context.Context) (usage bench.Usage, err error) {
	if s.local == nil {
		err = s.scrapeMetrics(ctx, func(metric string, value float64) {
			switch metric {
			case "process_cpu_seconds_total":
				usage.CPUTime += time.Duration(value * float64(time.Second))
			case "process_resident_memory_bytes":
				usage.MaxRSSBytes = max(usage.MaxRSSBytes, int64(value))
			}
		})
		return usage, err
	}
	for index := range s.info.NodeCount {
		node, err := s.local.GetUsage(index)
		if err != nil {
			return bench.Usage{}, err
		}
		usage.CPUTime, usage.MaxRSSBytes = usage.CPUTime+node.CPUTime, max(usage.MaxRSSBytes, node.RSSBytes)
	}
	return usage, nil
}

// CaptureProfiles saves nodeN.pprof and, at its end, nodeN-heap.pprof.
func (s *store) CaptureProfiles(ctx context.Context, directory string, duration time.Duration) error {
	var profilers errgroup.Group
	for index, address := range s.httpAddresses[:min(len(s.httpAddresses), maxProfileCount)] {
		saveProfile := func(path, suffix string) error {
			profile, err := s.fetchPath(ctx, address, "/debug/pprof/"+path)
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(directory, fmt.Sprintf("node%d%s.pprof", index+1, suffix)), profile, 0o640)
		}
		profilers.Go(func() error {
			if err := saveProfile(fmt.Sprintf("profile?seconds=%d", max(int(duration.Seconds()), 1)), ""); err != nil {
				return err
			}
			return saveProfile("heap", "-heap")
		})
	}
	return profilers.Wait()
}
