"""Breadth first through a model whose states are hashable, and whose steps raise `Breached`."""

from collections import deque
from collections.abc import Callable, Hashable, Iterable

from tests.agreement.search import Outcome


class Breached(Exception):
    pass


def walk(first: Hashable, steps: Callable[..., Iterable[tuple[str, Hashable]]]) -> tuple[Outcome, list]:
    """Also gives the states, so that a test can show that the interesting ones were reached."""
    parents: dict = {first: None}
    queue = deque(parents)
    while queue:
        state = queue.popleft()
        try:
            for words, following in steps(state):
                if following not in parents:
                    parents[following] = words, state
                    queue.append(following)
        except Breached as breach:
            trace = [*breach.args[:0:-1], str(state)]
            while parents[state]:
                words, state = parents[state]
                trace.append(words)
            return Outcome(len(parents), 0, breach.args[0], (*reversed(trace), breach.args[0])), list(parents)
    return Outcome(len(parents), 0), list(parents)
