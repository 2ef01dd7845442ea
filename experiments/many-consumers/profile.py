#!/usr/bin/env python3
"""usage: profile.py ROOTDIFF bench peak ...

Runs the benchmark, prints the cores and the memory of the nodes and of the load every 15 s, and profiles both with perf
while the consumers start and in the steady phase. See journal/many-consumers.md.
"""
import os
import re
import subprocess
import sys
import tempfile
import time

IGNORED = re.compile(r"gowrap|-fm|\.func\d|abi0|^\[k\]|grpc|http2|^io\.|^net\.|poll\.|^sync\.|syscall|descriptor|\*socket|\*writer\)|\*Connection\)|\*Channel\)|run[A-Z]?\w*Worker")


def list_processes(root: int) -> dict[str, list[int]]:
    kinds: dict[str, list[int]] = {"nodes": [], "load": []}
    pending = [root]
    while pending:
        pid = pending.pop(0)
        try:
            kinds["nodes" if "\0serve\0" in open(f"/proc/{pid}/cmdline").read() else "load"].append(pid)
        except OSError:
            continue
        pending += map(int, subprocess.run(["pgrep", "-P", str(pid)], capture_output=True).stdout.split())
    return kinds


def read_usage(pids: list[int]) -> tuple[float, float]:
    """Returns CPU seconds and resident GB."""
    seconds = gigabytes = 0.0
    for pid in pids:
        try:
            fields = open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()
        except OSError:
            continue
        seconds, gigabytes = seconds + (int(fields[11]) + int(fields[12])) / 100, gigabytes + int(fields[21]) * 4096 / 1e9
    return seconds, gigabytes


def format_profile(path: str) -> str:
    report = subprocess.run(["perf", "report", "-i", path, "--children", "-g", "none", "--sort", "sym", "--stdio"], capture_output=True, text=True).stdout
    parts = []
    for share, kind, symbol in re.findall(r"^\s+([\d.]+)%\s+[\d.]+%\s+(\[.\]) (\S+)", report, re.M):
        if not IGNORED.search(symbol if kind == "[.]" else kind):
            parts.append(f"{symbol.rsplit('.', 1)[-1]} {float(share):.0f}")
    return ",".join(parts)[:1000]


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        log_path, started_at = f"{directory}/log", time.time()
        bench = subprocess.Popen(sys.argv[1:], stdout=open(log_path, "w"), stderr=subprocess.STDOUT)
        stage, stage_started_at, sampled_at, previous = "", started_at, started_at, {"nodes": 0.0, "load": 0.0}
        profile_delays, recorders = {"starting": float(os.environ.get("START_DELAY", 20)), "steady": 8.0}, {}
        while bench.poll() is None:
            time.sleep(0.5)
            now, stages = time.time(), re.findall(r"^peak: +\d+s (\w+)", open(log_path).read(), re.M)
            is_new_stage = bool(stages) and stages[-1] != stage
            if is_new_stage or now - sampled_at > 15:
                usage = {kind: read_usage(pids) for kind, pids in list_processes(bench.pid).items()}
                print(f"{now - started_at:.0f}s {stage[:5]}", *(f"{(cpu - previous[kind]) / (now - sampled_at):.1f}c {rss:.0f}G" for kind, (cpu, rss) in usage.items()), end="; ")
                previous, sampled_at = {kind: cpu for kind, (cpu, _) in usage.items()}, now
            if is_new_stage:
                stage, stage_started_at = stages[-1], now
            if now - stage_started_at >= profile_delays.get(stage, 1e9):
                del profile_delays[stage]
                for kind, pids in list_processes(bench.pid).items():
                    path = f"{directory}/{stage}-{kind}"
                    recorders[path] = subprocess.Popen(["perf", "record", "-o", path, "-g", "-F", "99", "-e", "cpu-clock", "-p", ",".join(map(str, pids)), "--", "sleep", "5"],
                                                       stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        lines = open(log_path).read().splitlines()
        kept = [line for line in lines if not re.match(r"peak:|\w+ +[\d.]+$|TARGET|.*<= ", line)] or lines[-5:]
        print("\n" + re.sub(r" +", " ", "\n".join(line[:250] for line in kept if line))[:2500])
        for path, recorder in recorders.items():
            recorder.wait()
            print(f"{os.path.basename(path)}: {format_profile(path)}")


main()
