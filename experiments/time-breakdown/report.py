"""Prints each phase's finishing times, and what the machines did until 90% of the load workers had finished.

Usage: report.py DIRECTORY TUNNEL_PROCESS NETWORK_DEVICE DISK_DEVICE

DIRECTORY has one subdirectory per machine, with the output of sample.py in samples.gz. That of a load machine also has
progress.log: the standard error of "rootdiff bench real-size", with the Unix time before each line.
"""

import gzip
import json
import re
import sys
from pathlib import Path
from statistics import mean, median
from typing import Any

Sample = dict[str, Any]
PHASE_PATTERNS = {
    "load": r"real-size: .* writing \d+ records",
    "age": r"sending \d+ writes",
    "catch-up": r"s all-shards  |all-shards took",
    "steady": r"s steady  ",
    "capacity": r"s capacity \d+",
    "storm": r"s storm  |storm took",
}
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
GAUGES = ["replicas", "leaders", "queueing_delay_seconds", "batch_window_seconds", "bulk_core_limit", "diff_queued_requests", "subscribers"]
COUNTERS = ["writes", "proposals", "log_syncs", "peer_sent_batches", "push_messages", "doorbell_frames", "diff_live_pages", "diff_bulk_pages"]


def get_quantile(values: list[float], fraction: float) -> float:
    return sorted(values)[min(int(fraction * len(values)), len(values) - 1)]


def read_samples(machine: Path) -> list[Sample]:
    with gzip.open(machine / "samples.gz", "rt") as lines:
        return [json.loads(line) for line in lines if line.endswith("\n")]


def find_phase_times(machine: Path, pattern: str) -> list[float]:
    return [float(line.split()[0]) for line in (machine / "progress.log").read_text().splitlines() if re.search(pattern, line)]


def measure_machine(samples: list[Sample], tunnel: str, network: str, disk: str) -> dict[str, float]:
    first, last = samples[0], samples[-1]
    seconds = last["time"] - first["time"]
    ticks = [after - before for before, after in zip(first["cpu"], last["cpu"], strict=True)]
    figures = {f"{state} %": 100 * count / sum(ticks) for state, count in zip(CPU_STATES, ticks, strict=True)}
    figures["tunnel %"] = 100 * (last["processes"].get(tunnel, 0) - first["processes"].get(tunnel, 0)) / sum(ticks)
    figures["rootdiff cores"] = (last["processes"].get("rootdiff", 0) - first["processes"].get("rootdiff", 0)) / 100 / seconds
    figures["runnable threads"] = mean(sample["threads"]["procs_running"] - 1 for sample in samples)
    for index, name in enumerate(["received", "sent"]):
        figures[f"{name} MB/s"] = (last["network"][network][index] - first["network"][network][index]) / 1e6 / seconds
    for index, (name, unit) in enumerate([("disk read MB/s", 1e6), ("disk written MB/s", 1e6), ("disk busy %", 10)]):
        figures[name] = (last["disks"][disk][index] - first["disks"][disk][index]) / unit / seconds
    return figures | measure_node([sample for sample in samples if sample.get("metrics")])


def measure_node(samples: list[Sample]) -> dict[str, float]:
    if len(samples) < 2:
        return {}

    def get_rate(name: str) -> float:
        first, last = samples[0], samples[-1]
        return float((last["metrics"].get(name, 0) - first["metrics"].get(name, 0)) / (last["time"] - first["time"]))

    figures = {name: mean(sample["metrics"].get(name, 0) for sample in samples) for name in GAUGES}
    figures |= {f"{name}/s": get_rate(f"{name}_total") for name in COUNTERS}
    figures["log sync ms"] = 1e3 * get_rate("log_sync_seconds_total") / (get_rate("log_syncs_total") or 1)
    figures["commit ms"] = 1e3 * get_rate("commit_duration_seconds_sum") / (get_rate("commit_duration_seconds_count") or 1)
    return figures


def print_figures(role: str, figures_by_machine: dict[str, dict[str, float]]) -> None:
    print(f"  {role:26} {'mean':>10} {'median':>10} {'p90':>10} {'highest':>10}")
    for name in max(figures_by_machine.values(), key=len):
        by_machine = {machine: figures[name] for machine, figures in figures_by_machine.items() if name in figures}
        values = list(by_machine.values())
        columns = (mean(values), median(values), get_quantile(values, 0.9), max(values))
        print(f"  {name:26}", *(f"{value:10.3f}" for value in columns), max(by_machine, key=by_machine.__getitem__))


def main() -> None:
    directory, tunnel, network, disk = sys.argv[1:]
    samples = {machine: read_samples(machine) for machine in Path(directory).iterdir()}
    workers = [machine for machine in samples if (machine / "progress.log").exists()]
    for phase, pattern in PHASE_PATTERNS.items():
        times = {worker.name: found for worker in workers if (found := find_phase_times(worker, pattern))}
        if not times:
            continue
        start = median(found[0] for found in times.values())
        durations = {name: found[-1] - start for name, found in times.items()}
        half, ninety, last = (get_quantile(list(durations.values()), fraction) for fraction in (0.5, 0.9, 1))
        print(f"{phase} from {start:.0f}: half {half:.1f} s, 90% {ninety:.1f} s, last {last:.1f} s; last were", *sorted(durations, key=durations.__getitem__)[-3:])
        for role, machines in (("nodes", [machine for machine in samples if machine not in workers]), ("load machines", workers)):
            windows = {machine.name: [sample for sample in samples[machine] if start <= sample["time"] <= start + ninety] for machine in machines}
            print_figures(role, {name: measure_machine(window, tunnel, network, disk) for name, window in windows.items() if len(window) > 1})


if __name__ == "__main__":
    main()
