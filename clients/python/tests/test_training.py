import importlib.util
import json
import unittest
from decimal import Decimal
from pathlib import Path
from subprocess import CompletedProcess
from unittest import mock

from freshpipe import read_training_set


def _write_output(arguments: list[str], **_options: object) -> "CompletedProcess[str]":
    """Replaces the command, and writes decimals as it does."""
    Path(arguments[-1].removeprefix("--output=")).write_text(
        '{"loss":12345678901234567.89,"fee":0.10,"score":0.1}\n{"loss":0.10,"fee":null,"score":0.2}\n'
    )
    columns = {"loss": "DECIMAL(38,2)", "fee": "DECIMAL(38,2)", "score": "DOUBLE"}
    return CompletedProcess(arguments, 0, json.dumps({"missing_events": 0, "columns": columns}))


@unittest.skipUnless(importlib.util.find_spec("pandas"), "needs pandas, which .ci/run installs")
class DecimalLabelTest(unittest.TestCase):
    def test_column_that_a_float_would_round_has_decimals(self) -> None:
        # The import of pandas also calls subprocess.run, so the patch applies to one module only.
        with mock.patch("freshpipe.training.subprocess", mock.Mock(run=_write_output)):
            frame = read_training_set("payments", "activity")

        self.assertEqual(list(frame["loss"]), [Decimal("12345678901234567.89"), Decimal("0.10")])
        self.assertEqual(list(frame["fee"]), [0.1, None])
        self.assertEqual(list(frame["score"]), [0.1, 0.2])
