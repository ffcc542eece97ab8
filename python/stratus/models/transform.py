"""The arithmetic of one cell's analysis, which is compiled into the filter's aggregate."""

import math

import numpy as np

from stratus.model import solve_root

#: The greatest value of adaptive inflation.
MAX_INFLATION = 2.0


def update(values, floors, seen, widening, parameters):
    """Replaces each field's members, an array in `values`, by their analysis."""
    members, count = seen[0].shape[1], 0
    rows, means, spreads = np.zeros(len(values), int), np.zeros(len(values)), np.zeros(len(values))
    sides = np.zeros((len(values) + 1, members))
    for row, old in enumerate(values):
        # A field that is missing here, or on which the members agree, keeps its bits.
        mean, spread = _moments(old) if _varies(old) else (0.0, 0.0)
        if spread > 0:
            rows[count], means[count], spreads[count] = row, mean, spread
            count += 1
            for member in range(members):
                sides[count, member] = old[member] - mean
    precision, sides[0] = _information(*seen)
    for member in range(members):
        precision[member, member] += (members - 1) / widening
    solved = solve_root(precision, sides[: count + 1].T).T
    for n in range(count):
        new, anomalies, floor = values[rows[n]], solved[n + 1], floors[rows[n]]
        mean, spread = means[n] + anomalies @ solved[0], _moments(anomalies)[1]
        factor = math.sqrt(members - 1)
        factor += parameters.rtps * (spreads[n] / spread - factor) if spread > 0 else 0.0
        for member in range(members):
            new[member] = max(mean + anomalies[member] * (factor * parameters.inflation), floor)


def _information(anomalies, misses, weights, scaled, matrices):
    """What the observations add to the precision of the members' weights, and to their pull.

    They are weighed in `scaled`, as many at a time as it has rows. `matrices` are two to work in,
    or `None` to make new ones.
    """
    members, pulls, count = anomalies.shape[1], np.zeros(len(scaled)), 0
    precision = np.zeros((members, members)) if matrices is None else matrices[0]
    pull = np.zeros(members)
    if matrices is not None:
        precision[:] = 0.0
    for n, weight in enumerate(weights):
        root, row, anomaly = np.sqrt(weight), scaled[count], anomalies[n]
        # Two members that are read before either is written share an instruction.
        for m in range(0, len(row) - 1, 2):
            row[m], row[m + 1] = anomaly[m] * root, anomaly[m + 1] * root
        row[-1] = anomaly[-1] * root
        pulls[count] = root * misses[n]
        count += int(weight > 0)
        if count == len(scaled) or (count and n == len(weights) - 1):
            part = scaled[:count]
            if matrices is None:
                precision += part.T @ part
            else:
                _add_to(precision, np.matmul(part.T, part, matrices[1]))
            pull += pulls[:count] @ part
            count = 0
    return precision, pull


def _add_to(total, matrix):
    """`+=` would first copy a matrix that may overlap the total."""
    for row in range(len(total)):
        for column in range(len(total)):
            total[row, column] += matrix[row, column]


def _moments(values):
    """The mean and the standard deviation."""
    mean, squares = values.mean(), 0.0
    for value in values:
        squares += (value - mean) ** 2
    return mean, np.sqrt(squares / len(values))


def _varies(values):
    return any(value != values[0] for value in values)


def estimate_inflation(inflation, deviation, anomalies, misses, tapers, precisions):
    """Moves a cell's inflation towards the value that explains the size of the misses."""
    count, missed, expected = 0.0, 0.0, 0.0
    for n in np.flatnonzero(tapers):
        weight = tapers[n] * precisions[n]
        count, missed = count + tapers[n], missed + weight * misses[n] ** 2
        expected += weight * (anomalies[n] @ anomalies[n]) / (anomalies.shape[1] - 1)
    if expected <= 1e-6:
        return inflation
    noise = 2 / count * ((inflation * expected + count) / expected) ** 2
    gain = deviation**2 / (deviation**2 + noise)
    return min(
        max(inflation + gain * ((missed - count) / expected - inflation), 1.0), MAX_INFLATION
    )
