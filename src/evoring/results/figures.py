"""Plots, drawn with matplotlib and no display."""

from collections.abc import Callable, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, TypeAlias

from evoring.model.errors import InvalidInput
from evoring.model.extras import require_pitch_extra
from evoring.model.syncing import whole_file
from evoring.model.views import Sample

if TYPE_CHECKING:
    from matplotlib.axes import Axes

Panel: TypeAlias = Callable[["Axes"], None]
LARGEST = 1e300  # the arithmetic of an axis overflows near the largest float


def save(panels: Sequence[Panel], path: Path) -> None:
    require_pitch_extra("matplotlib", "drawing a plot")
    from matplotlib import rc_context
    from matplotlib.figure import Figure

    with rc_context({"text.parse_math": False, "axes.grid": True, "grid.alpha": 0.3}):  # a $ in a name is no formula
        figure = Figure(figsize=(10, 3.2 * len(panels)), layout="constrained")
        for row, panel in enumerate(panels, 1):
            panel(figure.add_subplot(len(panels), 1, row))
        try:
            with whole_file(path) as draft:
                figure.savefig(draft, dpi=120, format=path.suffix[1:] or "png")
        except (OSError, ValueError) as error:
            raise InvalidInput(f"cannot write {path}: {getattr(error, 'strerror', error)}") from None


def progress(history: Sequence[Sample]) -> Panel:
    points = [(sample.evaluations, sample.best) for sample in history if sample.best is not None]
    label = "best fitness"
    if any(abs(best) > LARGEST for _, best in points):
        points, label = [(made, best / LARGEST) for made, best in points], f"{label} / {LARGEST:g}"

    def draw(axes: "Axes") -> None:
        axes.set(title="Progress of the search", xlabel="evaluations", ylabel=label)
        if points:
            axes.step(*zip(*points, strict=True), where="post", marker=".")
        else:
            axes.text(0.5, 0.5, "no best has been recorded yet", ha="center", transform=axes.transAxes)

    return draw
