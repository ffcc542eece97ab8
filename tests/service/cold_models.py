"""Models on whose first guess of zeros an observation has no effect."""

import stratus


def raining():
    """A model that makes its own rain, `n`."""
    model = stratus.Model({"n": "f8"}, {"v": "f4"}, {"v": stratus.Sum(1)}, reach=0, lifetime=1)

    @model.trigger
    def trigger(obs, state, emit):
        emit(int(obs.x), v=obs.v * state.interpolate(obs).n)

    @model.aggregate
    def aggregate(cell, total):
        cell.n = 1 + total.v

    return model


def seeded():
    """Only a row at x = 1 brings rain, and only rain gives the other rows an effect."""
    model = stratus.Model({"n": "f8"}, {"v": "f4"}, {"v": stratus.Sum(1)}, reach=1, lifetime=1)

    @model.trigger
    def trigger(obs, state, emit):
        rain = state.interpolate(obs).n
        assert rain >= 0
        if obs.x == 1:
            emit(0, v=obs.v)
        else:
            emit(int(obs.x), v=obs.v * rain)

    @model.aggregate
    def aggregate(cell, total):
        cell.n += total.v

    return model
