"""Makes the calls that test/clients sends as JSON lines. test/clients/driver_test.go describes the messages."""

import contextlib
import dataclasses
import json
import os
import signal
import sys
import threading
import time
from base64 import b64decode, b64encode
from typing import Any

import rootdiff

Message = dict[str, Any]

open_writers: list[rootdiff.Writer] = []


def send_message(**message: Any) -> None:
    print(json.dumps(message, default=lambda data: b64encode(data).decode()), flush=True)


def ask_suite(**message: Any) -> Any:
    send_message(**message)
    answer = json.loads(sys.stdin.readline())
    if "error" in answer:
        raise RuntimeError(answer["error"])
    return answer["result"]


def decode_data(encoded: str | None, prefers_text: bool) -> str | bytes:
    data = b64decode(encoded or "")
    with contextlib.suppress(UnicodeDecodeError):
        if prefers_text:
            return data.decode()
    return data


def create_write(fields: Message, prefers_text: bool) -> Any:
    options = fields.get("options", {})
    if "operations" in fields:
        return rootdiff.Batch([create_write(operation, prefers_text) for operation in fields["operations"]], **options)
    key = decode_data(fields.get("key"), prefers_text)
    if fields["kind"] == "put":
        return rootdiff.Put(key, decode_data(fields.get("value"), prefers_text), **options)
    return (rootdiff.Delete if fields["kind"] == "delete" else rootdiff.Check)(key, **options)


def follow_changes(store: rootdiff.Client, options: Message) -> None:
    stop = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: threading.Thread(target=stop.set).start())
    if options.pop("loads_cursors", False):
        options["load_cursors"] = lambda: ask_suite(load=True)
    statuses: list[rootdiff.FollowStatus] = []

    def report_status(status: rootdiff.FollowStatus) -> None:
        statuses[:] = [status]
        send_message(status={"is_current": status.is_current, "stale_shards": status.stale_shards})

    def apply_batch(batch: rootdiff.ChangeBatch) -> None:
        ask_suite(batch=dataclasses.asdict(batch) | {"changes": [change._asdict() for change in batch.changes]})
        if statuses:
            report_status(statuses[0])

    store.follow(
        apply_batch,
        on_assign=lambda shards: ask_suite(assignment={"shards": shards}),
        on_status=report_status,
        on_error=lambda error: print(error, file=sys.stderr),
        stop=stop,
        **options,
    )


def measure_rate(store: rootdiff.Client, request: Message) -> int:
    """Returns the number of records that the mode has written or read."""
    prefix, record_count, template = request["prefix"], request["record_count"], request["value_template"]
    if request["mode"] == "writer":
        with store.open_writer() as writer:
            for index in range(record_count):
                writer.put(f"{prefix}{index * 2654435761 % 2**32}", template % index)
    elif request["mode"] == "concurrent_puts":

        def put_records(first_index: int) -> None:
            for index in range(first_index, record_count, 256):
                store.put(f"{prefix}{index * 2654435761 % 2**32}", template % index)

        threads = [threading.Thread(target=put_records, args=(index,)) for index in range(256)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    elif request["mode"] == "get_many":
        keys = [f"{prefix}{index * 2654435761 % 2**32}" for index in range(record_count)]
        return sum(record is not None for record in store.get_many(keys))
    else:
        counts, stop = [], threading.Event()
        store.follow(
            lambda batch: counts.append(len(batch.changes)),
            prefixes=[prefix],
            on_status=lambda _: stop.set() if sum(counts) >= record_count else None,
            stop=stop,
        )
        return sum(counts)
    return int(record_count)


def put_in_child(store: rootdiff.Client, key: str | bytes) -> None:
    """The parent has a queued write and an idle connection at the fork."""
    store.get(key)
    store.open_writer().put(key, "parent")
    if (child_id := os.fork()) == 0:
        time.sleep(0.2)
        store.put(key, "child")
        os._exit(0)
    os.waitpid(child_id, 0)


def run_call(store: rootdiff.Client, request: Message) -> Any:
    prefers_text, options = request.get("prefers_text", False), request.get("options", {})
    key = decode_data(request.get("key"), prefers_text)
    writes = [create_write(fields, prefers_text) for fields in request.get("writes", [])]
    match request["call"]:
        case "put":
            return store.put(key, decode_data(request.get("value"), prefers_text), **options)._asdict()
        case "delete":
            return store.delete(key, **options)._asdict()
        case "batch":
            return store.batch(writes, **options)._asdict()
        case "write_many":
            return [
                {"code": outcome.code} if isinstance(outcome, rootdiff.RootdiffError) else outcome._asdict()
                for outcome in store.write_many(writes, **options)
            ]
        case "writer":
            with store.open_writer() as writer:
                for index, write in enumerate(writes):
                    if options and index % options["direct_interval"] == 0:
                        store.batch([write])
                    else:
                        writer.write(write)
        case "queue_writes":
            if not open_writers:
                open_writers.append(store.open_writer())
            for write in writes:
                open_writers[0].write(write)
        case "flush_writes":
            open_writers.pop().flush()
        case "get_many":
            records = store.get_many([decode_data(key, prefers_text) for key in request["keys"]])
            return [record and record._asdict() | {"value_hash": record.value_hash} for record in records]
        case "scan":
            return [record._asdict() for record in store.scan(key, **options)]
        case "count":
            return store.count(key, **options)
        case "follow":
            follow_changes(store, options)
        case "measure":
            return measure_rate(store, options)
        case "put_in_child":
            put_in_child(store, key)
    return None


def serve_calls() -> None:
    store = None
    for line in sys.stdin:
        try:
            store = store or rootdiff.Client(**json.loads(sys.argv[1]))
            send_message(result=run_call(store, json.loads(line)))
        except rootdiff.RootdiffError as error:
            send_message(code=error.code, message=error.message)
        except (TypeError, ValueError) as error:
            send_message(code="usage", message=str(error))


if __name__ == "__main__":
    serve_calls()
