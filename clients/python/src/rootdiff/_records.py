"""Keys and values, and their JSON form."""

import hashlib
from base64 import b64decode, b64encode
from json.encoder import encode_basestring
from typing import Any, NamedTuple

Data = str | bytes


class Record(NamedTuple):
    """A key and its value. The value is empty in a scan with keys_only."""

    key: bytes
    value: bytes

    @property
    def value_hash(self) -> str:
        """The argument of if_value_hash."""
        return hashlib.sha256(b"\0" + self.value).hexdigest()


def encode_field(name: str, data: Data) -> str:
    """Returns data as a field of a JSON object, in base64 unless it is UTF-8."""
    if isinstance(data, str):
        return f'"{name}":{encode_basestring(data)}'
    if not isinstance(data, bytes | bytearray):
        raise TypeError(f"{name} has type {type(data).__name__}, expected str or bytes")
    try:
        return f'"{name}":{encode_basestring(data.decode())}'
    except UnicodeDecodeError:
        return f'"{name}_base64":"{b64encode(data).decode()}"'


def decode_field(fields: dict[str, Any], name: str) -> bytes:
    """Returns the field in either form, or no bytes if it is absent."""
    text: str | None = fields.get(name)
    return b64decode(fields.get(name + "_base64", "")) if text is None else text.encode()


def decode_record(fields: dict[str, Any]) -> Record:
    return Record(decode_field(fields, "key"), decode_field(fields, "value"))
