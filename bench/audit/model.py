"""The audit's pipeline and record format.

Each event of a key adds a distinct power of two to a sum, so an answer lists exactly the events that it includes.
"""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from values import FIELD_TYPES, VALUE_FEATURES

Record = dict[str, Any]

ENTITIES = ("account", "terminal")
STREAM_ENTITIES = {"audit_transfers": ENTITIES, "audit_changes": ("account",)}
BULK_STREAM = "audit_transfers"
BITS_PER_KEY = 60
NEWEST_COUNT = 4
MASK_COPY_COUNT = 3
WINDOW_MS = 3000
BUDGET_MS = 2000
ACKNOWLEDGED = ("ACCEPTED", "DUPLICATE")


def get_view_name(entity: str) -> str:
    return f"audit_{entity}"


def get_streams(entity: str) -> list[str]:
    return [stream for stream, entities in STREAM_ENTITIES.items() if entity in entities]


def build_pipeline(version: int) -> Record:
    """Returns a pipeline file whose views have equal values in all versions, except for `version_tag`.

    Each version redefines one copy of the mask, so a version that reuses features reads it from several feature groups.
    """
    streams = {
        stream: {
            "retention": "35d",
            "fields": {"serial": "long"} | FIELD_TYPES | {f"{e}_id": "string" for e in entities}
            | {f"{e}_bit": "long" for e in entities},
            "keys": {entity: f"{entity}_id" for entity in entities},
        }
        for stream, entities in STREAM_ENTITIES.items()
    }
    views = {}
    for entity in ENTITIES:
        features: Record = {}
        for stream in get_streams(entity):
            bit = f"{entity}_bit"
            definitions: dict[str, Record] = {
                "count": {"function": "count", "window": "30d"},
                "mask": {"function": "sum", "value": bit, "window": "30d"},
                "recent": {"function": "sum", "value": bit, "window": f"{WINDOW_MS}ms", "resolution": "1ms"},
                "first": {"function": "first", "value": "serial", "window": "30d"},
                "last": {"function": "last", "value": "serial"},
                "newest": {"function": "last_n", "value": "serial", "window": "30d", "n": NEWEST_COUNT},
                "newest_labels": {"function": "last_n", "value": "label", "window": "30d", "n": NEWEST_COUNT},
            } | {f"{function}_{name}": {"function": function, "value": name, "window": "30d"}
                 for function, name in VALUE_FEATURES}
            for index in range(MASK_COPY_COUNT):
                definitions[f"mask_copy_{(version - index) % MASK_COPY_COUNT}"] = definitions["mask"] | {
                    "where": f"serial > {index - version - MASK_COPY_COUNT}"}
            features |= {f"{stream}_{name}": {"stream": stream} | body for name, body in definitions.items()}
        views[get_view_name(entity)] = {
            "version": version, "entity": entity, "features": features, "derived": {"version_tag": f"0 + {version}"}}
    return {"streams": streams, "views": views}


def read_records(path: Path) -> Iterator[Record]:
    with path.open() as lines:
        yield from map(json.loads, lines)
