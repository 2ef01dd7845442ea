"""Writes that do not wait for their results."""

from typing import Self, Unpack

from ._errors import RootdiffError
from ._records import Data
from ._write_queue import Request, WriteQueue
from ._writes import Delete, Put, Write, WriteOptions, encode_put


class Writer:
    """Queues writes, and blocks only while the client's queue is full. Use it from one thread at a time.

    Soon after one of its writes has failed, every call raises that error. Leaving a with block flushes.
    """

    def __init__(self, queue: WriteQueue) -> None:
        self._queue = queue
        # The requests whose results are unchecked, each with the indexes of this writer's writes.
        self._unchecked: dict[Request, list[int]] = {}
        self._error: RootdiffError | None = None

    def put(self, key: Data, value: Data, **options: Unpack[WriteOptions]) -> None:
        if options:
            self.write(Put(key, value, **options))
        else:
            self._submit_write(key, encode_put(key, value), False)

    def delete(self, key: Data, **options: Unpack[WriteOptions]) -> None:
        self.write(Delete(key, **options))

    def write(self, write: Write) -> None:
        self._submit_write(write._key, write._fields, write._has_idempotency_key)

    def _submit_write(self, key: Data, fields: str, has_idempotency_key: bool) -> None:
        if self._error is not None:
            raise self._error
        request, index = self._queue.submit_write(key, fields, has_idempotency_key, True)
        if request in self._unchecked:
            self._unchecked[request].append(index)
        else:
            self._unchecked[request] = [index]
            self._check_results([request for request in self._unchecked if request.is_done.is_set()])

    def flush(self) -> None:
        """Returns only once every write of this writer is saved."""
        for request, indexes in self._unchecked.items():
            for index in indexes:
                request.wait_for_write(index)
        self._check_results(list(self._unchecked))
        if self._error is not None:
            raise self._error

    def _check_results(self, requests: list[Request]) -> None:
        for request in requests:
            indexes = self._unchecked.pop(request)
            if request.errors and self._error is None:
                self._error = next((request.errors[index] for index in indexes if index in request.errors), None)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        if exception_type is None:
            self.flush()
