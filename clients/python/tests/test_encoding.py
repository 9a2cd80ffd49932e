import importlib.util
import json
import unittest
from datetime import date
from decimal import Decimal

from freshpipe.encoding import encode_event, encode_labels, list_events


class DecimalTest(unittest.TestCase):
    def test_keeps_every_digit(self) -> None:
        event = {"amount": Decimal("9007199254740993.000"), "rate": Decimal("0.10")}
        self.assertEqual(encode_event(event), '{"amount":9007199254740993,"rate":"0.10"}')


class DateTest(unittest.TestCase):
    def test_is_iso_text(self) -> None:
        self.assertEqual(encode_event({"day": date(2026, 7, 2)}), '{"day":"2026-07-02"}')


@unittest.skipUnless(importlib.util.find_spec("pandas"), "needs pandas, which .ci/run installs")
class DataFrameTest(unittest.TestCase):
    def test_missing_values_are_null_and_integers_stay_exact(self) -> None:
        import pandas

        frame = pandas.DataFrame(
            {
                "event_id": ["a", "b"],
                "card_id": [2**53 + 1, 7],
                "amount": pandas.array([5, None], dtype="Int64"),
                "rate": [0.5, float("nan")],
                "time": pandas.to_datetime(["2027-01-07T12:00:00Z", None]),
            }
        ).set_index("event_id")
        rows = [list(json.loads(encode_event(event)).values()) for event in list_events(frame)]
        self.assertEqual(
            rows,
            [["a", 2**53 + 1, 5, 0.5, "2027-01-07T12:00:00.000+00:00"], ["b", 7, None, None, None]],
        )

    def test_numpy_numbers_are_encoded_and_its_zoneless_times_are_not(self) -> None:
        import numpy

        event = {"a": numpy.int64(5), "b": numpy.bool_(True), "c": numpy.float32(0.5)}
        self.assertEqual(encode_event(event), '{"a":5,"b":true,"c":0.5}')
        with self.assertRaisesRegex(ValueError, "event_time.*time zone"):
            encode_event({"event_time": numpy.datetime64("2027-01-07T12:00:00", "ns")})

    def test_each_label_column_has_one_type(self) -> None:
        import pandas

        frame = pandas.DataFrame(
            {
                "card_id": [Decimal("7.0"), None],
                "loss": [Decimal("12.50"), Decimal("30.00")],
                "day": [date(2027, 1, 2), None],
                "reviewed": pandas.to_datetime(["2027-01-02 10:00", None]),
                "ratio": [float("inf"), 0.5],
            }
        )
        rows = [list(json.loads(line).values()) for line in encode_labels(frame).splitlines()]
        self.assertEqual(
            rows,
            [
                [7, "12.50", "2027-01-02", "2027-01-02T10:00:00", float("inf")],
                [None, "30.00", None, None, 0.5],
            ],
        )
        with self.assertRaisesRegex(ValueError, "'payload'"):
            encode_labels(pandas.DataFrame({"payload": [b"a"]}))

    def test_float32_that_may_be_a_rounded_integer_is_refused(self) -> None:
        import pandas

        small, large = list_events(pandas.DataFrame({"amount": [5, 123456789]}, dtype="float32"))
        self.assertEqual(encode_event(small), '{"amount":5.0}')
        with self.assertRaisesRegex(ValueError, "amount.*rounded"):
            encode_event(large)
