"""Compares keys without the catalog, by the conversions of docs/input.md."""

import json
import re
from decimal import Decimal

from .encoding import encode_json

# The exponent's length is limited, since Decimal raises for a hexadecimal id such as "1e999...".
_NUMBER_PATTERN = re.compile(r"[+-]?(\d+(\.\d*)?|\.\d+)([eE][+-]?0*\d{1,4})?", re.ASCII)
_LONG_LIMIT = 2**63

_decode_numbers_as_text = json.JSONDecoder(parse_int=str, parse_float=str).decode


def get_entity_key(key: object) -> object:
    """Returns `key` without its group."""
    return key[0] if isinstance(key, list | tuple) and key else key


def normalize_key(key: object) -> str:
    """Returns the entity key of `key` as a `long` field stores it, or else unchanged."""
    text = str(get_entity_key(key))
    if _NUMBER_PATTERN.fullmatch(text):
        number = Decimal(text)
        if -_LONG_LIMIT <= number < _LONG_LIMIT and number == int(number):
            return str(int(number))
    return text


def list_possible_keys(value: object) -> set[str]:
    """Returns the normalized strings and numbers in the JSON of `value` and its nested objects."""
    keys: set[str] = set()
    members = [_decode_numbers_as_text(encode_json(value))]
    while members:
        member = members.pop()
        if isinstance(member, dict):
            members.extend(member.values())
        elif isinstance(member, str):
            keys.add(normalize_key(member))
    return keys
