#!/usr/bin/env python3
"""Writes each payment of payments.jsonl, and scores it with its card's context just before it."""

import argparse
import json
import time
import uuid
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from freshpipe import Client, EventWrite, KeyRead, ReadResult, ReadStatus

MAX_PAYMENTS_IN_5_MINUTES = 4
UNUSUAL_AMOUNT_FACTOR = 10
MAX_AMOUNT_WITHOUT_FRESH_CONTEXT = 5000


def find_risk(features: Mapping[str, Any]) -> str | None:
    if features["payment_count_5m"] >= MAX_PAYMENTS_IN_5_MINUTES:
        return f"{features['payment_count_5m']} payments in 5 minutes"
    if features["is_new_country"] and (features["amount_ratio"] or 0) > UNUSUAL_AMOUNT_FACTOR:
        return "unusual amount in a new country"
    return None


def decide_payment(payment: Mapping[str, Any], card: ReadResult) -> str:
    """Stale context, or one that may have the payment itself, cannot show that there is no risk."""
    if card.features and (risk := find_risk(card.features)):
        return f"DECLINE ({risk})"
    if card.status is ReadStatus.FRESH and card.before_write:
        return "APPROVE"
    if payment["amount_minor"] <= MAX_AMOUNT_WITHOUT_FRESH_CONTEXT:
        return "APPROVE (small amount, no fresh context)"
    return "CHALLENGE (no fresh context)"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("urls", nargs="+", metavar="URL", help="the HTTP URLs of nodes")
    parser.add_argument("--max-staleness-ms", type=int, default=2000)
    arguments = parser.parse_args()
    with Client(arguments.urls) as client:
        for line in Path(__file__).with_name("payments.jsonl").read_text().splitlines():
            payment = json.loads(line)
            payment.update(event_id=str(uuid.uuid4()), event_time=int(time.time() * 1000))
            context = client.read_context(
                [KeyRead("card_risk")],
                write=EventWrite("payments", payment),
                max_staleness_ms=arguments.max_staleness_ms,
                on_stale="mark",
            )
            if context.write and not context.write.is_acknowledged:
                raise SystemExit(f"the payment is {context.write.status.name}: {context.write.error}")
            (card,) = context.results
            freshness = card.error or f"bound {card.staleness_bound_ms} ms"
            print(
                f"{payment['card_id']} {payment['amount_minor']:>7}"
                f"  {decide_payment(payment, card)}  [{card.status.name}: {freshness}]"
            )


if __name__ == "__main__":
    main()
