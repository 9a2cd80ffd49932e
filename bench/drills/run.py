#!/usr/bin/env python3
"""Runs one fault drill on real node processes under checked load. Exits 1 if an expectation fails."""

import argparse
import json
import sys
import tempfile
from pathlib import Path

import backup
import bulk
import bursts
import faults
import decision_overload
import membership
import objects
import overload
import recovery
import regions
import rekey
import resources
import scale
import sources
import split
import topics
import training
import upgrade
from harness import Drill

DRILLS = {
    **bulk.DRILLS, **faults.DRILLS,
    **scale.DRILLS, **recovery.DRILLS, **membership.DRILLS, **resources.DRILLS, **overload.DRILLS, **sources.DRILLS,
    **upgrade.DRILLS, **backup.DRILLS, **topics.DRILLS, **bursts.DRILLS, **training.DRILLS, **objects.DRILLS,
    **rekey.DRILLS, **regions.DRILLS, **decision_overload.DRILLS,
    **split.DRILLS,
}


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="drills:\n" + "\n".join(f"  {name}: {drill.__doc__}" for name, drill in DRILLS.items()))
    parser.add_argument("drill", choices=DRILLS, metavar="DRILL")
    parser.add_argument("--output-directory", type=Path, help="a new directory for data and logs")
    parser.add_argument("--url", help="a running cluster's node; set FRESHPIPE_CA_FILE and FRESHPIPE_TOKEN for TLS")
    parser.add_argument("--base-port", type=int, default=7001)
    parser.add_argument("--server-cpus", help="pins the nodes, such as 0-5")
    parser.add_argument("--history-events", type=int, default=300_000)
    parser.add_argument("--load-factor", type=float, help="scales the load of a drill that does not set its own")
    parser.add_argument("--previous-checkout", type=Path, help="for upgrade: a built checkout of the previous release")
    arguments = parser.parse_args()

    if arguments.output_directory:
        arguments.output_directory.mkdir(parents=True)
    directory = Path(arguments.output_directory or tempfile.mkdtemp(prefix="freshpipe-drill-")).resolve()
    print(f"logs: {directory}", flush=True)
    drill = Drill(
        directory, arguments.base_port, arguments.server_cpus, arguments.history_events, arguments.url, arguments.load_factor,
        arguments.previous_checkout and arguments.previous_checkout.resolve())
    DRILLS[arguments.drill](drill)
    (directory / "result.json").write_text(json.dumps({**drill.figures, "failures": drill.failures}, indent=2))
    print(f"{len(drill.failures)} expectations failed")
    return 1 if drill.failures else 0


if __name__ == "__main__":
    sys.exit(main())
