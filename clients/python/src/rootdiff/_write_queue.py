"""Collects writes into requests, which a few lanes send, each one at a time.

Every write has an idempotency key, so a repeat applies nothing twice. A node applies no write of a request past an
earlier one of its shard that has failed temporarily. Keys are hashed to buckets, and all queued writes of a bucket are
in one lane. A request with an unavailable shard is detached from its lane, and while it repeats a write, later requests
withhold theirs with the same key hash. So the writes to a key, or to the keys with one tag, apply in the order of their
submission.
"""

import copy
import secrets
import threading
import time
from collections import deque
from collections.abc import Callable
from typing import Any

from ._errors import TEMPORARY_CODES, NoAnswerError, RootdiffError, create_error
from ._records import Data
from ._size_limit import SizeLimit
from ._transport import Endpoint, Route, get_backoff
from ._writes import WriteResult

# A request stays within a node's limits of 10,000 writes, 100,000 operations and 16 MiB.
_MAX_REQUEST_WRITES, _MAX_REQUEST_CHARACTERS = 10_000, 2_500_000
# With fewer lanes, the nodes idle while a request is encoded and decoded.
_LANE_COUNT = 4
# In a lane, one request is in flight, and one is being filled.
_MAX_QUEUED_REQUESTS = 2
# At this number of detached requests, a request stays in its lane, which bounds the memory and the load on the nodes.
_MAX_DETACHED_REQUESTS = 64
# A node waits this many seconds for the shards. The time doubles with each response that needs a repeat.
# A request stays in its lane for at least the minimum, so that a frequent key does not exhaust the detached requests.
_MIN_WAIT_SECONDS, _MAX_WAIT_SECONDS = 2, 10
_WITHHELD = {"code": "unavailable", "message": "the write was not sent, since earlier ones have not ended"}
# Shards keep an idempotency key for twice this time.
MAX_RETRY_SECONDS = 300.0
# A repeat that gets one of these shows that no earlier attempt was applied.
_CONCLUSIVE_CODES = frozenset({"condition_failed", "invalid_argument", "too_large", "write_loop"})


class Request:
    """The writes of one request. Their results are complete once is_done is set."""

    def __init__(self, lane: "Lane") -> None:
        self.lane = lane
        self.items: list[str] = []
        self.key_hashes: list[int] = []
        self.character_count = 0
        self.key_prefix = secrets.token_urlsafe(15)
        self.results: list[dict[str, Any]] = []
        self.errors: dict[int, RootdiffError] = {}
        self.has_left_lane, self.is_done = threading.Event(), threading.Event()
        self.deadline = 0.0
        # These describe the unfinished writes once the first attempt has left some.
        self._pending: frozenset[int] | None = None
        self.pending_hashes: frozenset[int] = frozenset()
        self._progress = threading.Condition()

    def publish_pending(self, indexes: list[int]) -> None:
        """Requires that the other writes have their final results."""
        with self._progress:
            self._pending = frozenset(indexes)
            self.pending_hashes = frozenset(self.key_hashes[index] for index in indexes)
            self._progress.notify_all()

    def wait_for_write(self, index: int) -> None:
        if not self.is_done.is_set():
            with self._progress:
                self._progress.wait_for(lambda: self._pending is not None and index not in self._pending)

    def get_outcome(self, index: int) -> WriteResult | RootdiffError:
        self.wait_for_write(index)
        if index in self.errors:
            return self.errors[index]
        result = self.results[index]
        return WriteResult(result["shard"], result["epoch"], result["generation"], result["changed"])


class WriteQueue:
    """It is safe for concurrent use."""

    def __init__(self, endpoints: list[Endpoint], timeout: float) -> None:
        self._lock = threading.Lock()  # Guards the lanes, and the detached and the last requests.
        self._detached: list[Request] = []
        self._lanes = [Lane(Route(endpoints), timeout, self._lock, self._detached) for _ in range(_LANE_COUNT)]
        self._last_requests: list[Request | None] = [None] * _LANE_COUNT  # By bucket.

    def submit_write(self, key: Data, fields: str, has_idempotency_key: bool, is_bulk: bool) -> tuple[Request, int]:
        """Returns the request of an encoded write, and its index in that. It blocks while its lane is full.

        Writes that are not bulk prefer one lane, since dividing a few among several requests slows each of them.
        """
        if not isinstance(key, str):
            key = key.decode(errors="surrogateescape")
        if "{" in key:
            tag, is_closed, _ = key.partition("{")[2].partition("}")
            key = tag if tag and is_closed else key
        key_hash = hash(key)
        bucket = key_hash % _LANE_COUNT
        while True:
            with self._lock:
                last = self._last_requests[bucket]
                lane = last.lane if last and not last.has_left_lane.is_set() else self._lanes[bucket if is_bulk else 0]
                request = lane.open_request
                if (
                    request is None
                    or len(request.items) >= _MAX_REQUEST_WRITES
                    or request.character_count + len(fields) > _MAX_REQUEST_CHARACTERS
                ):
                    request = lane.add_request()
                if request is not None:
                    self._last_requests[bucket], index = request, len(request.items)
                    if has_idempotency_key:
                        request.items.append(f"{{{fields}}}")
                    else:
                        request.items.append(f'{{{fields},"idempotency_key":"{request.key_prefix}{index}"}}')
                    request.key_hashes.append(key_hash)
                    request.character_count += len(fields)
                    return request, index
                oldest = lane.requests[0]
            oldest.has_left_lane.wait()

    def wait_until_empty(self) -> None:
        """Waits for the writes that were submitted before the call."""
        with self._lock:
            requests = [request for lane in self._lanes for request in lane.requests] + self._detached
        for request in requests:
            request.is_done.wait()


class Lane:
    """Its thread runs only while it has requests, and delays the exit of the program. Its callers hold lock."""

    def __init__(self, route: Route, timeout: float, lock: threading.Lock, detached: list[Request]) -> None:
        self._route, self._timeout, self._lock, self._detached = route, timeout, lock, detached
        self.requests: deque[Request] = deque()
        self.size_limit = SizeLimit()
        # The last of the requests, unless it is being sent.
        self.open_request: Request | None = None

    def add_request(self) -> Request | None:
        """Returns None if the lane is full."""
        if len(self.requests) >= _MAX_QUEUED_REQUESTS:
            return None
        if not self.requests:
            self._start_thread()
        self.open_request = Request(self)
        self.requests.append(self.open_request)
        return self.open_request

    def _start_thread(self) -> None:
        threading.Thread(target=self._send_requests, name="rootdiff-writes", daemon=False).start()

    def _send_requests(self) -> None:
        is_last = False
        while not is_last:
            with self._lock:
                if not self.requests:  # An interruption has followed the start of this thread.
                    return
                request = self.requests[0]
                if request is self.open_request:
                    self.open_request = None
                earlier = [other for other in self._detached if not other.pending_hashes.isdisjoint(request.key_hashes)]
            try:
                _send_request(request, earlier, self._route, self._timeout)
            except Exception as error:
                failure = create_error("outcome_unknown", f"the client has failed: {error!r}")
                request.errors = dict.fromkeys(range(len(request.items)), failure)
            request.items, request.key_hashes = [], []
            with self._lock:
                if is_last := request.has_left_lane.is_set():
                    self._detached.remove(request)
                else:
                    self.requests.popleft()
                    is_last = not self.requests
            request.has_left_lane.set()
            request.is_done.set()
            request.publish_pending([])

    def detach_request(self, request: Request) -> bool:
        """Leaves the calling thread to request, and starts another for the lane. It acquires the lock itself."""
        with self._lock:
            if request.has_left_lane.is_set() or len(self._detached) >= _MAX_DETACHED_REQUESTS:
                return False
            if len(self.requests) > 1:
                self._start_thread()
            self._detached.append(self.requests.popleft())
            request.has_left_lane.set()
            return True


def _start_stopwatch() -> Callable[[], float]:
    """The monotonic clock stops during a system suspend, and the wall clock can be set back."""
    monotonic_start, wall_start = time.monotonic(), time.time()
    return lambda: max(time.monotonic() - monotonic_start, time.time() - wall_start)


def _attempt_writes(
    items: list[str], route: Route, size_limit: SizeLimit, wait: int, timeout: float
) -> tuple[list[dict[str, Any]], bool]:
    """Returns a result per item, and whether they all stand for one failure of the request."""
    path, body = f"/v1/write-many?wait={wait}", f'{{"writes":[{",".join(items)}]}}'
    started_at = time.monotonic()
    try:
        response = route.attempt_request(
            lambda endpoint, seconds: endpoint.request_json(path, body, seconds, "results"), timeout, wait + 1
        )
    except RootdiffError as error:
        if isinstance(error, NoAnswerError) and isinstance(error.__cause__, TimeoutError):
            size_limit.record_timeout(len(body))
        code = "outcome_unknown" if isinstance(error, NoAnswerError) else error.code
        return [{"code": code, "message": error.message}] * len(items), True
    if time.monotonic() - started_at < wait + 1:
        size_limit.record_fast_response(len(body))
    return response["results"], False


def _send_request(request: Request, earlier: list[Request], route: Route, timeout: float) -> None:
    """Repeats the writes that fail temporarily, until none has ended for timeout seconds, here or in earlier.

    earlier has the detached requests that share keys with request.
    """
    request.results = [_WITHHELD] * len(request.items)
    pending, uncertain = list(range(len(request.items))), set[int]()
    request.deadline, failure_count, wait = time.monotonic() + timeout, 0, _MIN_WAIT_SECONDS
    get_uncertain_seconds, detachable_at = _start_stopwatch(), time.monotonic() + _MIN_WAIT_SECONDS
    size_limit = request.lane.size_limit
    while True:
        if not uncertain:
            get_uncertain_seconds = _start_stopwatch()
        sent, withheld = pending, []
        if hashes := frozenset[int]().union(*(other.pending_hashes for other in earlier)):
            sent = [index for index in pending if request.key_hashes[index] not in hashes]
            withheld = [index for index in pending if request.key_hashes[index] in hashes]
        request.deadline = max(other.deadline for other in [request, *earlier])
        results, is_request_failure, deferred = list[dict[str, Any]](), False, list[int]()
        if sent:
            items, max_timeout = [request.items[index] for index in sent], max(request.deadline - time.monotonic(), 0.1)
            sent_count = size_limit.count_fitting_items(items)
            sent, deferred = sent[:sent_count], sent[sent_count:]
            results, is_request_failure = _attempt_writes(items[:sent_count], route, size_limit, wait, max_timeout)
        if len(results) == len(request.items) and not any("code" in result for result in results):
            request.results = results
            return
        repeated = []
        for index, result in zip(sent, results, strict=True):
            request.results[index] = result
            if "code" not in result:
                continue
            if result["code"] == "outcome_unknown":
                uncertain.add(index)
            if result["code"] in TEMPORARY_CODES:
                repeated.append(index)
            else:
                _record_error(request, index, index in uncertain, is_request_failure)
        if len(repeated) < len(sent):
            request.deadline, failure_count = time.monotonic() + timeout, 0
        if not (pending := sorted(repeated + withheld + deferred)):
            return
        request.publish_pending(pending)
        is_advancing = bool(deferred) and not repeated
        # A failure of the node, an overload or a slow link would also affect the lane's next request.
        is_overloaded = any(request.results[index]["code"] == "overloaded" for index in repeated)
        is_detachable = not (is_request_failure or is_overloaded or is_advancing) and time.monotonic() >= detachable_at
        if is_detachable and request.lane.detach_request(request):
            route = copy.copy(route)
        if repeated and not is_request_failure:
            wait = min(2 * wait, _MAX_WAIT_SECONDS)
            if not is_overloaded:
                route.select_next()
        failure_count += 1
        delay = 0.0 if is_advancing else get_backoff(failure_count)
        if time.monotonic() + delay >= max(other.deadline for other in [request, *earlier]):
            break
        time.sleep(delay)
        uncertain.intersection_update(pending)
        if uncertain and get_uncertain_seconds() >= MAX_RETRY_SECONDS:
            break
    for index in pending:
        _record_error(request, index, index in uncertain, True)


def _record_error(request: Request, index: int, is_uncertain: bool, is_request_failure: bool) -> None:
    code, message = request.results[index]["code"], request.results[index]["message"]
    if is_uncertain and code != "outcome_unknown" and (is_request_failure or code not in _CONCLUSIVE_CODES):
        code, message = "outcome_unknown", f"an earlier attempt may have been applied (last error: {code}: {message})"
    request.errors[index] = create_error(code, message)
