"""Runs the whole demo, as a new user would."""

from stratus import demo


def test_the_demo_matches_the_reference_and_draws_the_storm(tmp_path, capsys):
    demo.run(nodes=3, seed=7, picture=tmp_path / "storm.png")
    assert "Every bit is the same" in capsys.readouterr().out
    assert (tmp_path / "storm.png").stat().st_size > 10_000
