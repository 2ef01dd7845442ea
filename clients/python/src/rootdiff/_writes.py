"""The kinds of write. Each is encoded when it is created."""

import json
from collections.abc import Iterable, Mapping
from json.encoder import encode_basestring
from typing import Any, NamedTuple, TypedDict, Unpack

from ._records import Data, encode_field


class Condition(TypedDict, total=False):
    if_absent: bool
    if_present: bool
    if_value_hash: str


class BatchOptions(TypedDict, total=False):
    idempotency_key: str
    depth: int


class WriteOptions(Condition, BatchOptions, total=False):
    pass


class WriteResult(NamedTuple):
    """An acknowledged write. changed is false if it left every key as it was."""

    shard: int
    epoch: int
    generation: int
    changed: bool


def _encode_options(options: Mapping[str, Any], known_names: frozenset[str]) -> str:
    """Passes None on, which the node refuses: an unset variable must not remove a condition."""
    if unknown_names := options.keys() - known_names:
        raise TypeError(f"option {min(unknown_names)} is unknown, expected one of {', '.join(sorted(known_names))}")
    return "".join(
        f',"{name}":{json.dumps(value, allow_nan=False)}'
        for name, value in options.items()
        if value is not False or name not in ("if_absent", "if_present")
    )


def encode_put(key: Data, value: Data) -> str:
    if type(key) is str and type(value) is str:  # Each call is a tenth of what a write costs here.
        return f'"kind":"put","key":{encode_basestring(key)},"value":{encode_basestring(value)}'
    return f'"kind":"put",{encode_field("key", key)},{encode_field("value", value)}'


class Write:
    """A Put, Delete, Check or Batch."""

    __slots__ = ("_fields", "_has_idempotency_key", "_key")
    _key: Data
    _fields: str
    _has_idempotency_key: bool

    def _set_fields(self, key: Data, fields: str, options: Mapping[str, Any], known_names: frozenset[str]) -> None:
        self._key = key
        self._fields = fields + _encode_options(options, known_names) if options else fields
        self._has_idempotency_key = "idempotency_key" in options

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self._fields:.200})"


class Put(Write):
    __slots__ = ()

    def __init__(self, key: Data, value: Data, **options: Unpack[WriteOptions]) -> None:
        self._set_fields(key, encode_put(key, value), options, WriteOptions.__optional_keys__)


class Delete(Write):
    __slots__ = ()

    def __init__(self, key: Data, **options: Unpack[WriteOptions]) -> None:
        self._set_fields(key, f'"kind":"delete",{encode_field("key", key)}', options, WriteOptions.__optional_keys__)


class Check(Write):
    """Tests a condition of a Batch, and changes nothing."""

    __slots__ = ()

    def __init__(self, key: Data, **condition: Unpack[Condition]) -> None:
        self._set_fields(key, f'"kind":"check",{encode_field("key", key)}', condition, Condition.__optional_keys__)


class Batch(Write):
    """Applies operations atomically if all their conditions hold. A common {tag} puts their keys in one shard."""

    __slots__ = ()

    def __init__(self, operations: Iterable[Put | Delete | Check], **options: Unpack[BatchOptions]) -> None:
        listed = list(operations)
        encoded = ",".join(f"{{{operation._fields}}}" for operation in listed)
        self._set_fields(
            listed[0]._key if listed else "", f'"operations":[{encoded}]', options, BatchOptions.__optional_keys__
        )
