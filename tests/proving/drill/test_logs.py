from random import Random

import pytest
from msgspec.structs import replace

from evoring.model.errors import InvalidInput
from evoring.proving import history, workload
from evoring.proving.drill import packing
from evoring.proving.drill.logs import PACK, MachineLog, collect
from evoring.proving.drill.outside import OutsideFault, OutsideFaults
from tests.proving.drill.fixtures.logs import NOW, plan, write_log


def fitness_log(shape, children):
    items, rng, now = [], Random(0), [NOW]
    problem = workload.Landscape(shape, 5, 1234, items.append, lambda: now[0])
    structures = [problem.random(rng) for _ in range(20)] + [workload.submission(1)]
    for _ in range(children):
        structures.append(problem.breed([], rng))
        now[0] += shape.cost_s + rng.expovariate(2000)
        try:
            problem.evaluate(structures.pop(0), [])
        except workload.PlannedFailure:
            continue
    return items


@pytest.mark.parametrize("noise", [0.0, 0.1])
def test_a_pack_gives_back_every_row(noise):
    shape = workload.Shape(cost_s=0.05, weights_bytes=0, failure_share=0.05, noise=noise)
    items = [*fitness_log(shape, 500), history.Mark(NOW, "calm")]
    before, after = history.History(items), history.History(packing.unpack(packing.pack(items, shape), shape))
    assert after.all(history.Mark) == before.all(history.Mark)
    for kind, exact, times in (
        (history.Child, ("peer", "pid", "id"), ("time",)),
        (history.Evaluation, ("peer", "pid", "id", "kind", "fitness", "work_s"), ("begin", "end")),
    ):
        for old, new in zip(before.all(kind), after.all(kind), strict=True):
            assert [getattr(new, name) for name in exact] == [getattr(old, name) for name in exact]
            assert all(-1e-6 < getattr(old, name) - getattr(new, name) < 1.01e-4 for name in times)


def test_a_pack_takes_under_eight_bytes_an_evaluation():
    shape = workload.Shape(cost_s=0.05, weights_bytes=0)
    assert len(packing.pack(fitness_log(shape, 8000), shape)) < 8 * 8000


def test_a_pack_is_refused_under_another_fitness_function():
    shape = workload.Shape(weights_bytes=0)
    with pytest.raises(ValueError, match="another fitness function"):
        packing.unpack(packing.pack(fitness_log(shape, 50), shape), replace(shape, enter_share=0.5))


def test_machines_derive_the_same_run_from_the_same_command(tmp_path):
    assert plan(0).run(tmp_path) == plan(1).run(tmp_path)
    assert plan(0).run(tmp_path).secret != plan(0, key=b"x" * 16).run(tmp_path).secret


def test_missing_and_unfinished_machines_keep_a_drill_from_passing(tmp_path):
    write_log(plan(0), tmp_path, history.Launch(NOW, 0, 10), history.Usage(NOW + 7, 0, 10))
    whole = collect([tmp_path], OutsideFaults())
    assert [each.why for each in whole.all(history.NotApplied)] == [
        "its drill did not run to the end",
        "its logs are missing",
    ]
    assert [(end.pid, round(end.time - NOW)) for end in whole.all(history.Exit)] == [(10, 7)]


def test_outside_faults_join_the_history_if_the_logs_bear_them_out(tmp_path):
    audit = history.Mark(NOW + 99, "audit")
    write_log(plan(0), tmp_path, history.Launch(NOW, 0, 10), history.Usage(NOW + 7, 0, 10))
    write_log(plan(0), tmp_path, audit).pack()
    write_log(plan(1), tmp_path, audit).pack()
    faults = (
        OutsideFault(kind="power_loss", at=NOW + 8, machines=("a",)),
        OutsideFault(kind="power_loss", at=NOW + 8, machines=(1,)),
        OutsideFault(kind="partition", at=NOW + 20, until=NOW + 30, sides=(("a",), ("b",))),
    )
    whole = collect([tmp_path], OutsideFaults(faults=faults))
    assert [each.what for each in whole.all(history.NotApplied)] == ["power loss of machine 1"]
    assert [fault.sides for fault in whole.all(history.Fault)] == [((0, 1), (2, 3))]
    with pytest.raises(InvalidInput, match="'c'"):
        collect([tmp_path], OutsideFaults(faults=(OutsideFault(kind="power_loss", at=NOW, machines=("c",)),)))


def test_logs_of_different_drills_are_never_mixed(tmp_path):
    write_log(plan(0), tmp_path)
    with pytest.raises(InvalidInput, match="another drill"):
        MachineLog(plan(0, key=b"x" * 16), tmp_path)
    write_log(plan(1, key=b"x" * 16), tmp_path)
    with pytest.raises(InvalidInput, match="different drills"):
        collect([tmp_path], OutsideFaults())


def test_a_pack_that_was_cut_short_is_named(tmp_path):
    packed = write_log(plan(0), tmp_path).pack()
    packed.write_bytes(packed.read_bytes()[:-9])
    with pytest.raises(InvalidInput, match=PACK):
        collect([tmp_path], OutsideFaults())
