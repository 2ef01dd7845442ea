"""The entry point of the package."""

import datetime
import itertools
import os
import ssl
import threading
import weakref
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, Literal, Self, Unpack, overload

from ._errors import RootdiffError
from ._follow import ChangeBatch, Follower, FollowOptions, FollowStatus
from ._records import Data, Record, decode_record, encode_field
from ._transport import Endpoint, Route, create_endpoints, create_ssl_context, encode_form
from ._write_queue import MAX_RETRY_SECONDS, WriteQueue
from ._writer import Writer
from ._writes import Batch, BatchOptions, Check, Delete, Put, Write, WriteOptions, WriteResult

_MAX_REQUEST_KEYS = 10_000

_clients: weakref.WeakSet["Client"] = weakref.WeakSet()


def _reset_clients() -> None:
    """A child process must share neither connections nor queued writes with its parent."""
    for client in _clients:
        client._reset_state()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_reset_clients)


class Client:
    """A client of one cluster. It is safe for concurrent use, and connects on demand.

    endpoints are the nodes' HTTP addresses, such as "https://db1.example.com:7401". timeout is for how many
    seconds a call is retried without progress.
    """

    def __init__(
        self,
        endpoints: Iterable[str] | str = "http://127.0.0.1:7401",
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        ssl_context: ssl.SSLContext | None = None,
        cluster_id: str | None = None,
        timeout: float = 30.0,
    ) -> None:
        if not 0 < timeout <= MAX_RETRY_SECONDS:
            raise ValueError(f"timeout is {timeout}, expected above 0 and at most {MAX_RETRY_SECONDS:g} seconds")
        if ca_file is not None and ssl_context is not None:
            raise ValueError("both ca_file and ssl_context are set, expected at most one")
        if ca_file is not None:
            ssl_context = create_ssl_context(os.fspath(ca_file))
        urls = endpoints.split(",") if isinstance(endpoints, str) else endpoints
        self._endpoints, self._timeout = create_endpoints(urls, token, cluster_id, ssl_context), timeout
        self._reset_state()
        _clients.add(self)

    def _reset_state(self) -> None:
        self._route = Route(self._endpoints)
        self._queue = WriteQueue(self._endpoints, self._timeout)
        for endpoint in self._endpoints:
            endpoint.close_connections()

    def close(self) -> None:
        """Waits for the queued writes, and closes the idle connections."""
        self._queue.wait_until_empty()
        for endpoint in self._endpoints:
            endpoint.close_connections()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def put(self, key: Data, value: Data, **options: Unpack[WriteOptions]) -> WriteResult:
        """Returns once a majority of the shard's replicas has the write on disk."""
        return self._apply_write(Put(key, value, **options))

    def delete(self, key: Data, **options: Unpack[WriteOptions]) -> WriteResult:
        return self._apply_write(Delete(key, **options))

    def batch(self, operations: Iterable[Put | Delete | Check], **options: Unpack[BatchOptions]) -> WriteResult:
        """Applies operations on one shard atomically, if all their conditions hold."""
        return self._apply_write(Batch(operations, **options))

    def _apply_write(self, write: Write) -> WriteResult:
        request, index = self._queue.submit_write(write._key, write._fields, write._has_idempotency_key, False)
        outcome = request.get_outcome(index)
        if isinstance(outcome, RootdiffError):
            raise outcome
        return outcome

    @overload
    def write_many(self, writes: Iterable[Write], *, return_errors: Literal[False] = False) -> list[WriteResult]: ...

    @overload
    def write_many(self, writes: Iterable[Write], *, return_errors: bool) -> list[WriteResult | RootdiffError]: ...

    def write_many(self, writes: Iterable[Write], *, return_errors: bool = False) -> list[Any]:
        """Applies any number of writes on any shards, not atomically, and returns their results in the same order.

        Once all have ended, it raises the first error. With return_errors, the errors are in the list instead.
        """
        positions = [
            self._queue.submit_write(write._key, write._fields, write._has_idempotency_key, True) for write in writes
        ]
        outcomes = [request.get_outcome(index) for request, index in positions]
        if not return_errors:
            for outcome in outcomes:
                if isinstance(outcome, RootdiffError):
                    raise outcome
        return outcomes

    def open_writer(self) -> Writer:
        """Returns a Writer, for writes that do not wait for their results."""
        return Writer(self._queue)

    def get(self, key: Data) -> Record | None:
        """A linearizable read. It returns None if key is absent."""
        return self.get_many([key])[0]

    def get_many(self, keys: Iterable[Data]) -> list[Record | None]:
        """Reads any number of keys, and returns their records in the same order."""
        if isinstance(keys, str | bytes):
            raise TypeError("keys is one key, expected a list of them")
        return self._get_records([f"{{{encode_field('key', key)}}}" for key in keys], _MAX_REQUEST_KEYS)

    def _get_records(self, keys: list[str], request_key_count: int) -> list[Record | None]:
        records: list[Record | None] = []
        while part := keys[len(records) : len(records) + request_key_count]:
            try:
                response = self._request_json("/v1/get-many", f'{{"keys":[{",".join(part)}]}}', "records")
            except RootdiffError as error:
                if error.code != "too_large" or len(part) == 1:
                    raise
                request_key_count = max(len(part) // 4, 1)
            else:
                records += [decode_record(fields) if fields["found"] else None for fields in response]
        return records

    def _request_json(self, path: str, body: str | None, field: str) -> Any:
        return self._route.retry_request(
            lambda endpoint, timeout: endpoint.request_json(path, body, timeout, field), self._timeout
        )[field]

    def scan(
        self,
        prefix: Data = b"",
        *,
        after_key: Data | None = None,
        limit: int | None = None,
        reverse: bool = False,
        keys_only: bool = False,
        at: datetime.datetime | str | None = None,
    ) -> Iterator[Record]:
        """Yields records in key order. Each shard is read at one root, so a failure after the first record is final."""
        if limit == 0:
            return
        path = _format_scan_path(prefix, at, after_key=after_key, limit=limit, reverse=reverse, keys_only=keys_only)

        def open_scan(endpoint: Endpoint, timeout: float) -> Iterator[list[dict[str, Any]]]:
            chunks = endpoint.read_lines(path, timeout, self._timeout)
            return itertools.chain([next(chunks, [])], chunks)

        for lines in self._route.retry_request(open_scan, self._timeout):
            yield from map(decode_record, lines)

    def count(self, prefix: Data = b"", *, at: datetime.datetime | str | None = None) -> int:
        """Returns the number of keys with prefix."""
        return int(self._request_json(_format_scan_path(prefix, at, count=True), None, "count"))

    def follow(
        self,
        handler: Callable[[ChangeBatch], object],
        *,
        prefixes: Iterable[Data] | Data = (),
        shards: Sequence[int] = (),
        partition: tuple[int, int] | None = None,
        keys_only: bool = False,
        old_values: bool = False,
        allow_resnapshot: bool = False,
        consumer_name: str | None = None,
        load_cursors: Callable[[], Mapping[int, str]] | None = None,
        group: str | None = None,
        member: str | None = None,
        store_cursors: bool = False,
        fenced_sink: bool = False,
        on_assign: Callable[[list[int]], object] | None = None,
        on_status: Callable[[FollowStatus], object] | None = None,
        on_error: Callable[[Exception], object] | None = None,
        stop: threading.Event | None = None,
    ) -> None:
        """Calls handler with a snapshot of each shard and then with its diffs, until stop is set.

        Every callback runs on the calling thread. Failures of nodes and of handler are retried. README.md describes
        the options.
        """
        options = FollowOptions(**{name: value for name, value in locals().items() if name not in ("self", "handler")})
        Follower(self._endpoints, self._timeout, handler, options).run()


def _format_scan_path(prefix: Data, at: datetime.datetime | str | None, **parameters: Any) -> str:
    at_text = at.astimezone(datetime.UTC).isoformat(timespec="seconds") if isinstance(at, datetime.datetime) else at
    return "/v1/scan?" + encode_form({"prefix": prefix, "at": at_text} | parameters)
