"""JSON, base64 and the text of error messages."""

import base64
import json
import reprlib
from typing import Any, TypeVar

T = TypeVar("T")
Document = dict[str, Any]

_FORMATTER = reprlib.Repr()
_FORMATTER.maxlevel, _FORMATTER.maxstring, _FORMATTER.maxother = 2, 160, 320


def format_value(value: object) -> str:
    """Formats an untrusted value for an error message, escaped and truncated."""
    return _FORMATTER.repr(value)


def describe_error(error: BaseException) -> str:
    return str(error) or type(error).__name__


def encode_json(value: object) -> bytes:
    return json.dumps(value, ensure_ascii=False, separators=(",", ":")).encode(errors="backslashreplace")


def decode_object(encoding: bytes | str) -> Document:
    """Raises ValueError unless `encoding` is a JSON object."""
    try:
        return check_type("the JSON document", json.loads(encoding), dict)
    except RecursionError:
        raise ValueError("the JSON document is nested too deeply") from None


def check_type(name: str, value: object, expected: type[T]) -> T:
    """Checks a decoded JSON value. A bool is no int."""
    if type(value) is not expected:
        raise ValueError(f"{name} is {format_value(value)}, expected the type {expected.__name__}")
    return value


def encode_base64(data: bytes) -> str:
    return base64.b64encode(data).decode()


def decode_base64(text: str) -> bytes:
    return base64.b64decode(text, validate=True)
