"""A fleet goes through half a million ids in three weeks, so a peer that stays may keep nothing for each."""

from collections import Counter, deque

from evoring.proving.scenario import load
from tests.peer.watched import evolving, watch

WAVES, EACH, STAYING = 4, 3, 7
# These are bounded, or not keyed by peer.
BOUNDED = {"KnownIds._older", "KnownIds._recent", "ProgressTable._former", "Stall._made"}
BOUNDED |= {"RecentDifferences._by_base"}  # its keys begin with an epoch, which may equal an id
BOUNDED |= {"Admission._gained", "Admission._lacking"}  # likewise with the step of a version
SCENARIO = f"""
warm_up = 5
duration_s = {WAVES * 12 + 30}
ring = {{ peers = {STAYING}, spare = {WAVES * EACH} }}
search.members = {{ retire_after_s = 5 }}
search.islands = {{ count = 1, population = 5 }}
search.archive = {{ size = 10 }}
workload = {{ cost_s = 0.3, weights_bytes = 40 }}
"""
WAVE = """
[[faults]]
kind = "{kind}"
at_s = {at_s}
repeat = {repeat}
every_s = 12
victims = {{ choose = "consecutive", first = {first}, count = {count} }}
"""


def naming(node, peers):
    """By attribute, how many of these peers are its keys, or lead its keys or values."""
    found, seen, queue = Counter(), {id(node)}, deque([node])
    while queue:
        part = queue.popleft()
        for name, value in getattr(part, "__dict__", {}).items():
            if isinstance(value, dict | set):
                entries = [*value, *(each for each in getattr(value, "values", list)() if type(each) is tuple)]
                keys = [each[0] if isinstance(each, tuple) and each else each for each in entries]
                found[f"{type(part).__name__}.{name}"] = len(
                    peers.intersection(key for key in keys if type(key) is int)
                )
            elif type(value).__module__.startswith("evoring.peer") and id(value) not in seen:
                seen.add(id(value))
                queue.append(value)
    return Counter({name: count for name, count in found.items() if count and name not in BOUNDED})


def test_a_peer_forgets_the_members_that_have_gone(tmp_path):
    text = SCENARIO + WAVE.format(kind="join", at_s=1, repeat=WAVES, first=STAYING, count=EACH)
    for wave in range(WAVES):
        first = STAYING + wave * EACH
        text += WAVE.format(kind="kill", at_s=4 + 12 * wave, repeat=1, first=first + 2, count=1) + "for_s = 1\n"
        text += WAVE.format(kind="drain", at_s=8 + 12 * wave, repeat=1, first=first, count=1)
        text += WAVE.format(kind="leave", at_s=11 + 12 * wave, repeat=1, first=first + 1, count=2)
    (path := tmp_path / "waves.toml").write_text(text)

    kept = []

    def look(stage, machines):
        nodes = evolving(machines).values()
        assert [len(node.ctx.config.members) for node in nodes] == [STAYING] * STAYING
        kept.append(sum((naming(node, set(range(STAYING, STAYING + WAVES * EACH))) for node in nodes), Counter()))

    watch(load(str(path)), look, every_s=WAVES * 12 + 25)
    assert kept == [{}]
