"""The job's model, and three variants that a user might write in its place."""

from stratus import Max, Model, Sum
from stratus.models.storm import DAMPING, aggregate, storm, trigger, window


def _like_storm(transition: dict, statistics: dict) -> Model:
    return Model(
        storm.state, storm.observation, transition, statistics=statistics, reach=2, lifetime=50
    )


def _with_sums(fold: Sum, statistics: dict) -> Model:
    model = _like_storm(dict.fromkeys(storm.transition, fold), statistics)
    model.trigger(trigger)
    model.aggregate(aggregate)
    return model


#: No cell's reflectivity falls below the greatest weighted observation that reaches it.
with_a_max = _like_storm({**storm.transition, "peak": Max()}, storm.statistics)


@with_a_max.trigger
def _trigger(obs, state, emit):
    here = state.interpolate(obs)
    miss = obs.vr - ((obs.ex * here.u + obs.ey * here.v) + obs.ez * here.w)
    u, v, w, dbz = miss * obs.ex, miss * obs.ey, miss * obs.ez, obs.dbz - here.dbz
    emit.spread(obs, window, u=u, v=v, w=w, dbz=dbz, weight=1, peak=obs.dbz)
    emit.statistics(count=1, miss=miss, miss_squared=miss * miss)


@with_a_max.aggregate
def _aggregate(cell, total):
    weight = total.weight + DAMPING
    cell.u += total.u / weight
    cell.v += total.v / weight
    cell.w += total.w / weight
    cell.dbz = max(cell.dbz + total.dbz / weight, total.peak)


MODELS = {
    "storm": storm,
    "max": with_a_max,
    "decimal": _with_sums(Sum(quantum=1e-7), storm.statistics),
    "bare": _with_sums(Sum(), dict.fromkeys(storm.statistics, Sum())),
}
