"""What has been published stays, whatever fails later. Only another version displaces it."""

import contextlib

import pytest
import xarray as xr

import stratus
from service.office import Office
from stratus.client.lease import Lease
from stratus.client.simulation import Simulation
from stratus.products import field
from stratus.service.journal import Cycle, Journal

DOUBLE = field("n") * 2


@pytest.fixture
def office(cluster, name, tmp_path):
    office = Office(cluster, name, tmp_path)
    office.settings |= {"products": {"double": DOUBLE}, "products_to": office.exports}
    return office


def maps(office, folder="2*"):
    paths = sorted(office.exports.glob(f"{folder}/[!.]*.nc"))
    return [float(xr.load_dataset(it).double.sum()) for it in paths]


class Expired:
    """No commit's cells can be read, as when the retention has passed."""

    def install(self, root):
        def refuse(*_, **__):
            raise stratus.ExpiredError("that commit has expired")

        status = Simulation.status
        Lease.__init__ = refuse
        Simulation.status = lambda sim: (it := status(sim)) | {"oldest": it["until"] + 1}


def test_an_analysis_outlasts_a_command_that_fails_until_its_commit_has_expired(office):
    office.deliver("a.parquet", [1], 1)
    with pytest.raises(stratus.Error, match="not published"):
        office.run(2, notify="false")
    before, told = office.analyses(), office.root / "told"
    office.run(2, Expired(), notify=f'ls -d "$STRATUS_ANALYSIS" "$STRATUS_PRODUCTS" >> {told}')
    assert (office.analyses(), office.totals(), maps(office)) == (before, [1, 1], [2, 2])
    assert len(told.read_text().splitlines()) == 4


def test_a_product_of_an_expired_commit_costs_no_analysis_and_no_cycle(office):
    office.sim.set_retention(1)
    office.sim.run(120)
    with contextlib.closing(Journal(office.journal)) as journal:
        journal.forget(journal.open_cycle())
        journal.save(Cycle(121, 121, office.date_s(1)))
    office.settings["products"] = {"change": DOUBLE - DOUBLE.at(60)}
    shown = office.run(3, until=122, notify=f"echo >> {office.root}/told")
    assert (shown["failed_exports_total"], len(office.analyses())) == (2, 2)
    assert (office.exports / "latest").exists()
    assert len((office.root / "told").read_text()) == 2


@pytest.mark.parametrize("has_expired", [False, True])
def test_the_versions_that_a_restore_changes_move_to_superseded(office, has_expired):
    office.deliver("wrong.parquet", [1000], 1)
    office.run(1)
    (office.inbox / "taken/wrong.parquet").unlink()
    office.lose_all_cycles()
    office.run(1, Expired() if has_expired else None)
    assert [total for total, _ in office.analyses("superseded")] == [1000]
    assert maps(office, "superseded") == [2000]
    assert office.totals() == maps(office) == ([] if has_expired else [0])
    assert all(it.exists() for it in office.exports.iterdir())
