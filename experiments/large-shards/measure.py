"""Runs `rootdiff bench real-size`, and prints the nodes' CPU time, reads and memory for each stage.

usage: measure.py COMMAND...   Needs Linux. During a stage whose rate ends in 1, such as `capacity 30001`,
it evicts the nodes' files from the page cache five times a second, so that their reads reach the device.
"""
import collections
import glob
import os
import re
import subprocess
import sys
import threading
import time
import urllib.request

PROGRESS_LINE = re.compile(r"real-size: +\d+s (.+?) +(\d+) writes/s")
PHASE = re.compile(r'^Phase "(.+?)".*\n.*\n +write +\S+ +(\S+)(?:.*\n)+?(?: +apply, worst shard \S+ +(\S+)|$)', re.M)
EVICTION_INTERVAL_SECONDS = 0.2


def read_file(path: str) -> str:
    try:
        with open(path, errors="replace") as file:
            return file.read()
    except OSError:
        return ""


def list_nodes(parent_id: int) -> dict[str, list[str]]:
    """Returns the arguments of each `serve` child of parent_id, by its directory in /proc."""
    children = " ".join(read_file(path) for path in glob.glob(f"/proc/{parent_id}/task/*/children")).split()
    nodes = {f"/proc/{child}": read_file(f"/proc/{child}/cmdline").split("\0") for child in children}
    return {path: arguments for path, arguments in nodes.items() if "serve" in arguments}


def read_counters(nodes: dict[str, list[str]]) -> dict[str, float]:
    counters: dict[str, float] = collections.defaultdict(float, time=time.time())
    for path, arguments in nodes.items():
        try:
            metrics = urllib.request.urlopen(f"http://{arguments[arguments.index('--http-listen') + 1]}/metrics", timeout=5).read().decode()
        except OSError:
            continue
        for name, value in re.findall(r"^rootdiff_(history_\w+?)(?:_total)? (\S+)$", metrics, re.M) + re.findall(r"(\w+):\s+(\d+)", read_file(path + "/io") + read_file(path + "/status")):
            counters[name] += float(value)
        counters["cpu"] += sum(map(float, read_file(path + "/stat").split()[13:15])) / 100
    counters["device_reads"] = max(float(line.split()[3]) for line in read_file("/proc/diskstats").splitlines())
    return counters


def evict_files(nodes: dict[str, list[str]]) -> None:
    for arguments in nodes.values():
        for path in glob.glob(arguments[arguments.index("--data-dir") + 1] + "/**", recursive=True):
            try:
                descriptor = os.open(path, os.O_RDONLY)
            except OSError:
                continue  # The node has deleted the file.
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            os.close(descriptor)


def format_stage(stage: str, rates: list[int], first: dict[str, float], last: dict[str, float]) -> str:
    seconds, rate = last["time"] - first["time"], max(sum(rates) / len(rates), 1)
    per_write = [(last[name] - first[name]) / seconds / rate / 3 for name in ("history_read_bytes", "read_bytes", "write_bytes", "device_reads")]
    cores = (last["cpu"] - first["cpu"]) / seconds
    return f"{stage[:14]}|{seconds:.0f} {rate:.0f} {cores:.2f} {1e6 * cores / rate:.0f}|{per_write[0]:.0f} {per_write[1]:.0f} {per_write[2]:.0f} {per_write[3]:.2f}|" \
           f"{last['history_memory_bytes'] / 3e6:.0f} {last['VmRSS'] / 3072:.0f} {last['history_disk_bytes'] / 3e9:.1f}"


def main() -> None:
    process = subprocess.Popen(sys.argv[1:], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    stage, rates, rows, lines = "", [], [], []
    first = last = read_counters({})

    def run_evictions() -> None:
        while process.poll() is None:
            if re.fullmatch(r"capacity \d+1", stage):
                evict_files(list_nodes(process.pid))
            time.sleep(EVICTION_INTERVAL_SECONDS)

    threading.Thread(target=run_evictions, daemon=True).start()
    for line in process.stdout:
        lines.append(line)
        if not (progress := PROGRESS_LINE.match(line)):
            continue
        counters = read_counters(list_nodes(process.pid))
        if progress[1] == stage:
            rates.append(int(progress[2]))
            last = counters
            continue
        if len(rates) >= 2 and stage not in ("settling", "warming up", "draining"):
            rows.append(format_stage(stage, rates, first, last))
        stage, rates, first = progress[1], [], counters
    if rates:
        rows.append(format_stage(stage, rates, first, last))
    output = "".join(lines)
    print(output, "stage|s writes/s cores us|per write and replica: requested, device B, written B, reads|per node: history MB, RSS MiB, disk GB", *rows, sep="\n")
    print("write/apply p99:", "; ".join(f"{name} {figures[0]}/{figures[1]}" for name, figures in {phase[0]: phase[1:] for phase in PHASE.findall(output)}.items()))
    print(*(" ".join(pair) for pair in re.findall(r"^(max_node_rss_mib|aging_\w+|load_seconds|one_shard\w+|cold\w+|restart\w+) +(\S+)$", output, re.M)), sep="; ")
    print(*lines[-2:], sep="")


main()
