#!/usr/bin/env python3
"""Runs a benchmark, samples its nodes with perf, and prints their CPU time by part.

usage: profile.py DELAY_SECONDS rootdiff bench peak ...

pprof samples on the kernel's tick, which aliases with the rounds of writes. perf does not.
"""
import collections
import re
import subprocess
import sys
import tempfile
import time

# A sample belongs to the first part that matches a function on its stack.
PARTS = {name: re.compile(pattern) for name, pattern in {
    "fault": "asm_exc_page_fault", "madvise": "runtime.madvise", "gc": "gcBgMark|gcAssist|bgsweep", "alloc": "runtime.mallocgc",
    "wake": "runtime.wakep", "sched": "runtime.mcall|runtime.schedule", "sysmon": "sysmon",
    "hash": r"Tree\)\.Root", "edit": r"Tree\)\.Apply", "publish": "publishRoot", "lookup": "prepareKeys", "valuehash": r"Store\)\.Prepare",
    "execute": "executeEntry|prefetchSessions", "decode": "decodeEntries", "apply": "applyPool",
    "oldvalues": "valueBatch", "push": "consumer/push", "doorbell": "consumer/doorbell", "get": "readKey|submitKeyRead",
    "storage": "storage/history", "compress": "encodeEntry", "peersend": "sendPacket", "raft": "runRound", "log": "raftlog",
    "answer": "outbox|sendPool", "intake": "handlePacedMessage", "peerin": "receiveBatches", "read": "protocol/frame", "other": "",
}.items()}
SAMPLE_SECONDS, SAMPLE_HZ = 10, 499


def list_node_ids(parent_id: int) -> list[str]:
    return subprocess.run(["pgrep", "-P", str(parent_id), "-f", " serve "], capture_output=True, text=True).stdout.split()


def find_part(stack: str) -> str:
    return next(name for name, pattern in PARTS.items() if pattern.search(stack))


def print_parts(path: str) -> None:
    text = subprocess.run(["perf", "script", "-F", "comm,ip,sym", "-i", path], capture_output=True, text=True, errors="replace").stdout
    stacks = text.split("\n\n")
    counts = collections.Counter(map(find_part, stacks))
    print("cores:", *(f"{name} {count / SAMPLE_SECONDS / SAMPLE_HZ:.2f}" for name, count in counts.most_common()))
    wakers = collections.Counter("netpoll" if "injectglist" in stack else find_part(stack.replace("runtime.wakep", ""))
                                 for stack in stacks if "runtime.startm" in stack)
    print("threads woken by, %:", *(f"{name} {100 * count // wakers.total()}" for name, count in wakers.most_common(8)))


def main() -> None:
    with tempfile.NamedTemporaryFile("w+") as progress, tempfile.NamedTemporaryFile() as samples:
        bench = subprocess.Popen(sys.argv[2:], stderr=progress)
        while bench.poll() is None and "steady" not in open(progress.name).read():
            time.sleep(0.2)
        time.sleep(float(sys.argv[1]))
        subprocess.run(["perf", "record", "-q", "-N", "-g", "-F", str(SAMPLE_HZ), "-o", samples.name, "-p", ",".join(list_node_ids(bench.pid)),
                        "--", "sleep", str(SAMPLE_SECONDS)])
        bench.wait()
        print_parts(samples.name)


if __name__ == "__main__":
    main()
