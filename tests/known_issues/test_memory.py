"""Open bugs in a node's memory."""

from bench import costly_models
from cluster.test_memory import sized
from cluster.test_memory_beside_runs import final_status
from cluster.test_memory_turns import start_endless_run
from known_issues.marks import defect, open_bug


@open_bug("other", "P60", by_timing=True)
def test_a_lone_compiler_does_not_outgrow_what_a_run_leaves():
    """On busy cores, compiling a costly model beside a run can take a node past its `--memory`."""
    costly = {"shape": [8, 8], "model": costly_models.memory_to_compile()}
    with sized([256] * 3) as cluster:
        large = start_endless_run(cluster, 6800)
        for node in cluster.nodes:
            large.wait(large.committed + 2)
            with defect(match="passed its limit"):
                assert final_status(cluster, node, "PUT", "/v1/simulations/costly", costly) == 400
