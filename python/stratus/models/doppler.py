"""A variational retrieval of the wind from several Doppler radars, with mass continuity.

It minimises the squared misses in radial velocity, plus penalties on anelastic divergence and on
roughness. Each iteration is a step of conjugate gradients with a fresh gradient, so batches may
come at any time. `w` keeps its first guess at the bottom and the top.
"""

import math

import numpy as np

from stratus.model import Model, Sum
from stratus.models.spacing import OTHER_LEVELS, distances
from stratus.stop import Below

#: The rule for `run(stop=)`: the cost's RMS gradient is below 0.001 m/s.
CONVERGED = Below("gradient_squared", 1e-6)
#: Along z, y and x: the wind, the search direction, minus the gradient, and the Hessian times `P`.
WIND, P, R, Q = ([prefix + axis for axis in "wvu"] for prefix in ("", "p", "r", "q"))


def share(index, length):
    """A difference's weight: centred inside, one-sided at an edge, and reflected beyond it."""
    return 0.5 if 0 < index < length - 1 else 1.0 if 0 <= index < length else -1.0


def sides(cell, state):
    """For z, y and x: the cell's index, the axis's length, and the cells before and after."""
    k, j, i = cell.z, cell.y, cell.x
    before = state[k - 1, j, i], state[k, j - 1, i], state[k, j, i - 1]
    after = state[k + 1, j, i], state[k, j + 1, i], state[k, j, i + 1]
    return list(zip((k, j, i), state.shape, before, after, strict=True))


def multi_doppler(spacing, continuity=0.5, smoothness=0.01, scale_height=10_000.0):
    """The model, for cells `spacing` metres apart: one number, or three for z, y and x.

    An observation has its beam's unit vector (`ez`, `ey`, `ex`) and the wind along it (`vr`).
    Against one miss, `continuity` weighs a cell's divergence times `dx`, and `smoothness` a
    difference between neighbours. The air's density falls by e in `scale_height` metres.
    """
    (dz, dy, dx), heights = distances(spacing)
    scales, thinning = (dx / dz, dx / dy, 1.0), dx / scale_height
    stretch = None if heights is None else np.pad(dz / np.gradient(heights), 1, "edge")

    def weight_of(axis, index, length):
        if axis > 0 or stretch is None:
            return share(index, length)
        assert length + 2 == len(stretch), OTHER_LEVELS
        return share(index, length) * stretch[index + 1]

    model = Model(
        state=dict.fromkeys(WIND + P + R + Q, "f4"),
        observation=dict.fromkeys(["ez", "ey", "ex", "vr"], "f4"),
        transition=dict.fromkeys(R + Q, Sum(2**-24)),
        statistics=dict.fromkeys(["gradient_squared", "rp", "rq", "pq", "qq"], Sum()),
        scratch={"div": "f4", "pdiv": "f4"}, reach=1, neighbours=1, lifetime=None,
    )  # fmt: skip

    @model.stage
    def step(cell, state):
        sums = state.statistics
        alpha = sums.rp / sums.pq if sums.pq > 0 else 0.0
        beta = (alpha * sums.qq - sums.rq) / sums.pq if sums.pq > 0 else 0.0
        for wind, p, r, q in zip(WIND, P, R, Q, strict=True):
            setattr(cell, wind, getattr(cell, wind) + alpha * getattr(cell, p))
            setattr(cell, p, getattr(cell, r) - alpha * getattr(cell, q) + beta * getattr(cell, p))

    @model.stage
    def diverge(cell, state):
        cell.div, cell.pdiv = -thinning * cell.w, -thinning * cell.pw
        for axis, (index, length, before, after) in enumerate(sides(cell, state)):
            weight, wind, p = weight_of(axis, index, length) * scales[axis], WIND[axis], P[axis]
            cell.div += weight * (getattr(after, wind) - getattr(before, wind))
            cell.pdiv += weight * (getattr(after, p) - getattr(before, p))

    @model.trigger
    def compare(obs, state, emit):
        at, z, y, x = state.interpolate(obs), obs.ez, obs.ey, obs.ex
        r, q = obs.vr - (z * at.w + y * at.v + x * at.u), z * at.pw + y * at.pv + x * at.pu
        values = {"rw": r * z, "rv": r * y, "ru": r * x, "qw": q * z, "qv": q * y, "qu": q * x}
        emit.spread(obs, lambda distance: max(1 - distance, 0.0), **values)

    @model.aggregate
    def differentiate(cell, total, state, emit):
        around, rr, rp, rq, pq, qq = sides(cell, state), 0.0, 0.0, 0.0, 0.0, 0.0

        def penalty(axis, field, div):
            index, length, before, after = around[axis]
            flux = weight_of(axis, index - 1, length) * getattr(before, div)
            flux -= weight_of(axis, index + 1, length) * getattr(after, div)
            flux = flux * scales[axis] - (axis == 0) * thinning * getattr(cell, div)
            others = sum(getattr(a, field) + getattr(b, field) for _, _, a, b in around)
            return continuity * flux + smoothness * (6 * getattr(cell, field) - others)

        for axis in range(3):
            is_free = axis > 0 or 0 < cell.z < state.shape[0] - 1
            r = is_free * (getattr(total, R[axis]) - penalty(axis, WIND[axis], "div"))
            q = is_free * (getattr(total, Q[axis]) + penalty(axis, P[axis], "pdiv"))
            p = getattr(cell, P[axis])
            rr, rp, rq, pq, qq = rr + r * r, rp + r * p, rq + r * q, pq + p * q, qq + q * q
            setattr(cell, R[axis], r)
            setattr(cell, Q[axis], q)
        emit.statistics(gradient_squared=rr / math.prod(state.shape), rp=rp, rq=rq, pq=pq, qq=qq)

    return model
