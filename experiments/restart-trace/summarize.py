"""usage: summarize.py TRACE_DIRECTORY. Prints when each phase of a restart ended on the last node, in seconds from the first node's start."""

import sys
from collections.abc import Callable
from pathlib import Path

Row = list[float]
traces = [[[float(field) for field in line.split()] for line in path.read_text().splitlines()] for path in Path(sys.argv[1]).glob("node*.txt")]
start_ms = min(trace[0][0] for trace in traces) - 100
replica_count = sum(trace[-1][3] for trace in traces)
shard_count = sum(trace[-1][4] for trace in traces)


def sum_rows(time_ms: float) -> Row:
    rows = [[row for row in trace if row[0] <= time_ms][-1:] for trace in traces]
    return [sum(row[0][column] for row in rows if row) for column in range(8)]


phases: dict[str, Callable[[Row], bool]] = {
    "log": lambda row: row[1] == len(traces),
    "elected": lambda row: row[4] >= shard_count,
    "half-leaders": lambda row: row[5] >= shard_count / 2,
    "leaders": lambda row: row[5] >= shard_count,
    "stores": lambda row: row[2] >= replica_count,
    "followers": lambda row: row[6] >= replica_count,
}
for name, has_ended in phases.items():
    end_ms = next((offset for offset in range(0, 11000, 50) if has_ended(sum_rows(start_ms + offset))), None)
    print(f"{name} never;" if end_ms is None else f"{name} {end_ms / 1000} ({sum_rows(start_ms + end_ms)[7]:.1f} CPU-s);", end=" ")
print()
