"""Open bugs in a node's memory."""

from bench.costly_models import memory_to_compile
from cluster.cases import eventually
from cluster.test_memory import noise, nudging, peak_rss_mib, sized, turbulent, zeros
from http_api.client import Client
from known_issues.marks import defect, open_bug


@open_bug("other", "P60", by_timing=True)
def test_the_largest_run_that_is_admitted_leaves_room_for_a_busy_process():
    """A run that only just fits a small, busy node can take it past its `--memory`."""
    with sized([128] * 2) as cluster:
        for number in range(100):
            cluster.simulation(f"small-{number}", nudging, zeros(64)).run(1, wait=False)
        cluster.simulation("large", turbulent, noise(4000, 4000), retention=0).run(6)
        with defect():
            assert max(map(peak_rss_mib, cluster.nodes)) <= 128


@open_bug("crash or hang", "P25", by_timing=True)
def test_a_model_runs_on_the_nodes_that_can_compile_it():
    """A run can stand still if some nodes are too small to compile its model."""
    with sized([1024] * 2 + [128] * 4) as cluster:
        client, path = Client(cluster.nodes[0].url, cluster.token), "/v1/simulations/costly"
        client.ok("PUT", path, {"shape": [1000, 1000], "model": memory_to_compile(7000, 4000)})
        for piece in client.ok("GET", f"{path}/pieces")["pieces"]:
            (top, left), (bottom, right) = piece["low"], piece["high"]
            cells = bytes(16 * (bottom - top) * (right - left))
            client.ok("PUT", f"{path}/pieces/{piece['index']}", cells)
        client.ok("POST", f"{path}/run", {"until": 3})
        with defect(match="never came true"):
            eventually(lambda: client.ok("GET", path)["committed"] == 3, 30)
