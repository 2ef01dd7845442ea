package server

import (
	"cmp"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fourwinds-freight/rootdiff/internal/consumer/registry"
)

// A metric lists the names with the largest values, up to these counts.
const maxGroupSeriesCount, maxConsumerSeriesCount = 1000, 100

// collectNamedConsumers exports the series that name a consumer or a group. Each covers all instances of its name.
func collectNamedConsumers(output chan<- prometheus.Metric, statsByName map[registry.Name]*registry.Summary) {
	emitByName := func(metric, help string, getValue func(*registry.Summary) float64) {
		type series struct {
			registry.Name
			value float64
		}
		all := make([]series, 0, len(statsByName))
		for name, stats := range statsByName {
			all = append(all, series{name, getValue(stats)})
		}
		slices.SortFunc(all, func(left, right series) int {
			return cmp.Or(cmp.Compare(right.value, left.value), cmp.Compare(left.Text, right.Text))
		})
		description := prometheus.NewDesc("rootdiff_consumer_"+metric, help, []string{"consumer", "kind"}, nil)
		remainingCounts := map[string]int{"group": maxGroupSeriesCount, "consumer": maxConsumerSeriesCount}
		for _, s := range all {
			kind := "consumer"
			if s.IsGroup {
				kind = "group"
			}
			// It fails only for a name that is not UTF-8.
			sample, err := prometheus.NewConstMetric(description, prometheus.GaugeValue, s.value, s.Text, kind)
			if remainingCounts[kind]--; err == nil && remainingCounts[kind] >= 0 {
				output <- sample
			}
		}
	}
	emitByName("lag_seconds", "The lag of a consumer or group.", func(s *registry.Summary) float64 { return s.MaxConsumerLag.Seconds() })
	emitByName("online_lag_seconds", "The lag of its instances that still report.", func(s *registry.Summary) float64 { return s.MaxOnlineConsumerLag.Seconds() })
	emitByName("unheld_lag_seconds", "Its lag, or 0 if it has a hold.", func(s *registry.Summary) float64 { return s.MaxUnheldConsumerLag.Seconds() })
	emitByName("hold_usage_ratio", "The fraction of its hold's limit that it has used.", func(s *registry.Summary) float64 { return s.MaxHoldUsage })
	emitByName("offline_instances", "Its instances that stopped reporting.", func(s *registry.Summary) float64 { return float64(s.OfflineConsumerCount) })
	emitByName("blocked_instances", "Its instances in which shards wait for a stopped member.", func(s *registry.Summary) float64 { return float64(s.BlockedGroupCount) })
}
