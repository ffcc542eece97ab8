"""Open bugs of scripts that run again."""

import stratus
from cluster.test_scripts_again import halving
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
