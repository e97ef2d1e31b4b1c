"""From the options to a data set."""

import sys

import numpy as np

from evoring.model.errors import InvalidInput
from evoring.pitch.data import generated
from evoring.pitch.data.dataset import Dataset, Layout, measure
from evoring.pitch.logs.cache import load_logs
from evoring.pitch.logs.finding import passed_over
from evoring.pitch.net.design import Task
from evoring.pitch.options import DataOptions, hint


def load(options: DataOptions) -> Dataset:
    if options.data == "":
        raise InvalidInput("the option data is empty; name the logs, or leave it out to search on generated flights")
    data = load_logs(options) if options.data else _generate(options)
    for reason in (*data.layout.left_out, *(passed_over(options.data, options.reader) if options.data else ())):
        print(f"evoring: leaving out {reason}", file=sys.stderr)
    for assumption in data.layout.assumptions:
        print(f"evoring: in {assumption}", file=sys.stderr)
    return data


def _generate(options: DataOptions) -> Dataset:
    sensors = generated.fly(options.seed, options.flights)
    names = list(dict.fromkeys([options.target, *(options.channels or sensors)]))
    for name in names:
        if name not in sensors:
            raise InvalidInput(f"the generated flights have no channel {name!r}{hint(name, sensors)}")
    rows = np.stack([sensors[name].ravel() for name in names], axis=1)
    flights = [(first, first + generated.ROWS) for first in range(0, len(rows), generated.ROWS)]
    fifth = max(1, len(flights) // 5)
    scales, change_spread = measure(rows, flights[2 * fifth :], 0, options.horizon)
    layout = Layout(
        dict(zip(names, scales, strict=True)),
        Task(options.target, options.horizon, change_spread, 1.0),
        {"training": flights[2 * fifth :], "validation": flights[:fifth], "test": flights[fifth : 2 * fifth]},
        # Not a hash of the rows: two machines need not agree on their last bit.
        {"generated flights": f"version {generated.VERSION}, seed {options.seed}, {options.flights} flights"},
    )
    return Dataset(rows, layout)
