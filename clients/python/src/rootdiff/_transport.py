"""HTTP requests, and failover between the endpoints."""

import contextlib
import http.client
import ipaddress
import json
import random
import re
import ssl
import time
from collections import deque
from collections.abc import Callable, Generator, Iterable, Mapping
from typing import Any, TypeVar
from urllib.parse import SplitResult, urlencode, urlsplit

from ._errors import STATUSES_BY_CODE, TEMPORARY_CODES, NoAnswerError, RootdiffError, create_error

Result = TypeVar("Result")

# An attempt ends after this time without data. The timeout grows on a slow link or cluster.
MIN_ATTEMPT_TIMEOUT = 3.0
_MIN_BACKOFF, _MAX_BACKOFF = 0.02, 2.0
# Nodes close a connection after 2 idle minutes, and proxies often earlier.
_MAX_IDLE_SECONDS = 30.0
_MAX_IDLE_CONNECTIONS = 32
_READ_BYTES = 1 << 20
_CONNECTION_ERRORS = (OSError, http.client.HTTPException)


def get_backoff(failure_count: int) -> float:
    return min(_MIN_BACKOFF * 2.0 ** min(failure_count - 1, 10), _MAX_BACKOFF) * random.uniform(0.5, 1)


def encode_form(parameters: Mapping[str, Any]) -> str:
    """Repeats a parameter that is a list, and omits one that is None or False."""
    return urlencode(
        {
            name: "true" if value is True else value
            for name, value in parameters.items()
            if value is not None and value is not False
        },
        doseq=True,
    )


def create_ssl_context(ca_file: str) -> ssl.SSLContext:
    """Trusts only the CAs of ca_file, and applies its revocation lists."""
    context = ssl.create_default_context(cafile=ca_file)
    if context.cert_store_stats()["crl"] > 0:
        context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
    return context


def _is_loopback(host: str) -> bool:
    try:
        return host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


def _parse_endpoint(endpoint: str, has_token: bool) -> SplitResult:
    url = urlsplit(endpoint.rstrip("/"))
    if not re.fullmatch(r"https?://[^\s,/?#@]+(/[^\s,?#]*)?", endpoint) or url.path.endswith("/v1") or url.port == 0:
        raise ValueError(f"endpoint is {endpoint!r}, expected one URL such as https://HOST:7401, without /v1")
    if has_token and url.scheme == "http" and not _is_loopback(url.hostname or ""):
        raise ValueError(f"endpoint {endpoint} would get the token unencrypted, expected https or a loopback address")
    return url


class Endpoint:
    """A node and the idle connections to it. It is safe for concurrent use."""

    def __init__(self, url: SplitResult, headers: dict[str, str], ssl_context: ssl.SSLContext | None) -> None:
        self.url, self._headers, self._ssl_context = url, headers, ssl_context
        self._idle: deque[tuple[http.client.HTTPConnection, float]] = deque()

    def close_connections(self) -> None:
        while connection := self._pop_idle():
            connection[0].close()

    def _pop_idle(self) -> tuple[http.client.HTTPConnection, float] | None:
        try:
            return self._idle.pop()
        except IndexError:
            return None

    def _connect(self, timeout: float) -> http.client.HTTPConnection:
        while idle := self._pop_idle():
            connection, idle_since = idle
            if time.monotonic() - idle_since < _MAX_IDLE_SECONDS:
                connection.sock.settimeout(timeout)
                return connection
            connection.close()
        if self.url.scheme == "https":
            connection = http.client.HTTPSConnection(self.url.netloc, timeout=timeout, context=self._ssl_context)
        else:
            connection = http.client.HTTPConnection(self.url.netloc, timeout=timeout)
        try:
            connection.connect()
        except OSError as error:
            connection.close()
            raise create_error("unavailable", f"{self.url.geturl()}: {error}") from error
        return connection

    def read_chunks(self, path: str, body: str | None, timeout: float, body_timeout: float) -> Generator[bytes]:
        """Yields the body of a successful response to a GET or, with a body, a POST."""
        connection, is_reusable = self._connect(timeout), False
        try:
            # The node refuses an unpaired surrogate, and only the write that has it.
            encoded = None if body is None else body.encode(errors="surrogatepass")
            socket = connection.sock
            connection.request("GET" if body is None else "POST", self.url.path + path, encoded, self._headers)
            with connection.getresponse() as response:
                if response.status != 200:
                    raise self._convert_refusal(response.status, response.read(_READ_BYTES))
                socket.settimeout(body_timeout)
                if response.length is not None:
                    yield response.read()
                while chunk := response.read1(_READ_BYTES):
                    yield chunk
            is_reusable = connection.sock is not None and len(self._idle) < _MAX_IDLE_CONNECTIONS
        except _CONNECTION_ERRORS as error:
            self.close_connections()
            problem = "the answer is not HTTP" if type(error) is http.client.BadStatusLine else str(error)
            raise NoAnswerError("unavailable", f"{self.url.geturl()}: {problem}") from error
        finally:
            if is_reusable:
                self._idle.append((connection, time.monotonic()))
            else:
                connection.close()

    def _convert_refusal(self, status: int, body: bytes) -> RootdiffError:
        # A proxy's error may have the same fields, and does not show whether a node has applied the request.
        with contextlib.suppress(ValueError, KeyError, TypeError):
            fields = json.loads(body)
            if STATUSES_BY_CODE[fields["code"]] == status:
                return create_error(fields["code"], fields["message"])
        if status == http.HTTPStatus.REQUEST_ENTITY_TOO_LARGE:
            return create_error("too_large", f"{self.url.geturl()}: a proxy refuses the size of the request")
        return self._describe_foreign_answer(f"status {status}, {body[:100]!r}")

    def _describe_foreign_answer(self, answer: str) -> RootdiffError:
        return NoAnswerError("unavailable", f"{self.url.geturl()}: the answer is not from a rootdiff node ({answer})")

    def _parse_json(self, text: bytes) -> Any:
        try:
            return json.loads(text)
        except ValueError as error:
            raise self._describe_foreign_answer(repr(text[:100])) from error

    def request_json(self, path: str, body: str | None, timeout: float, field: str | None) -> dict[str, Any]:
        """Returns a response that is an object with field, unless that is None."""
        response = self._parse_json(b"".join(self.read_chunks(path, body, timeout, timeout)))
        if not isinstance(response, dict) or (field is not None and field not in response):
            raise self._describe_foreign_answer(f"no field {field}")
        return response

    def read_lines(self, path: str, timeout: float, body_timeout: float) -> Generator[list[dict[str, Any]]]:
        """Yields the JSON lines of a response, several at a time, without the final one that has "done"."""
        remainder, is_done = b"", False
        for chunk in self.read_chunks(path, None, timeout, body_timeout):
            text, _, remainder = (remainder + chunk).rpartition(b"\n")
            lines = self._parse_json(b"[" + text.replace(b"\n", b",") + b"]")
            if lines and "code" in lines[-1]:
                raise create_error(lines[-1]["code"], lines[-1]["message"])
            if lines and "done" in lines[-1]:
                is_done, lines = True, lines[:-1]
            if lines:
                yield lines
        if not is_done:
            raise NoAnswerError("unavailable", f"{self.url.geturl()}: the response is incomplete")


def create_endpoints(
    urls: Iterable[str], token: str | None, cluster_id: str | None, ssl_context: ssl.SSLContext | None
) -> list[Endpoint]:
    headers = {}
    for name, header, prefix, value in (
        ("token", "Authorization", "Bearer ", token),
        ("cluster_id", "Rootdiff-Cluster", "", cluster_id),
    ):
        if value and (invalid := re.search(r"[^!-~]", value.strip())):
            raise ValueError(f"{name} contains the character U+{ord(invalid[0]):04X}, expected printable ASCII")
        if value:
            headers[header] = prefix + value.strip()
    endpoints = [Endpoint(_parse_endpoint(url, bool(token)), headers, ssl_context) for url in urls]
    if not endpoints:
        raise ValueError("endpoints is empty, expected at least one URL")
    if ssl_context and any(endpoint.url.scheme == "http" for endpoint in endpoints):
        raise ValueError("ca_file or ssl_context is set, expected https in every endpoint")
    return endpoints


class Route:
    """Stays with one endpoint until it fails. Concurrent use can only cause a further failover."""

    def __init__(self, endpoints: list[Endpoint]) -> None:
        self._endpoints, self._index = endpoints, random.randrange(len(endpoints))
        self._attempt_timeout = MIN_ATTEMPT_TIMEOUT

    def select_next(self) -> None:
        self._index = (self._index + 1) % len(self._endpoints)

    def attempt_request(
        self, send: Callable[[Endpoint, float], Result], max_timeout: float, min_timeout: float = 0.0
    ) -> Result:
        """Calls send with an endpoint and a timeout. After a temporary failure, the next call gets another endpoint."""
        index, started_at = self._index, time.monotonic()
        timeout = min(max(self._attempt_timeout, min_timeout), max_timeout)
        try:
            result = send(self._endpoints[index], timeout)
        except RootdiffError as error:
            if error.code in TEMPORARY_CODES and index == self._index:
                self.select_next()
            if isinstance(error.__cause__, TimeoutError):
                self._attempt_timeout = max(2 * timeout, MIN_ATTEMPT_TIMEOUT)
            raise
        self._attempt_timeout = max(3 * (time.monotonic() - started_at), MIN_ATTEMPT_TIMEOUT)
        return result

    def retry_request(self, send: Callable[[Endpoint, float], Result], timeout: float) -> Result:
        """Repeats an idempotent request for up to timeout seconds."""
        deadline, failure_count = time.monotonic() + timeout, 0
        while True:
            try:
                return self.attempt_request(send, max(deadline - time.monotonic(), _MIN_BACKOFF))
            except RootdiffError as error:
                failure_count += 1
                delay = get_backoff(failure_count)
                if error.code not in TEMPORARY_CODES or time.monotonic() + delay >= deadline:
                    raise
            time.sleep(delay)
