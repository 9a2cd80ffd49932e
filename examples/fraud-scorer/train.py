#!/usr/bin/env python3
"""Writes synthetic payments, trains a model on their served contexts, and decides new ones."""

import argparse
import random
import time
import uuid
from pathlib import Path
from typing import Any

import numpy
import pandas
from freshpipe import Client, EventWrite, KeyRead, ReadStatus, read_training_set
from sklearn.linear_model import LogisticRegression

FEATURES = ["payment_count_5m", "amount_ratio", "is_new_country"]


def create_card_payments(generator: random.Random, is_stolen: bool) -> list[dict[str, Any]]:
    """Returns a new card's payments. The last one of a stolen card is large, and from abroad."""
    card_id = str(uuid.uuid4())
    payments = [
        {
            "event_id": str(uuid.uuid4()),
            "event_time": int(time.time() * 1000),
            "card_id": card_id,
            "amount_minor": generator.randint(1000, 5000),
            "country": "US",
            "is_fraud": False,
        }
        for _ in range(generator.randint(2, 4))
    ]
    if is_stolen:
        payments[-1].update(amount_minor=generator.randint(40_000, 90_000), country="BR", is_fraud=True)
    return payments


def create_inputs(features: pandas.DataFrame) -> numpy.ndarray:
    """Training and scoring share this step, and get equal values for it."""
    return numpy.log1p(features[FEATURES].astype("Float64").fillna(0).to_numpy(float))


def find_command() -> str:
    """Returns the launcher of this file's package or repository, or else the name for PATH."""
    root_directory = Path(__file__).resolve().parent.parent.parent
    paths = [root_directory / "bin" / "freshpipe", root_directory / "freshpipe"]
    return next((str(path) for path in paths if path.is_file()), "freshpipe")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", metavar="URL", help="the HTTP URL of a node")
    parser.add_argument("--command", default=find_command(), help="the path of the freshpipe command")
    arguments = parser.parse_args()
    generator = random.Random(1)
    with Client([arguments.url]) as client:
        history = pandas.DataFrame(
            payment for index in range(500) for payment in create_card_payments(generator, index % 10 == 0)
        )
        client.write_events("payments", history.drop(columns="is_fraud"))

        labels = history[["event_id", "event_time", "card_id", "is_fraud"]]
        rows = read_training_set(
            "payments", "card_risk", events=labels, url=arguments.url, command=arguments.command
        )
        features = rows.rename(columns=lambda name: name.removeprefix("card_risk__"))
        model = LogisticRegression().fit(create_inputs(features), rows["is_fraud"].to_numpy(bool))
        print(f"trained on {len(rows)} of {len(labels)} labelled payments")

        for payment in create_card_payments(generator, is_stolen=True):
            kind = "fraud" if payment.pop("is_fraud") else "genuine"
            (card,) = client.read_context(
                [KeyRead("card_risk")], write=EventWrite("payments", payment), timeout_ms=10_000
            ).results
            if card.status is not ReadStatus.FRESH or not card.before_write:
                print(f"{kind}: CHALLENGE (no fresh context)")
                continue
            risk = model.predict_proba(create_inputs(pandas.DataFrame([card.features])))[0, 1]
            print(f"{kind}: {'DECLINE' if risk > 0.5 else 'APPROVE'} (risk {risk:.2f})")


if __name__ == "__main__":
    main()
