"""Field values that stress the row and history encodings, and the features that a set of them must give."""

import math
import random
import uuid
from collections.abc import Iterable
from typing import Any

MIN_LONG, MAX_LONG = -2**63, 2**63 - 1
MAX_EXACT_DISTINCT_COUNT = 256
DISTINCT_COUNT_ERROR = 0.03
FIELD_TYPES = {"amount": "long", "score": "double", "label": "string"}
EXTREME_VALUES: dict[str, tuple[Any, ...]] = {
    "amount": (None, 0, -1, MIN_LONG, MAX_LONG, MIN_LONG + 1, 2**31, -2**31, 2**53 + 1, 2**62, -2**62),
    "score": (None, 0.0, -0.0, 0.1, -1.5, 5e-324, 1.7976931348623157e308, -1.7976931348623157e308, 2.0**63),
    "label": ("", "0", "00", "c-", "c-0", "c-17", "c-017", "c--17", "C-17", "d-17", f"c-{MAX_LONG}", f"c-{2**64 + 17}",
              "deadbeef", "DEADBEEF", "a\x00", "a", "\uffff", "\U0001f600", "c-\u0661\u0667", "x" * 300),
}
VALUE_FEATURES = [(function, name) for name in FIELD_TYPES for function in ("min", "max", "count_distinct")] + [
    ("sum", "amount"), ("avg", "amount")]


def create_values(cardinality: int, extreme_share: float) -> dict[str, Any]:
    """Returns a value for each field. Each is extreme with probability `extreme_share`, or else one of `cardinality`."""
    number = random.randrange(cardinality)
    values = {"amount": number * 1001, "score": number / 7, "label": f"c-{number}"}
    return {name: random.choice(EXTREME_VALUES[name]) if random.random() < extreme_share else value
            for name, value in values.items()}


def create_identifier(prefix: str, number: int) -> str:
    """Returns a key or event id that is unique for `number`. Its form changes every 500 numbers, and rarely in between."""
    forms = (f"{prefix}-{number}", f"{prefix}-{number:012}0", str(uuid.uuid4()), f"{prefix}\u00e9{number}")
    return random.choice(forms) if random.random() < 0.01 else forms[number // 500 % len(forms)]


def compute_features(events: Iterable[dict[str, Any]]) -> dict[str, Any]:
    """Returns the exact value of each of VALUE_FEATURES."""
    rows = list(events)
    columns = {name: [row[name] for row in rows if row[name] is not None] for name in FIELD_TYPES}
    total = sum(columns["amount"])
    features = {"count": len(rows), "sum_amount": total,
                "avg_amount": total / len(columns["amount"]) if columns["amount"] else None}
    for name, column in columns.items():
        features |= {f"min_{name}": min(column, default=None), f"max_{name}": max(column, default=None),
                     f"count_distinct_{name}": len(set(column))}
    return features


def is_value_correct(name: str, expected: Any, actual: Any) -> bool:
    if name.startswith("count_distinct") and expected > MAX_EXACT_DISTINCT_COUNT:
        return bool(abs(actual - expected) <= DISTINCT_COUNT_ERROR * expected)
    if name.startswith("avg") and None not in (expected, actual):
        return math.isclose(actual, expected, rel_tol=1e-12)
    return bool(actual == expected)
