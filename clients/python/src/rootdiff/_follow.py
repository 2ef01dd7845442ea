"""A consumer on POST /v1/poll."""

import contextlib
import dataclasses
import logging
import math
import os
import secrets
import socket
import threading
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, Literal, NamedTuple

from ._errors import TEMPORARY_CODES, RootdiffError, create_error
from ._records import Data, decode_field
from ._transport import MIN_ATTEMPT_TIMEOUT, Endpoint, Route, encode_form, get_backoff

# A poll waits briefly, since its response is also the heartbeat.
_POLL_WAIT = "500ms"
_MAX_POLL_TIMEOUT = 8 * MIN_ATTEMPT_TIMEOUT
_STATUS_LIFETIME = 2.0
# A node on which most shards stay stale is left after a delay that doubles, since the others may do no better.
_MIN_STALE_NODE_DELAY, _MAX_STALE_NODE_DELAY = 3.0, 60.0
_KEEP_ALIVE_INTERVAL, _KEEP_ALIVE_TIMEOUT = 0.5, 1.0
_KEEP_ALIVES_PER_CONFIRMATION = 4


class Change(NamedTuple):
    """The net change of a key. value is empty for a delete or with keys_only, and old_value without old_values."""

    kind: Literal["add", "update", "delete"]
    key: bytes
    value: bytes
    old_value: bytes
    depth: int
    expired: bool


@dataclasses.dataclass(frozen=True, slots=True)
class ChangeBatch:
    """A part of one shard's diff. Store cursor in place of previous_cursor, in the transaction that applies changes."""

    shard: int
    changes: list[Change]
    previous_cursor: str
    cursor: str
    snapshot_begin: bool
    snapshot_end: bool
    caught_up: bool
    version: int
    root: str | None
    """On the last batch of a diff, the root that the copy of the shard now equals."""


@dataclasses.dataclass(frozen=True, slots=True)
class FollowStatus:
    stale_shards: tuple[int, ...]
    error: Exception | None
    """The failure of the last poll or handler call."""
    _expires_at: float = dataclasses.field(repr=False)

    @property
    def is_current(self) -> bool:
        """Whether the copy is up to date. It turns false by itself within 2 s, so a stored status never misleads."""
        return time.monotonic() < self._expires_at


class StopFollow(Exception):
    """Raise it in a callback to return from follow. The handler's batch then counts as not applied."""


def _log_error(error: Exception) -> None:
    trace = None if isinstance(error, RootdiffError) else error
    logging.getLogger("rootdiff").warning("follow continues after an error: %s", error, exc_info=trace)


@dataclasses.dataclass(frozen=True, kw_only=True)
class FollowOptions:
    prefixes: Iterable[Data] | Data = ()
    shards: Sequence[int] = ()
    partition: tuple[int, int] | None = None
    keys_only: bool = False
    old_values: bool = False
    allow_resnapshot: bool = False
    consumer_name: str | None = None
    load_cursors: Callable[[], Mapping[int, str]] | None = None
    group: str | None = None
    member: str | None = None
    store_cursors: bool = False
    fenced_sink: bool = False
    on_assign: Callable[[list[int]], object] | None = None
    on_status: Callable[[FollowStatus], object] | None = None
    on_error: Callable[[Exception], object] | None = None
    stop: threading.Event | None = None

    def __post_init__(self) -> None:
        if not self.group and (self.member or self.store_cursors):
            raise ValueError("member or store_cursors is set, expected a group too")
        if self.fenced_sink and not self.store_cursors:
            raise ValueError("fenced_sink is set, expected store_cursors too")
        if self.store_cursors and self.load_cursors:
            raise ValueError("both store_cursors and load_cursors are set, expected at most one")
        if self.store_cursors and not (self.member or self.fenced_sink):
            raise ValueError("store_cursors needs a stable member ID, for which the shards wait after a crash")


def _decode_batch(fields: dict[str, Any]) -> ChangeBatch:
    changes = [
        Change(
            change["kind"],
            decode_field(change, "key"),
            decode_field(change, "value"),
            decode_field(change, "old_value") if change["kind"] != "add" else b"",
            change.get("depth", 0),
            "expired" in change,
        )
        for change in fields["changes"]
    ]
    return ChangeBatch(
        shard=fields["shard"],
        changes=changes,
        previous_cursor=fields["previous_cursor"],
        cursor=fields["cursor"],
        snapshot_begin=fields["snapshot_begin"],
        snapshot_end=fields["snapshot_end"],
        caught_up=fields["caught_up"],
        version=fields["version"],
        root=fields.get("root"),
    )


class _Membership:
    """Tells a group that the member is alive, also while its handler runs, and which cursors it has applied."""

    def __init__(self, endpoints: list[Endpoint], parameters: dict[str, Any]) -> None:
        self._route, self._parameters = Route(endpoints), parameters
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._send_keep_alives, name="rootdiff-keep-alive", daemon=True)
        self.applied_cursors: dict[int, str] = {}
        self._thread.start()

    def _create_sender(self, **parameters: Any) -> Callable[[Endpoint, float], object]:
        form = encode_form(self._parameters | parameters)
        return lambda endpoint, timeout: endpoint.request_json("/v1/confirm", form, timeout, None)

    def _send_keep_alives(self) -> None:
        confirmed: set[str] = set()
        sent_count, delay = 0, 0.0
        while not self._is_stopped.wait(delay):
            sent_count += 1
            is_confirming = sent_count % _KEEP_ALIVES_PER_CONFIRMATION == 0
            cursors = set(self.applied_cursors.copy().values()) if is_confirming else confirmed
            try:
                send = self._create_sender(cursor=",".join(cursors - confirmed))
                self._route.attempt_request(send, _KEEP_ALIVE_TIMEOUT)
                confirmed, delay = cursors, _KEEP_ALIVE_INTERVAL
            except RootdiffError:  # The polls report every lasting cause.
                delay = _KEEP_ALIVE_INTERVAL / 5

    def stop_keep_alives(self) -> None:
        self._is_stopped.set()
        self._thread.join()

    def leave_group(self, cursors: Iterable[str], timeout: float) -> None:
        self._route.retry_request(self._create_sender(cursor=",".join(cursors), is_leaving=True), timeout)


class Follower:
    def __init__(
        self,
        endpoints: list[Endpoint],
        timeout: float,
        handler: Callable[[ChangeBatch], object],
        options: FollowOptions,
    ) -> None:
        self._endpoints, self._route, self._timeout = endpoints, Route(endpoints), timeout
        self._handler, self._options, self._stop = handler, options, options.stop or threading.Event()
        prefixes = [options.prefixes] if isinstance(options.prefixes, str | bytes) else list(options.prefixes)
        member = options.member or f"{socket.gethostname():.64}-{os.getpid()}-{secrets.token_hex(6)}"
        self._identity = {"prefix": prefixes, "group": options.group, "member": member if options.group else None}
        self._identity["run_id"] = secrets.token_hex(16) if options.group else None
        partition_index, partition_count = options.partition or (None, None)
        self._form = encode_form(
            self._identity
            | {
                name: getattr(options, name)
                for name in ("keys_only", "old_values", "allow_resnapshot", "consumer_name")
            }
            | {"shards": list(options.shards), "partition_index": partition_index, "partition_count": partition_count}
            | {"store_cursors": options.store_cursors, "fenced_sink": options.fenced_sink}
            | {"keep_alive": bool(options.group), "wait": _POLL_WAIT}
        )
        self._membership: _Membership | None = None
        # With store_cursors these are the cursors of the last response only.
        self._cursors: dict[int, str] = {}
        self._are_cursors_outdated = False
        self._continuation: str | None = None
        self._assigned_shards: list[int] | None = None
        # Any poll that was not refused may have joined the group, whether or not its response has an assignment.
        self._may_have_joined = False
        self._has_caught_up = False
        self._stale_shards: tuple[int, ...] = ()
        # When the poll that returned the last heartbeat was sent, and when the node last delivered anything of use.
        self._heartbeat_at, self._progress_at = -math.inf, time.monotonic()
        self._stale_node_delay = _MIN_STALE_NODE_DELAY

    def run(self) -> None:
        may_leave = True
        try:
            self._load_cursors()
            if self._options.group:
                self._membership = _Membership(self._endpoints, self._identity)
            self._run_polls()
        except StopFollow:
            pass
        except RootdiffError as error:
            # Another process may have the member's ID.
            may_leave = error.code != "condition_failed"
            raise
        finally:
            self._end_membership(may_leave)

    def _end_membership(self, may_leave: bool) -> None:
        if self._membership is None:
            return
        self._membership.stop_keep_alives()
        if not (may_leave and self._may_have_joined):
            return
        try:
            if self._options.store_cursors:
                self._membership.leave_group(self._cursors.values(), self._timeout)
            else:
                self._membership.leave_group(self._membership.applied_cursors.values(), _KEEP_ALIVE_TIMEOUT)
        except RootdiffError as error:
            if error.code == "not_found":
                return  # The group does not exist.
            with contextlib.suppress(StopFollow):
                (self._options.on_error or _log_error)(create_error(error.code, f"leave the group: {error.message}"))

    def _load_cursors(self) -> None:
        if self._options.load_cursors is not None:
            self._cursors = {int(shard): cursor for shard, cursor in self._options.load_cursors().items() if cursor}
        self._are_cursors_outdated = False

    def _run_polls(self) -> None:
        failure_count, was_refused = 0, False
        while not self._stop.is_set():
            if self._are_cursors_outdated and (error := _capture_error(self._load_cursors)):
                failure_count += 1
                self._handle_failure(error, failure_count)
                continue
            sent_at = time.monotonic()
            try:
                response = self._send_poll()
            except RootdiffError as refusal:
                was_continued = self._continuation is not None
                self._end_session()
                if refusal.code in TEMPORARY_CODES:
                    self._may_have_joined = True
                    failure_count += 1
                    self._handle_failure(refusal, failure_count)
                elif self._options.group and refusal.code in ("resnapshot", "condition_failed") and not was_refused:
                    was_refused = True  # The cursors may predate a takeover, or a delayed poll may have joined again.
                elif not (was_continued and refusal.code == "not_found"):
                    raise
                continue
            self._may_have_joined, was_refused = True, False
            if error := self._apply_response(response):
                self._end_session()
                self._are_cursors_outdated = True
                failure_count += 1
                self._handle_failure(error, failure_count)
                continue
            if response["batches"] or response["caught_up"]:
                failure_count = 0
            self._update_status(response, sent_at)

    def _send_poll(self) -> dict[str, Any]:
        if self._continuation is not None:
            form = f"{self._form}&continuation={self._continuation}"
        else:
            form = f"{self._form}&{encode_form({'cursor': ','.join(self._cursors.values())})}"
        return self._route.attempt_request(
            lambda endpoint, timeout: endpoint.request_json("/v1/poll", form, timeout, "batches"), _MAX_POLL_TIMEOUT
        )

    def _end_session(self) -> None:
        """Makes the next poll send the cursors. A member may then get shards that others have advanced."""
        self._continuation, self._has_caught_up = None, False
        self._are_cursors_outdated = bool(self._options.group)

    def _handle_failure(self, error: Exception, failure_count: int) -> None:
        (self._options.on_error or _log_error)(error)
        if self._options.on_status is not None:
            self._options.on_status(FollowStatus(self._stale_shards, error, -math.inf))
        if self._stop.wait(get_backoff(failure_count)):
            raise StopFollow
        self._progress_at = time.monotonic()

    def _apply_response(self, response: dict[str, Any]) -> Exception | None:
        """Returns the error of the handler if the cursors must be loaded again."""
        self._continuation = response.get("continuation")
        if self._options.store_cursors:
            self._cursors = {}
        shards = response["assignment"]["shards"] if "assignment" in response else None
        # The assignment holds after the batches, which may be of gained shards and of lost ones.
        batch_shards = {batch["shard"] for batch in response["batches"]}
        if shards is not None and not batch_shards.issubset(self._assigned_shards or ()):
            self._assign_shards(sorted(batch_shards.union(shards)))
        for batch in map(_decode_batch, response["batches"]):
            if error := self._apply_batch(batch):
                return error
        if shards is not None and shards != self._assigned_shards:
            self._assign_shards(shards)
        return None

    def _assign_shards(self, shards: list[int]) -> None:
        self._assigned_shards, self._has_caught_up = shards, False
        if not self._options.store_cursors:
            self._cursors = {shard: self._cursors[shard] for shard in shards if shard in self._cursors}
        if self._options.on_assign is not None:
            self._options.on_assign(list(shards))

    def _apply_batch(self, batch: ChangeBatch) -> Exception | None:
        if self._stop.is_set():
            raise StopFollow
        if batch.snapshot_begin:
            self._has_caught_up = False
        failure_count = 0
        while error := _capture_error(lambda: self._handler(batch)):
            if self._options.load_cursors is not None:
                return error
            # A newer diff could omit a key that the failed call has changed, so the same batch is repeated.
            failure_count += 1
            self._handle_failure(error, failure_count)
        self._cursors[batch.shard] = batch.cursor
        if self._membership is not None and not self._options.store_cursors:
            self._membership.applied_cursors[batch.shard] = batch.cursor
        return None

    def _update_status(self, response: dict[str, Any], sent_at: float) -> None:
        heartbeat, now = response.get("heartbeat"), time.monotonic()
        self._has_caught_up |= response["caught_up"]
        if heartbeat is not None:
            self._stale_shards, self._heartbeat_at = tuple(heartbeat["stale_shards"]), sent_at
            if "warning" in heartbeat:
                (self._options.on_error or _log_error)(create_error("unavailable", heartbeat["warning"]))
        is_current = self._has_caught_up and not self._stale_shards
        if self._options.on_status is not None:
            expires_at = self._heartbeat_at + _STATUS_LIFETIME if is_current else -math.inf
            self._options.on_status(FollowStatus(self._stale_shards, None, expires_at))

        if response["batches"] or (heartbeat is not None and 2 * len(self._stale_shards) <= self._count_shards()):
            self._progress_at, self._stale_node_delay = time.monotonic(), _MIN_STALE_NODE_DELAY
        elif now - self._progress_at >= self._stale_node_delay and len(self._endpoints) > 1:
            self._progress_at, self._stale_node_delay = now, min(2 * self._stale_node_delay, _MAX_STALE_NODE_DELAY)
            self._route.select_next()
            self._end_session()

    def _count_shards(self) -> int:
        """load_cursors may also return the cursors of shards that the options do not select."""
        if self._assigned_shards is not None:
            return len(self._assigned_shards)
        if self._options.shards:
            return len(set(self._options.shards))
        index, count = self._options.partition or (0, 1)
        return sum(shard % max(count, 1) == index for shard in self._cursors)


def _capture_error(call: Callable[[], object]) -> Exception | None:
    try:
        call()
    except StopFollow:
        raise
    except Exception as error:
        return error
    return None
