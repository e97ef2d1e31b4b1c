import numpy as np

from evoring.evaluate.workers import generators


def test_workers_that_begin_with_one_generator_spawn_different_streams_from_it():
    copies = [np.random.default_rng(1) for _ in range(2)]
    for each in copies:
        generators.reseed(each.bit_generator)
    assert len({each.spawn(1)[0].normal() for each in copies}) == 2
