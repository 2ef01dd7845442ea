package rootdiffdriver

import (
	"context"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench"
)

const (
	scrapeTimeout     = 10 * time.Second
	scrapeConcurrency = 32
	// maxTimelineNodeCount bounds the nodes that ReadNodeMetrics reads.
	maxTimelineNodeCount = 256
)

// counterNames maps the nodes' metrics to their names in a result.
var counterNames = map[string]string{
	"rootdiff_diff_nodes_read_total":          "diff_nodes_read",
	"rootdiff_diff_change_entries_read_total": "diff_change_entries_read",
	"rootdiff_diff_sent_bytes_total":          "diff_sent_bytes",
	"rootdiff_history_flushes_total":          "flushes",
	"rootdiff_history_checkpoints_total":      "checkpoints",
	"rootdiff_history_compactions_total":      "compactions",
	"rootdiff_history_merges_total":           "merges",
	"rootdiff_history_disk_bytes":             bench.RetainedBytesCounter,
	"rootdiff_incomplete_replicas":            bench.MissingHistoryCounter,
	"rootdiff_log_written_bytes_total":        "log_written_bytes",
	"rootdiff_proposals_total":                "proposals",
	"rootdiff_elections_total":                "elections",
}

// restartDetector counts the changes of the nodes' process start times. What a node counted between its
// last scrape and its restart is lost, so no difference across a restart is exact. A step of a node's
// wall clock moves its start time, and so counts as a restart.
type restartDetector struct {
	startTimes sync.Map // By address.
	count      atomic.Int64
}

func (d *restartDetector) observeStartTime(address string, seconds float64) {
	if previous, found := d.startTimes.Swap(address, seconds); found && previous != seconds {
		d.count.Add(1)
	}
}

func (s *store) getHTTPClient() bench.HTTPClient {
	return bench.HTTPClient{TLS: s.clientConfig.TLS, Token: s.clientConfig.Token}
}

// scrapeMetrics calls visit, never concurrently, with each sample of each node that answers.
func (s *store) scrapeMetrics(ctx context.Context, addresses []string, visit func(address, name string, value float64)) error {
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	var mutex sync.Mutex
	var scrapers errgroup.Group
	scrapers.SetLimit(scrapeConcurrency)
	for _, address := range addresses {
		scrapers.Go(func() error {
			body, err := s.getHTTPClient().FetchPath(ctx, address, "/metrics")
			mutex.Lock()
			defer mutex.Unlock()
			for line := range strings.Lines(string(body)) {
				name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
				if value, err := strconv.ParseFloat(text, 64); err == nil {
					if name == "process_start_time_seconds" {
						s.restarts.observeStartTime(address, value)
					}
					visit(address, name, value)
				}
			}
			return err
		})
	}
	return scrapers.Wait()
}

// readCacheLimit returns the first node's cache budget. If that node does not answer the result is 0,
// which only makes the memory target stricter.
func (s *store) readCacheLimit(ctx context.Context) (limitBytes int64) {
	_ = s.scrapeMetrics(ctx, s.httpAddresses[:1], func(_, metric string, value float64) {
		if metric == "rootdiff_cache_limit_bytes" {
			limitBytes = int64(value)
		}
	})
	return limitBytes
}

func (s *store) ReadCounters(ctx context.Context) (map[string]float64, error) {
	counters := map[string]float64{}
	err := s.scrapeMetrics(ctx, s.httpAddresses, func(_, metric string, value float64) {
		if name, found := counterNames[metric]; found {
			counters[name] += value
		}
	})
	counters[bench.RestartCounter] = float64(s.restarts.count.Load())
	return counters, err
}

func (s *store) ReadNodeMetrics(ctx context.Context) map[string]bench.NodeMetrics {
	nodes := map[string]bench.NodeMetrics{}
	_ = s.scrapeMetrics(ctx, s.httpAddresses[:min(len(s.httpAddresses), maxTimelineNodeCount)], func(address, metric string, value float64) {
		node := nodes[address]
		switch metric {
		case "process_start_time_seconds":
			node.StartTimeSeconds = value
		case "rootdiff_queueing_delay_seconds":
			node.QueueingDelaySeconds = value
		case "rootdiff_bulk_core_limit":
			node.CatchUpCoreLimit = value
		case "rootdiff_log_sync_seconds_total":
			node.LogSyncSeconds = value
		case "rootdiff_log_syncs_total":
			node.LogSyncCount = value
		case "rootdiff_log_written_bytes_total", "rootdiff_history_written_bytes_total":
			node.WrittenBytes += value
		case "rootdiff_refused_writes_total":
			node.RefusedWriteCount = value
		case "rootdiff_elections_total":
			node.ElectionCount = value
		}
		nodes[address] = node
	})
	return nodes
}

// ReadUsage reads a local cluster's from /proc, which is cheap and also covers paused and restarted nodes.
func (s *store) ReadUsage(ctx context.Context) (usage bench.Usage, err error) {
	if s.local == nil {
		err = s.scrapeMetrics(ctx, s.httpAddresses, func(_, metric string, value float64) {
			switch metric {
			case "process_cpu_seconds_total":
				usage.CPUTime += time.Duration(value * float64(time.Second))
			case "process_resident_memory_bytes":
				usage.MaxRSSBytes = max(usage.MaxRSSBytes, int64(value))
			}
		})
		usage.RestartCount = s.restarts.count.Load()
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

func (s *store) CaptureProfiles(ctx context.Context, directory string, duration time.Duration) error {
	return bench.SaveProfiles(ctx, s.getHTTPClient(), s.httpAddresses, directory, duration)
}
