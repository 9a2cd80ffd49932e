#!/usr/bin/env python3
"""Scores each payment of payments.jsonl with its card's context, and then records it."""

import argparse
import json
import time
import uuid
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from freshpipe import Client, KeyRead, ReadResult, ReadStatus

MAX_PAYMENTS_IN_5_MINUTES = 4
UNUSUAL_AMOUNT_FACTOR = 10
MAX_AMOUNT_WITHOUT_FRESH_CONTEXT = 5000


def find_risk(payment: Mapping[str, Any], features: Mapping[str, Any]) -> str | None:
    if features["payment_count_5m"] >= MAX_PAYMENTS_IN_5_MINUTES:
        return f"{features['payment_count_5m']} payments in 5 minutes"
    mean_amount = features["mean_amount_24h"]
    is_unusual = mean_amount and payment["amount_minor"] > UNUSUAL_AMOUNT_FACTOR * mean_amount
    if is_unusual and payment["country"] != features["last_country"]:
        return "unusual amount in a new country"
    return None


def decide_payment(payment: Mapping[str, Any], card: ReadResult) -> str:
    """Stale context can show a risk, but cannot show that there is none."""
    if card.status is not ReadStatus.REFUSED and (risk := find_risk(payment, card.features)):
        return f"DECLINE ({risk})"
    if card.status is ReadStatus.FRESH:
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
            (card,) = client.read_context(
                [KeyRead("card_risk", payment["card_id"])],
                max_staleness_ms=arguments.max_staleness_ms,
                on_stale="mark",
            ).results
            freshness = card.error or f"bound {card.staleness_bound_ms} ms"
            print(
                f"{payment['card_id']} {payment['amount_minor']:>7}"
                f"  {decide_payment(payment, card)}  [{card.status.name}: {freshness}]"
            )
            event = {"event_id": str(uuid.uuid4()), "event_time": int(time.time() * 1000)}
            (result,) = client.write_events("payments", [event | payment])
            if not result.is_acknowledged:
                raise SystemExit(f"the payment is {result.status.name}: {result.error}")


if __name__ == "__main__":
    main()
