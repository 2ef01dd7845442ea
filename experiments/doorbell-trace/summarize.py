"""Prints the time from a write's acknowledgement until each stage has a root that covers it.

Usage: summarize.py TRACE_DIRECTORY. It reads the last 12 to 3 seconds before the last acknowledgement.
"""
import bisect
import collections
import pathlib
import sys

passages: dict[tuple[str, str, str], list[tuple[int, int]]] = collections.defaultdict(list)
for path in pathlib.Path(sys.argv[1]).glob("trace-*"):
    for line in path.read_text().split("\n")[:-1]:
        stage, observer, shard, generation, time_us = line.split()
        passages[stage, "" if stage in ("ack", "publish") else observer, shard].append((int(generation), int(time_us)))
end_us = max(time_us for key, rows in passages.items() if key[0] == "ack" for _, time_us in rows)
for stage in ("tick_ms", "delay_ms"):
    values = sorted(value for key, rows in passages.items() if key[0] == stage for value, time_us in rows if 3e6 < end_us - time_us < 12e6)
    print(stage, "p50", values[len(values) // 2], "p99", values[len(values) * 99 // 100])
for stage in ("publish", "relay", "frame", "client"):
    delays: list[float] = []
    for (name, _, shard), rows in passages.items():
        if name != stage:
            continue
        rows.sort()
        for generation, acknowledged_us in passages["ack", "", shard][::5]:
            index = bisect.bisect_left(rows, (generation, 0))
            if 3e6 < end_us - acknowledged_us < 12e6 and 0 < index < len(rows):
                delays.append((rows[index][1] - acknowledged_us) / 1000)
    delays.sort()
    print(stage, "mean %.0f p99 %.0f p99.9 %.0f" % (sum(delays) / len(delays), delays[len(delays) * 99 // 100], delays[len(delays) * 999 // 1000]))
