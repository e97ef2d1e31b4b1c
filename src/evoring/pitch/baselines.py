"""The forecasts that a network has to beat."""

from evoring.pitch.data.dataset import Dataset
from evoring.pitch.net.design import MAX_INPUTS, Design
from evoring.pitch.net.network import Network
from evoring.pitch.net.training import normal_equations, score, solve_readout

_PENALTIES = (1e-4, 1e-3, 1e-2, 3e-2, 0.1, 0.3, 1.0, 10.0)
_LAGS = (1, 2, 4)
_MOST_WINDOWS = 4096  # about 200,000 rows


def ridge_regression(data: Dataset) -> Network:
    """Linear in as many channels as a network may read; the validation flights choose the lags and penalty."""
    training, validation = data.windows("training", _MOST_WINDOWS), data.windows("validation", _MOST_WINDOWS // 4)
    fits = []
    for lags in _LAGS:
        design = Design(data.channels[:MAX_INPUTS], lags, ())
        equations = normal_equations(data.network(design), data, training)
        for penalty in _PENALTIES:
            fits.append(data.network(design))
            solve_readout(fits[-1], equations, penalty)
    return min(fits, key=lambda fit: score(fit, data, validation).model)
