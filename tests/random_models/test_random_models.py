"""A few random models, and tests of the generator itself. `make soak` runs 2,000 new ones."""

import runpy

import pytest

import stratus
from random_models import statements, sweep
from random_models.fast_writer import write_fast
from random_models.shrink import shrink
from random_models.verdict import AGREED, REFUSED, Verdict, judge
from random_models.writer import MAY_FAIL, Writer, write


@pytest.fixture(scope="module")
def cluster():
    with stratus.LocalCluster(4, threads=1) as shared:
        yield shared


@pytest.mark.parametrize("seed", range(7))
def test_python_the_reference_and_a_cluster_agree(seed, cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("STRATUS_CACHE", str(tmp_path))
    verdict = judge(write(seed), cluster)
    again = f"PYTHONPATH=tests python -m random_models --from {seed} --models 1"
    assert not verdict.is_defect, f"At {verdict.outcome}: {verdict.detail}\nTo reduce it: {again}"


@pytest.mark.parametrize("seed", range(10))
def test_the_fast_path_agrees_with_the_sandbox(seed, cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("STRATUS_CACHE", str(tmp_path))
    verdict = judge(write_fast(seed), cluster)
    again = f"PYTHONPATH=tests python -m random_models --fast --from {seed} --models 1"
    assert verdict.outcome == AGREED, f"{verdict}\nTo reduce it: {again}"


def test_most_models_written_for_the_fast_path_take_it(tmp_path):
    taken = 0
    for seed in range(20):
        (path := tmp_path / f"model_{seed}.py").write_text(write_fast(seed))
        script = runpy.run_path(str(path))
        taken += bool(script["model"].fast_path(len(script["shape"])))
    assert taken >= 15


def test_every_template_is_drawn_and_makes_valid_python(monkeypatch):
    drawn, expand = set(), Writer.expand

    def recording(writer, template, *rest):
        drawn.add(template)
        return expand(writer, template, *rest)

    monkeypatch.setattr(Writer, "expand", recording)
    scripts = [write(seed) for seed in range(1000)]
    scripts += [write(0, template.name) for template in statements.DOUBTFUL]
    for script in scripts:
        compile(script, "script", "exec")
    assert drawn == {*statements.ORDINARY, *statements.EMITS, *statements.DOUBTFUL}


def test_a_cluster_that_misses_an_observation_does_not_pass(cluster, monkeypatch, tmp_path):
    observe = stratus.Simulation.observe

    def forgetful(simulation, batch, **options):
        # The first row is invalid, and would be dropped anyway.
        rest = {name: column[:-1] for name, column in batch.items()}
        return observe(simulation, rest, **options)

    monkeypatch.setenv("STRATUS_CACHE", str(tmp_path))
    monkeypatch.setattr(stratus.Simulation, "observe", forgetful)
    assert judge(write(1), cluster).outcome == "the cluster"


@pytest.mark.parametrize("cited", [None, "cell.t = soft(", MAY_FAIL])
def test_a_compiler_that_refuses_everything_does_not_pass(cited, cluster, monkeypatch):
    script = write(0, "flat index")

    def refuse(model, ndim):
        file = model.aggregate_function.__code__.co_filename
        lines = enumerate(script.splitlines(), 1)
        number = cited and next(number for number, line in lines if cited in line)
        raise stratus.ModelError(f'No.\n  File "{file}", line {number}')

    monkeypatch.setattr(stratus.Model, "compile", refuse)
    assert judge(script, cluster).outcome == "an ordinary line"


@pytest.mark.parametrize(("refused", "passes"), [(100, True), (300, False)])
def test_the_share_of_justified_refusals_is_bounded(refused, passes):
    verdicts = [Verdict(REFUSED, "enum")] * refused + [Verdict(AGREED)] * (1000 - refused)
    assert sweep.report(verdicts, first=0) == passes


def test_a_failing_script_shrinks_to_its_cause_and_still_loads(tmp_path):
    script = write(0, "negative power")
    small = shrink(script, lambda smaller: "2 ** -" in smaller, limit_s=60)
    functions = small[small.index("@model.trigger") : small.index("shape, periodic")]
    assert "2 ** -" in functions
    assert len(functions.split()) < 25
    (tmp_path / "small.py").write_text(small)
    assert isinstance(runpy.run_path(str(tmp_path / "small.py"))["model"], stratus.Model)
