"""Compares stock vLLM with kvhandoff on multi-turn conversations. It needs root and 8 CPUs.

Each trial appends one line to results.jsonl in the output directory. `--summarize` prints the
tables for one or more such files. docs/benchmarks.md describes the method.
"""

import argparse
import itertools
import json
import signal
import sys
from collections.abc import Iterator
from pathlib import Path

from chat.model import create_checkpoint
from chat.setups import DEFAULT_INSTANCE_COUNTS, SETUPS
from chat.summary import print_summary
from chat.trial import Trial, run_trials
from harness.faults import ALL_FAULTS
from harness.fleet import DEFAULT_BINARY

DEFAULT_SETUPS = ["stock_default", "stock_affinity", "kvhandoff"]


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    action = parser.add_mutually_exclusive_group(required=True)
    action.add_argument("--output-dir", type=Path, help="a directory that does not exist yet")
    action.add_argument("--summarize", type=Path, nargs="+", metavar="RESULTS_FILE")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--label", default="", help="a suffix for the set-ups, to compare builds")
    parser.add_argument("--setups", nargs="+", choices=SETUPS, default=DEFAULT_SETUPS)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--rates", type=float, nargs="+", default=[4.0], help="turns per second")
    parser.add_argument(
        "--faults",
        nargs="+",
        choices=["none", *ALL_FAULTS],
        default=["none"],
        help="with none, the other trials also get paired waits",
    )
    parser.add_argument("--seconds", type=float, default=60, help="measured time of each trial")
    parser.add_argument("--layers", type=int, choices=range(1, 31), default=4, metavar="1..30")
    parser.add_argument(
        "--instances",
        type=int,
        nargs=2,
        default=DEFAULT_INSTANCE_COUNTS,
        metavar=("PREFILL", "DECODE"),
    )
    return parser.parse_args()


def list_trial_groups(options: argparse.Namespace) -> Iterator[list[Trial]]:
    """Each group shares a fleet. The set-ups take turns, in an order that the seed rotates."""
    counts = tuple(options.instances)
    for seed, rate in itertools.product(options.seeds, options.rates):
        offset = seed % len(options.setups)
        for setup in options.setups[offset:] + options.setups[:offset]:
            yield [Trial(setup, seed, rate, f, options.seconds, counts) for f in options.faults]


def main() -> None:
    options = parse_options()
    if options.summarize:
        print_summary(options.summarize)
        return
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    directory = options.output_dir.resolve()
    directory.mkdir(parents=True)
    model_directory, results_path = directory / "model", directory / "results.jsonl"
    create_checkpoint(model_directory, options.layers)
    for trials in list_trial_groups(options):
        fleet_directory = directory / f"{trials[0].setup}-{trials[0].rate:g}-{trials[0].seed}"
        for result in run_trials(
            trials, fleet_directory, model_directory, options.binary.resolve()
        ):
            result["setup"] += options.label
            with results_path.open("a") as results_file:
                results_file.write(json.dumps(result) + "\n")
    print_summary([results_path])


if __name__ == "__main__":
    main()
