"""Encodes events and requests as JSON. It accepts NumPy and pandas values without importing them."""

import json
import sys
from collections.abc import Callable, Iterable, Mapping
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID


def list_events(events: Any) -> Iterable[Mapping[str, object]]:
    """Returns `events`, or the rows of a DataFrame with None for each missing value."""
    pandas = sys.modules.get("pandas")
    if pandas is None or not isinstance(events, pandas.DataFrame):
        if isinstance(events, Mapping):
            raise TypeError("events is one mapping, expected a list of them or a DataFrame")
        return [dict(event) for event in events]
    index_names = [name for name in events.index.names if name is not None and name not in events]
    frame = events.reset_index(index_names) if index_names else events
    if frame.columns.has_duplicates:
        repeated_names = list(frame.columns[frame.columns.duplicated()])
        raise ValueError(f"events repeats the columns {repeated_names}, expected distinct names")
    rows = frame.astype(object).where(frame.notna(), None).to_numpy().tolist()
    for column_index, dtype in enumerate(frame.dtypes):
        if dtype.kind == "f" and dtype.itemsize < 8:
            # The conversion to objects has hidden the precision, which _convert_value checks.
            for row in rows:
                value = row[column_index]
                row[column_index] = None if value is None else dtype.type(value)
    names = list(frame.columns)
    return [dict(zip(names, row, strict=True)) for row in rows]


def _convert_value(value: object) -> object:
    pandas, numpy = sys.modules.get("pandas"), sys.modules.get("numpy")
    if pandas is not None and (value is pandas.NA or value is pandas.NaT):
        return None
    if numpy is not None and isinstance(value, numpy.generic) and value.dtype.kind in "biu":
        return value.item()
    if numpy is not None and isinstance(value, numpy.floating):
        if value.itemsize < 8 and abs(numpy.spacing(value)) > 1:
            raise ValueError(f"the {value.dtype} {value} may be a rounded integer; use 64 bits")
        return float(value)
    if isinstance(value, datetime) and value.utcoffset() is not None:
        return value.isoformat(timespec="milliseconds")
    if isinstance(value, date) and not isinstance(value, datetime):
        return value.isoformat()
    if isinstance(value, Decimal) and value.is_finite():
        # A node parses a number in a string, so no digit is lost on the way.
        is_long = value == value.to_integral_value() and abs(value) <= 2**63
        return int(value) if is_long else str(value)
    if isinstance(value, UUID):
        return str(value)
    if isinstance(value, Mapping):
        return dict(value)
    raise TypeError(
        f"cannot encode {value!r}; expected a JSON value, a number or a datetime with a time zone"
    )


encode_json = json.JSONEncoder(
    allow_nan=False, default=_convert_value, separators=(",", ":")
).encode


def encode_event(event: Mapping[str, object]) -> str:
    """Raises ValueError, with the property's name, for a value that JSON cannot hold."""
    return _encode_properties(event, encode_json)


def encode_labels(frame: Any) -> str:
    """Returns the rows of a DataFrame of labels as JSON Lines, with one type for each column."""
    rows = list(list_events(frame))
    text_names = {
        name
        for row in rows
        for name, value in row.items()
        if isinstance(value, Decimal) and isinstance(_convert_label(value), str)
    }
    lines = []
    for row in rows:
        texts = {name: str(row[name]) for name in text_names if isinstance(row[name], Decimal)}
        lines.append(_encode_properties({**row, **texts}, _encode_label_json) + "\n")
    return "".join(lines)


def _convert_label(value: object) -> object:
    """A label can also have a type that no field has, and then passes through as text."""
    is_local_time = isinstance(value, datetime) and value.utcoffset() is None
    if isinstance(value, date | time) and (is_local_time or not isinstance(value, datetime)):
        return value.isoformat()
    if isinstance(value, timedelta) or (isinstance(value, Decimal) and not value.is_finite()):
        return str(value)
    return _convert_value(value)


_encode_label_json = json.JSONEncoder(default=_convert_label, separators=(",", ":")).encode


def _encode_properties(event: Mapping[str, object], encode: Callable[[object], str]) -> str:
    try:
        return encode(event)
    except (TypeError, ValueError, RecursionError):
        for name, value in event.items():
            try:
                encode({name: value})
            except (TypeError, ValueError, RecursionError) as error:
                raise ValueError(f"property {name!r}: {error}") from None
        raise
