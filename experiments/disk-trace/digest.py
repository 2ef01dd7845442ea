"""Runs a benchmark that was built with operation-trace.patch, and prints a digest of its operations and of the disk.

usage: digest.py INTERVAL_SECONDS COMMAND...   The command needs --timeline-interval 1s.
"""
import collections
import glob
import os
import re
import subprocess
import sys
import tempfile
import time


def read_counters() -> list[int]:
    disk = max((line.split() for line in open("/proc/diskstats")), key=lambda fields: int(fields[7]))
    return [int(field) for field in disk[3:20] + open("/proc/stat").read().split()[1:9]]


def main() -> None:
    interval_seconds, samples = int(sys.argv[1]), {}
    operations = collections.defaultdict(list)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        os.mkdir(directory + "/operations")
        with open(directory + "/output", "w+") as output:
            process = subprocess.Popen(sys.argv[2:], stdout=output, stderr=output, env=os.environ | {"OPTRACE": directory})
            while process.poll() is None:
                samples.setdefault(int(time.time()), read_counters())
                time.sleep(0.1)
            output.seek(0)
            text = output.read()
        for path in glob.glob(directory + "/operations/*"):
            for fields in map(str.split, open(path)):
                if len(fields) == 4:
                    operations[fields[0]].append((int(fields[1]) / 1e6, int(fields[2]) / 1e3, int(fields[3])))
    if not operations["write"]:
        sys.exit(text[-1500:])
    first, last = min(operations["write"])[0], max(operations["write"])[0]

    def select(kind: str, start: float, end: float) -> list[tuple[float, float, int]]:
        return [entry for entry in operations[kind] if entry[0] < end and entry[0] + entry[1] / 2e3 >= start] or [(0, 1e-9, 0)]

    def subtract_counters(start: float, end: float) -> list[float]:
        before, after = (min(samples, key=lambda second: abs(second - moment)) for moment in (start, end))
        return [(b - a) / max(after - before, 1) for a, b in zip(samples[before], samples[after])]

    def get_weighted_mean(entries: list[tuple[float, float, int]]) -> float:
        return sum(entry[1] ** 2 for entry in entries) / sum(entry[1] for entry in entries)

    def print_row(*figures: float) -> None:
        print(" ".join(f"{figure:.0f}" for figure in figures))

    print("s p50 p99med p99max log(weighted) logsync writeback diskMB segMB runMB idle flush_ms overdue readMB")
    for offset in range(0, int(last - first) - 2, interval_seconds):
        span = first + offset, first + offset + interval_seconds
        rates, tails, medians = subtract_counters(*span), *(sorted(entry[2] for entry in select(kind, *span)) for kind in ("write", "median"))
        print_row(offset, medians[len(medians) // 2], tails[len(tails) // 2], tails[-1], *(get_weighted_mean(select(kind, *span)) for kind in ("log", "logsync", "writeback")),
                  rates[6] / 1953, *(sum(entry[2] for entry in select(kind, *span)) / interval_seconds / 1e6 for kind in ("fileent", "filerun")),
                  (rates[20] + rates[21]) / 100, get_weighted_mean(select("flush", *span)), max(entry[2] for entry in select("overdue", *span)), rates[2] / 1953)
    kinds = "log logsync writeback delete logrelease retire stall loadstall".split()
    print("worst: s p99 diskMB discardMB idle steal; max", *kinds)
    shown: list[float] = []
    for start, _, p99 in sorted(operations["write"], key=lambda entry: -entry[2]):
        if len(shown) < 6 and all(abs(start - other) > 1.5 for other in shown):
            shown.append(start)
            rates = subtract_counters(start, start + 1)
            print_row(start - first, p99, rates[6] / 1953, rates[13] / 1953, (rates[20] + rates[21]) / 100, rates[24] / 100,
                      *(max(entry[1] for entry in select(kind, start - 0.5, start + 1)) for kind in kinds))
    print("count/s,mean,max:", end=" ")
    for kind in "log writeback sync dirsync delete logrelease stall loadstall merge1 merge3 merge4".split():
        durations = [entry[1] for entry in select(kind, first, last)]
        if len(durations) > 1:
            print(f"{kind} {len(durations) / (last - first):.3g},{sum(durations) / len(durations):.1f},{max(durations):.0f}", end="; ")
    rates = subtract_counters(first, last)
    print(f"\ndisk/s,ms: write {rates[4]:.0f},{rates[7] / max(rates[4], 1):.1f} discard {rates[11]:.0f},{rates[14] / max(rates[11], 1):.1f} flush {rates[15]:.0f},{rates[16] / max(rates[15], 1):.1f} readMB {rates[2] / 1953:.0f}")
    for line in re.findall(r"^(?:  write .*|  doorbell .*|  apply, worst.*|FAILED.*|Checked.*)", text, re.M)[:6]:
        print(re.sub(r" +", " ", re.sub(r"^Checked.*: ", "", line))[:75])


main()
