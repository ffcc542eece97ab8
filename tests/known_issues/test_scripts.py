"""Open bugs of scripts that run again."""

import stratus
from cluster.test_scripts_again import SETTLED, halving
from known_issues.marks import defect, open_bug


@open_bug("other", "")
def test_a_script_goes_on_after_it_was_ended_between_a_tag_and_its_removal(cluster, name):
    """A script that died between a `tag` and its `untag` is refused until the tag is removed."""

    def script():
        sim = halving(cluster, name)
        sim.run(10)
        sim.tag("background", 10)
        sim.untag("background")
        sim.run(20)
        return sim.tag("background", 20)

    script()
    try:
        outcome = script()
    except stratus.ConflictError as refusal:
        outcome = refusal
    with defect():
        assert outcome == 20


@open_bug("wrong answer", "P68")
def test_cycles_give_their_commits_again_although_another_handle_sends(cluster, name):
    """If another handle sends its batches, a repeated script's rules give the newest commit."""

    def script():
        sim = halving(cluster, name)
        for cycle in range(2):
            cluster.open(name).observe({"x": [cycle]})
            yield int(sim.run(100, stop=SETTLED).iteration)

    assert [*script()] == [8, 16]
    with defect():
        assert [*script()] == [8, 16]


@open_bug("wrong answer", "P68")
def test_a_rule_that_the_history_has_answered_gives_its_commit_after_a_new_run(cluster, name):
    """A rule that was first met in a script's second run gives a later commit when repeated."""
    for _ in range(2):
        (sim := halving(cluster, name)).observe({"x": [0]})
        sim.run(100, stop=SETTLED)
    assert sim.run(100, stop=(coarse := stratus.Below("miss", 1))).iteration == 8
    sim.run(15)
    with defect():
        assert sim.run(100, stop=coarse).iteration == 8
