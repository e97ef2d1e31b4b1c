"""A function that takes many points at once: a space that is one `Array` arrives stacked, and any other as a list."""

from collections.abc import Callable, Coroutine
from typing import Any

from evoring.evaluate.batches import outcomes_in, result_in
from evoring.model.candidate import Result
from evoring.optimize.space import Array, Space


class Batched:
    def __init__(self, function: Callable[[Any], Any], space: Space, spend: Callable[[], None] = lambda: None) -> None:
        self._function, self._is_stacked, self._spend = function, isinstance(space, Array), spend

    def __call__(self, value: Any) -> Result:
        """As a function of one point."""
        return result_in(self.many([value])[0])

    def many(self, values: Any) -> list[Any]:
        """The values may be stacked already."""
        import numpy as np  # the caller of `minimize` may not have imported it

        count = len(values)  # the function may change them
        if isinstance(returned := self._function(np.asarray(values) if self._is_stacked else values), Coroutine):
            from evoring.optimize import coroutines  # asyncio would cost every other worker memory

            returned = coroutines.run(returned, self._spend)
        return outcomes_in(returned, count)
