"""Returns training sets as DataFrames. It needs pandas and the `freshpipe` command."""

import json
import subprocess
import tempfile
import warnings
from collections.abc import Sequence
from datetime import datetime
from decimal import Decimal
from pathlib import Path
from typing import TYPE_CHECKING, Literal

from .encoding import encode_labels

if TYPE_CHECKING:
    import pandas

_DTYPES_BY_SQL_TYPE = {"BIGINT": "Int64", "DOUBLE": "float64", "BOOLEAN": "boolean"}


def read_training_set(
    stream: str,
    views: str | Sequence[str],
    *,
    events: "pandas.DataFrame | str | Path | None" = None,
    sample: float | None = None,
    start_time: datetime | int | None = None,
    end_time: datetime | int | None = None,
    order: Literal["arrival", "event_time"] = "arrival",
    url: str | None = None,
    command: str | Path = "freshpipe",
) -> "pandas.DataFrame":
    """Runs `freshpipe training-set`. Raises RuntimeError with its message if it fails.

    Rows of `events` that have no stored event cause a warning, and are listed in the result's
    `attrs["missing_events"]`.
    """
    import pandas

    with tempfile.TemporaryDirectory() as directory:
        if isinstance(events, pandas.DataFrame):
            lines = encode_labels(events)
            events = Path(directory, "events.jsonl")
            events.write_text(lines, encoding="utf-8")
        output = Path(directory, "rows.jsonl")
        options = [("view", view) for view in ([views] if isinstance(views, str) else views)]
        arguments = [
            f"--{name}={value.isoformat() if isinstance(value, datetime) else value}"
            for name, value in [
                *options,
                ("events", events),
                ("sample", sample),
                ("from", start_time),
                ("to", end_time),
                ("order", order),
                ("url", url),
                ("output", output),
            ]
            if value is not None
        ]
        process = subprocess.run(
            [command, "training-set", stream, "--json", *arguments], capture_output=True, text=True
        )
        if not process.stdout:
            raise RuntimeError(process.stderr.strip())
        summary = json.loads(process.stdout)
        decimal_names = [name for name, type_ in summary["columns"].items() if "DECIMAL(" in type_]
        rows = _read_rows(output, decimal_names)
        frame = pandas.DataFrame(rows, columns=list(summary["columns"]), dtype=object)
        frame = frame.astype(
            {name: _DTYPES_BY_SQL_TYPE.get(type_, object) for name, type_ in summary["columns"].items()}
        )
        frame.attrs["missing_events"] = []
        if summary["missing_events"]:
            frame.attrs["missing_events"] = _read_rows(Path(f"{output}.missing.jsonl"))
            warnings.warn(
                f"{summary['missing_events']} rows of events have no stored event;"
                ' attrs["missing_events"] lists them',
                stacklevel=2,
            )
        return frame


def _read_rows(path: Path, decimal_names: Sequence[str] = ()) -> list[dict[str, object]]:
    """pandas.read_json would round doubles, and integers beside nulls.

    A column in `decimal_names` has Decimals if a float would round one of its values.
    """
    with path.open("rb") as lines:
        rows = [json.loads(line) for line in lines]
        lines.seek(0)
        exact_rows = [json.loads(line, parse_float=Decimal) for line in lines] if decimal_names else []
    for name in decimal_names:
        exact_values = [row.get(name) for row in exact_rows]
        if json.loads(json.dumps([row.get(name) for row in rows]), parse_float=Decimal) != exact_values:
            for row, value in zip(rows, exact_values):
                row[name] = value
    return rows
