"""The local ensemble transform Kalman filter (Hunt, Kostelich and Szunyogh, 2007)."""

import math
from collections.abc import Sequence

import numpy as np

from stratus.errors import ModelError
from stratus.model import Model, Ordered, Sum, nearby

#: An observation is ignored where its taper is below this, which is 1.75 half-widths away.
MIN_TAPER = 1e-3


def letkf(
    members: int,
    half_width: float | Sequence[float],
    fields: Sequence[str] = ("u",),
    inflation: float = 1.0,
    dtype: str = "f8",
) -> Model:
    """Each iteration is one analysis of the batches that it takes in.

    An observation has a `value` and the `variance` of its error. If there are several `fields`, it
    also has the number of the `field` that it measures. The mean of O-B is `miss / count`.

    Args:
        members: The size of the ensemble. Each of `fields` is a vector of this size.
        half_width: That of the Gaspari-Cohn taper, in cells: one number, or one for each axis.
        inflation: The factor by which each analysis widens the ensemble.
    """
    if not (members >= 2 and np.all(np.asarray(half_width) > 0) and inflation > 0):
        raise ModelError("Give at least 2 members, a positive half-width and a positive inflation.")
    names, widths = tuple(fields), tuple(np.resize(np.flip(half_width), 3)[::-1].tolist())
    model = Model(
        state=dict.fromkeys(names, (dtype, members)),
        observation={"value": "f8", "variance": "f8"} | ({"field": "i4"} if names[1:] else {}),
        transition={"precision": Ordered(), "miss": Ordered(), "anomaly": Ordered(size=members)},
        statistics={"count": Sum(quantum=1), "miss": Sum(), "miss_squared": Sum()},
        reach=np.floor(1.8 * np.asarray(half_width) + 0.5).astype(int).tolist(),
        read=1,
        parameters={"inflation": inflation},
    )

    @model.trigger
    def localise(obs, state, emit):
        assert obs.variance > 0, "an observation's variance must be positive"
        field = obs.field if names[1:] else 0
        assert 0 <= field < len(names), "an observation's field is not one of the model's"
        here, predicted = state.interpolate(obs), np.zeros(members)
        for number, name in enumerate(names):
            if number == field:
                predicted = getattr(here, name)
        miss, anomaly = obs.value - predicted.mean(), predicted - predicted.mean()
        emit.statistics(count=1, miss=miss, miss_squared=miss * miss)
        for cell in nearby(obs):
            index = (0, 0, cell) if len(state.shape) == 1 else (0, *cell)[-3:]
            offsets = zip(index, (obs.z, obs.y, obs.x), widths, strict=True)
            taper = gaspari_cohn(math.sqrt(sum(((i - p) / w) ** 2 for i, p, w in offsets)))
            if taper > MIN_TAPER:
                emit(cell, precision=taper / obs.variance, miss=miss, anomaly=anomaly)

    @model.aggregate
    def analyse(cell, total, state):
        transform = ensemble_transform(total) if len(total) else np.eye(members)
        for name in names:
            mean = getattr(cell, name).mean()
            analysis = (getattr(cell, name) - mean) @ transform
            widening = (state.parameters.inflation - 1) * (analysis - analysis.mean())
            setattr(cell, name, mean + analysis + widening)

    return model


def ensemble_transform(seen):
    """The matrix that turns the background's anomalies into the analysis, less their mean."""
    members = seen.anomaly.shape[1]
    weighted = seen.anomaly.T * seen.precision
    values, vectors = np.linalg.eigh(weighted @ seen.anomaly)
    values += members - 1
    shift = vectors @ (weighted @ seen.miss @ vectors / values)
    return (vectors * np.sqrt((members - 1) / values)) @ vectors.T + shift[:, None]


def gaspari_cohn(r):
    """A taper that is close to a Gaussian, and reaches zero at `r = 2`."""
    if r <= 1:
        return 1 + r * r * (-5 / 3 + r * (5 / 8 + r * (1 / 2 - r / 4)))
    if r < 2:
        return 4 - 2 / (3 * r) + r * (-5 + r * (5 / 3 + r * (5 / 8 + r * (r / 12 - 1 / 2))))
    return 0.0
