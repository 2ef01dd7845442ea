"""Usage, in an empty directory: run.py ROOTDIFF_BINARY LOAD_BINARY SECONDS

Runs load.go against four nodes, restarts and drains them in turn, and writes their resource use to samples.jsonl.
Node 1 is never restarted or drained, and node 2 is only drained.
"""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

binary, load_binary, duration_seconds = sys.argv[1], sys.argv[2], int(sys.argv[3])
ports = {node: 17400 + 2 * node for node in (1, 2, 3, 4)}
endpoints = ",".join(f"127.0.0.1:{port}" for port in ports.values())
processes: dict[int, subprocess.Popen[bytes]] = {}
start_time = time.time()


def get_elapsed_seconds() -> int:
    return int(time.time() - start_time)


def log_event(*fields: object) -> None:
    print(get_elapsed_seconds(), *fields, flush=True)


def start_node(node: int) -> None:
    arguments = ["serve", "--data-dir", f"node{node}", "--listen", f"127.0.0.1:{ports[node]}", "--join", endpoints, "--memory-limit", "700MiB"]
    with open(f"node{node}.log", "a") as output:
        processes[node] = subprocess.Popen([binary, *arguments], stderr=output)


def run_command(*arguments: str) -> bool:
    result = subprocess.run([binary, "--endpoints", endpoints, *arguments], capture_output=True, text=True)
    log_event(*arguments, "exit code", result.returncode, result.stderr.strip())
    return result.returncode == 0


def sample_node(node: int) -> dict[str, float]:
    process_directory = Path(f"/proc/{processes[node].pid}")
    metrics = urllib.request.urlopen(f"http://127.0.0.1:{ports[node] + 1}/metrics", timeout=5).read().decode()
    sizes = []
    for path in Path(f"node{node}").rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            if path.is_file() and path.name != "RESERVE":
                sizes.append(path.stat().st_blocks * 512)
    return {
        "seconds": get_elapsed_seconds(), "node": node, "files": len(sizes), "disk_mib": sum(sizes) >> 20,
        "descriptors": len(os.listdir(process_directory / "fd")), "mappings": (process_directory / "maps").read_text().count("\n"),
        **{name: float(value) for name, value in re.findall(r"(?m)^(go_goroutines|go_threads|go_memstats_heap_alloc_bytes|go_memstats_heap_objects|process_resident_memory_bytes) (\S+)", metrics)},
    }


def sample_nodes() -> None:
    while True:
        for node in ports:
            with contextlib.suppress(OSError), open("samples.jsonl", "a") as output:
                print(json.dumps(sample_node(node)), file=output)
        time.sleep(10)


def log_slow_syncs() -> None:
    descriptor = os.open("probe", os.O_CREAT | os.O_WRONLY)
    while True:
        sync_start_time = time.time()
        os.pwrite(descriptor, bytes(4096), 0)
        os.fsync(descriptor)
        if (seconds := time.time() - sync_start_time) > 0.5:
            log_event("slow fsync", round(seconds, 1))
        time.sleep(0.25)


def inject_faults(cycle: int) -> None:
    node, stop_signal = 3 + cycle % 2, [signal.SIGTERM, signal.SIGKILL][cycle // 2 % 2]
    if run_command("node", "safe-to-stop", f"127.0.0.1:{ports[node]}", "--wait", "1m"):
        processes[node].send_signal(stop_signal)
        log_event("stopped node", node, stop_signal.name, processes[node].wait())
        time.sleep(3)
        start_node(node)
    time.sleep(15)
    address = f"127.0.0.1:{ports[2 + cycle % 3]}"
    run_command("node", "drain", address, "--wait", "1m")
    run_command("node", "drain", address, "--cancel")
    time.sleep(25)
    for node, process in processes.items():
        if process.poll() is not None:
            log_event("node crashed", node, process.returncode)
            start_node(node)


for node in ports:
    start_node(node)
run_command("cluster", "init", "--nodes", "4", "--shards", "64", "--retention", "20s", "--wait", "1m")
for target in (sample_nodes, log_slow_syncs):
    threading.Thread(target=target, daemon=True).start()
with open("load.log", "w") as load_output:
    load = subprocess.Popen([load_binary, endpoints], stderr=load_output)
time.sleep(45)
cycle = 0
while load.poll() is None and get_elapsed_seconds() < duration_seconds:
    inject_faults(cycle)
    cycle += 1
load.terminate()
log_event("load exit code", load.wait())
time.sleep(45)
run_command("status", "--check")
for process in processes.values():
    process.terminate()
    process.wait()
