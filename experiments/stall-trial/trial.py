#!/usr/bin/env python3
"""Runs `rootdiff bench`, stops its own processes for a moment, and prints what the nodes' fan-out did in the steady phase.

    trial.py --pause 8:all:1.2 --pause 20:load:2 -- bin/rootdiff bench peak --spread-displays

A pause is START_SECONDS:TARGET:SECONDS, where TARGET is a node's index, `all` nodes, or the `load`. See journal/push-overload.md.
"""

import argparse
import collections
import os
import pathlib
import re
import signal
import subprocess
import sys
import threading
import time
import urllib.request

COUNTERS = {"push_joins": "joins", "push_subscriptions_ended": "ended", "pushes": "pushes", "push_messages": "messages",
            "doorbell_frames": "frames", "diff_live_pages": "pages", "diff_bulk_pages": "pages"}


def find_nodes(parent_pid: int) -> dict[int, str]:
    """Returns the HTTP address of each node among the children of parent_pid."""
    nodes = {}
    for children in pathlib.Path(f"/proc/{parent_pid}/task").glob("*/children"):
        for pid in children.read_text().split():
            if match := re.search(r"--http-listen\0([^\0]+)", pathlib.Path(f"/proc/{pid}/cmdline").read_text()):
                nodes[int(pid)] = match[1]
    return dict(sorted(nodes.items()))


def read_counters(nodes: dict[int, str]) -> collections.Counter[str]:
    totals: collections.Counter[str] = collections.Counter()
    for address in nodes.values():
        text = urllib.request.urlopen(f"http://{address}/metrics", timeout=60).read().decode()
        for name, value in re.findall(r"(?m)^rootdiff_(\w+)_total (\S+)$", text):
            if name in COUNTERS:
                totals[COUNTERS[name]] += int(float(value))
    return totals


def pause_processes(pids: list[int], seconds: float) -> None:
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    for pid in pids:
        os.kill(pid, signal.SIGCONT)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pause", action="append", default=[])
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    bench = subprocess.Popen(arguments.command, stderr=subprocess.PIPE, text=True)
    assert bench.stderr
    nodes: dict[int, str] = {}
    first = None
    for line in bench.stderr:
        print(line, end="", file=sys.stderr)
        if " steady " in line and not nodes:
            nodes = find_nodes(bench.pid)
            first = read_counters(nodes)
            for start, target, seconds in (pause.split(":") for pause in arguments.pause):
                pids = [bench.pid] if target == "load" else list(nodes) if target == "all" else [list(nodes)[int(target)]]
                threading.Timer(float(start), pause_processes, (pids, float(seconds))).start()
        elif first is not None and " steady " not in line and "writes/s" in line:
            try:
                print("Fan-out:", dict(read_counters(nodes) - first), flush=True)
            except OSError as error:
                print("Fan-out:", error, flush=True)
            first = None
    raise SystemExit(bench.wait())


if __name__ == "__main__":
    main()
