"""Prints one JSON line per second with a machine's counters, and with a node's metrics every fifth line.

Usage: sample.py [COMMAND...], where COMMAND prints the node's /metrics.
"""

import itertools
import json
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

METRIC_INTERVAL_SECONDS = 5


def read_rows(path: str) -> list[list[str]]:
    return [line.replace(":", " ").split() for line in Path(path).read_text().splitlines()]


def read_process_ticks() -> dict[str, int]:
    """Returns the user and system time of the running processes, by program name."""
    ticks: Counter[str] = Counter()
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, fields = path.read_text().split("(", 1)[1].rsplit(")", 1)
        except OSError:
            continue  # The process has ended.
        ticks[name] += sum(map(int, fields.split()[11:13]))
    return dict(ticks.most_common(4))


def read_machine() -> dict[str, object]:
    return {
        "time": round(time.time(), 2),
        "cpu": [int(ticks) for ticks in read_rows("/proc/stat")[0][1:9]],
        "threads": {row[0]: int(row[1]) for row in read_rows("/proc/stat") if row[0].startswith("procs_")},
        "processes": read_process_ticks(),
        "network": {row[0]: [int(row[1]), int(row[9])] for row in read_rows("/proc/net/dev")[2:] if row[0] != "lo"},
        "disks": {row[2]: [int(row[5]) * 512, int(row[9]) * 512, int(row[12])] for row in read_rows("/proc/diskstats") if int(row[9])},
    }


def read_metrics(command: list[str]) -> dict[str, float]:
    lines = subprocess.run(command, capture_output=True, text=True, check=False).stdout.splitlines()
    pairs = (line.rsplit(" ", 1) for line in lines if line.startswith(("rootdiff_", "process_resident")))
    return {name.removeprefix("rootdiff_"): float(value) for name, value in pairs if float(value)}


def main() -> None:
    for index in itertools.count():
        sample = read_machine()
        if sys.argv[1:] and index % METRIC_INTERVAL_SECONDS == 0:
            sample["metrics"] = read_metrics(sys.argv[1:])
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
