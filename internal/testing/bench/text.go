package bench

import (
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"

	"github.com/fourwinds-freight/rootdiff/internal/testing/bench/histogram"
)

// formatFigure keeps three significant digits, or all those before the decimal point.
func formatFigure(value float64) string {
	if math.Abs(value) >= 100 {
		return fmt.Sprintf("%.0f", value)
	}
	return fmt.Sprintf("%.3g", value)
}

func writeLatencyRow(output io.Writer, name string, summary histogram.Summary) {
	if summary.Count > 0 {
		fmt.Fprintf(output, "  %s\t%.1f\t%.1f\t%.1f\t%.1f\n", name, summary.P50Ms, summary.P99Ms, summary.P999Ms, summary.MaxMs)
	}
}

func (p *PhaseResult) writeText(output io.Writer) {
	fmt.Fprintf(output, "\nPhase %q: %.0f writes/s for %.1f s; %.1f cores in the nodes, %.1f in the load; longest write gap %.0f ms\n",
		p.Name, p.WritesPerSecond, p.Seconds, p.ServerCores, p.GeneratorCores, p.LongestWriteGapMs)
	fmt.Fprintln(output, "  LATENCY (ms)\tP50\tP99\tP99.9\tMAX")
	writeLatencyRow(output, "write", p.Write)
	writeLatencyRow(output, "get", p.Read)
	writeLatencyRow(output, "refused write", p.Refusal)
	writeLatencyRow(output, "doorbell", p.Doorbell)
	for _, class := range slices.Sorted(maps.Keys(p.ApplyByClass)) {
		writeLatencyRow(output, "apply, "+class, p.ApplyByClass[class])
	}
	if len(p.ApplyByClass) > 0 {
		fmt.Fprintf(output, "  apply, worst shard (%d)\t\t%.1f\t\t\n", p.WorstShard, p.WorstShardApplyP99Ms)
	}
	writeLatencyRow(output, "generator lag", p.GeneratorLag)
	if p.OverloadRate > 0 {
		fmt.Fprintf(output, "  Of %.0f writes/s offered, %d were acknowledged, %d refused, %d of unknown outcome, and %d blocked in the client until their deadline.\n",
			p.OverloadRate, p.Write.Count, p.Refusal.Count-p.UnknownCount, p.UnknownCount, p.UnsentCount)
	}
	writeTimeline(output, p.Timeline)
}

// WriteText writes the result for a person to read.
func (r *Result) WriteText(destination io.Writer) error {
	output := tabwriter.NewWriter(destination, 0, 0, 2, ' ', 0)
	fmt.Fprintf(output, "%s on %s at scale %g: %d nodes, %d shards, %d records, %d consumers, %.0f writes/s offered\n",
		r.Workload, r.Store, r.Scale, r.NodeCount, r.ShardCount, r.RecordCount, r.ConsumerCount, r.OfferedRate)
	for index := range r.Phases {
		r.Phases[index].writeText(output)
	}
	fmt.Fprintf(output, "\nserver_cpu_us_per_write\t%s\ngenerator_cpu_us_per_write\t%s\nmax_node_rss_mib\t%d\n",
		formatFigure(r.ServerCPUUsPerWrite), formatFigure(r.GeneratorCPUUsPerWrite), r.PeakRSSBytes>>20)
	for _, name := range slices.Sorted(maps.Keys(r.Details)) {
		fmt.Fprintf(output, "%s\t%s\n", name, formatFigure(r.Details[name]))
	}
	if len(r.Trials) > 0 {
		fmt.Fprintln(output, "\nOFFERED\tACKNOWLEDGED\tAPPLY P99\tDOORBELL P99.9\tPASSED")
	}
	for _, trial := range r.Trials {
		fmt.Fprintf(output, "%.0f\t%.0f\t%.0f ms\t%.0f ms\t%t\n", trial.OfferedRate, trial.WritesPerSecond, trial.ApplyP99Ms, trial.DoorbellP999Ms, trial.Passed)
	}
	fmt.Fprintln(output, "\nTARGET (scale 1, 32 cores)\tACTUAL\tLIMIT\t")
	for _, target := range r.Targets {
		verdict := "missed"
		if target.Met {
			verdict = "met"
		}
		fmt.Fprintf(output, "%s\t%s\t%s %s %s\t%s\n", target.Name, formatFigure(target.Actual), target.Comparison, formatFigure(target.Limit), target.Unit, verdict)
	}
	fmt.Fprintf(output, "\nChecked %d shard copies, %d digests of diffs and %d doorbells: %d violations, %d failed writes, %d disconnects, %d resubscriptions.\n",
		r.VerifiedCopyCount, r.VerifiedDiffCount, r.DoorbellCount, r.ViolationCount, r.FailedWriteCount, r.DisconnectCount, r.ResubscribeCount)
	for _, violation := range r.Violations {
		fmt.Fprintln(output, "Violation:", violation)
	}
	for _, failure := range r.Failures {
		fmt.Fprintln(output, "FAILED:", failure)
	}
	if r.Passed {
		fmt.Fprintln(output, "PASSED")
	}
	return output.Flush()
}
