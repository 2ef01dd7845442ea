"""Runs a benchmark command, and prints what its nodes and the disk do in each interval.

usage: trace.py INTERVAL_SECONDS COMMAND...   Needs Linux and root, for /proc/PID/stack.
"""
import collections
import glob
import re
import subprocess
import sys
import time
import urllib.request

GENERIC_FRAMES = re.compile(r"entry_SYS|do_syscall|__x64|ksys_|vfs_|io_sched|wait_|__wait|asm_|exc_|do_user")


def read_file(path: str) -> str:
    try:
        with open(path, errors="replace") as file:
            return file.read()
    except OSError:
        return ""


def fetch(address: str, path: str) -> str:
    try:
        return urllib.request.urlopen(f"http://{address}{path}", timeout=3).read().decode()
    except OSError:
        return ""


def list_nodes() -> dict[str, str]:
    nodes = {}
    for path in glob.glob("/proc/[0-9]*/cmdline"):
        arguments = read_file(path).split("\0")
        if "serve" in arguments and "--http-listen" in arguments:
            nodes[path.removesuffix("/cmdline")] = arguments[arguments.index("--http-listen") + 1]
    return nodes


def read_counters(nodes: dict[str, str]) -> dict[str, float]:
    counters: dict[str, float] = collections.defaultdict(float, time=time.time())
    for address in nodes.values():
        for name, value in re.findall(r"^rootdiff_(\w+?)(?:_total)?(?:\{.*\})? (\S+)$", fetch(address, "/metrics"), re.M):
            counters[name] += float(value)
    disk = max((line.split() for line in read_file("/proc/diskstats").splitlines()), key=lambda fields: int(fields[7]))
    counters.update({f"disk{index}": float(value) for index, value in enumerate(disk[3:])})
    counters.update({f"cpu{index}": float(value) for index, value in enumerate(read_file("/proc/stat").split()[1:9])})
    return counters


def format_interval(previous: dict[str, float], current: dict[str, float]) -> str:
    seconds = current["time"] - previous["time"]
    rate = {name: (current[name] - previous[name]) / seconds for name in list(current)}
    rate = collections.defaultdict(float, rate)
    figures = [rate["log_written_bytes"] / 1e6, rate["history_written_bytes"] / 1e6, rate["disk6"] / 1953, rate["disk4"], rate["disk2"] / 1953,
               rate["disk11"], (rate["cpu3"] + rate["cpu4"]) / 100, rate["cpu2"] / 100, rate["history_flushes"], rate["history_merges"],
               current["history_memory_bytes"] / 1e9, current["history_disk_bytes"] / 1e9]
    return " ".join(f"{figure:.0f}" for figure in figures) + \
        f" {rate['disk7'] / max(rate['disk4'], 1):.1f} {1e3 * rate['log_sync_seconds'] / max(rate['log_syncs'], 1):.1f}"


def sample_blocked_threads(nodes: dict[str, str], stacks: collections.Counter[str]) -> None:
    for process in nodes:
        for thread in glob.glob(process + "/task/*"):
            if ") D " in read_file(thread + "/stat"):
                frames = [name for name in re.findall(r"\] (\w+)", read_file(thread + "/stack")) if not GENERIC_FRAMES.match(name)]
                stacks["<".join(dict.fromkeys(frames[:2] + frames[-1:])).replace("ext4_", "")] += 1


def sample_goroutines(address: str, waits: collections.Counter[str]) -> None:
    for record in fetch(address, "/debug/pprof/goroutine?debug=1").split("\n\n"):
        count, names = re.search(r"^(\d+) @", record, re.M), re.findall(r"storage/\w+\.(?:\(\*?\w+\)\.)?(\w+)", record)
        if count and names:
            waits["<".join(names[:2])] += int(count[1])


def main() -> None:
    interval_seconds, process = float(sys.argv[1]), subprocess.Popen(sys.argv[2:])
    stacks: collections.Counter[str] = collections.Counter()
    waits: collections.Counter[str] = collections.Counter()
    lines, sample_count, nodes = [], 0, list_nodes()
    previous = read_counters(nodes)
    while process.poll() is None:
        time.sleep(0.2)
        sample_blocked_threads(nodes, stacks)
        sample_count += bool(nodes)
        if time.time() - previous["time"] >= interval_seconds:
            nodes = list_nodes()
            if not nodes:
                break
            current = read_counters(nodes)
            lines.append(format_interval(previous, current))
            previous = current
            sample_goroutines(next(iter(nodes.values())), waits)
    process.wait()
    print("logMB histMB diskMB w/s readMB discards idle sys flushes merges memGB diskGB w_ms sync_ms", *lines, sep="\n")
    print("blocked threads:", "; ".join(f"{count / max(sample_count, 1):.1f} {name}" for name, count in stacks.most_common(7)))
    print("goroutines:", "; ".join(f"{count / max(len(lines), 1):.0f} {name}" for name, count in waits.most_common(6)))


main()
