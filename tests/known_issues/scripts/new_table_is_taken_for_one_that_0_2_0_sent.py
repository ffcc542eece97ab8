"""A new table has the model's columns of one that 0.2.0 sent with no id, and another `time`."""

from _client import adding, main

from stratus.client import batches

DETERMINISTIC = True


def find(cluster, _):
    simulation = cluster.simulation("gauge", adding(), {"t": [0, 0]})
    first = {"x": [0.0], "t": [1.0], "time": [1]}
    # This is the id that 0.2.0 gave the table.
    id = batches.content_id(simulation._sender().prepare(first, None).body)
    old, new = simulation.observe(first, id), simulation.observe(first | {"time": [2]})
    return "the new table was acknowledged, and does not count" if new == old else None


main(find)
