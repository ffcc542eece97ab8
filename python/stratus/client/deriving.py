"""One call of `Simulation.derive`: the commits that it reads, and its request."""

from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import xarray as xr

from stratus.client.fields import Declaration
from stratus.client.lease import Lease, reading_again
from stratus.client.markers import NO_EXPORT
from stratus.client.mesh_state import layout_of
from stratus.client.state import State
from stratus.client.transport import Request
from stratus.errors import InvalidError
from stratus.grid import AXES
from stratus.mesh.definition import stated_mesh
from stratus.products.expression import Expression
from stratus.products.on_mesh import MeshSource, recipe_for
from stratus.products.sources import Source

if TYPE_CHECKING:
    from stratus.client.reading import Reading


class Derivation:
    """Some products of a commit, compiled. It holds a lease on each commit that they read."""

    def __init__(self, sim: "Reading", iteration: Any, products: Mapping[str, Any]) -> None:
        if isinstance(iteration, Expression):
            raise InvalidError("Each product needs a name, as in `sim.derive(composite=product)`.")
        self._commits: list[tuple[Reading, Lease, Source]] = []
        self.recipe = recipe_for(products, self._add(sim, iteration), self._find)
        self.recipe.json["made_for"] = [
            {"domain": it._description.get("domain"), "members": self.recipe.members_read(source)}
            for it, _, source in self._commits
        ]

    def compute(self) -> xr.Dataset:
        """Has the nodes compute them."""
        leases, body = [lease for _, lease, _ in self._commits], self.recipe.body()

        def send() -> bytes:
            others = ",".join(lease.name for lease in leases[1:])
            query = f"reader={leases[0].reader}" + (f"&with={others}" if others else "")
            path = f"{leases[0].path}/products?{query}"
            size = self.recipe.output_bytes
            request = Request("POST", path, body, "products", size, long_timeout=True)
            return self._commits[0][0]._transport.send(request)[1]

        dataset = self.recipe.dataset(reading_again(leases, send))
        dataset.attrs.pop(NO_EXPORT, None)
        if doubts := [lease.doubt for lease in leases if lease.doubt]:
            dataset.attrs["stratus_doubt"] = doubts[0]
        return dataset

    def _find(self, iteration: Any, simulation: Any, present: Source) -> Source:
        own, lease, _ = self._commits[present.commit or 0]
        if not isinstance(simulation := simulation or own, type(own)):
            raise InvalidError("`at` takes an iteration, and then a simulation if it is another.")
        return self._add(simulation, lease.iteration if iteration is None else iteration)

    def _add(self, sim: "Reading", iteration: Any) -> Source:
        lease, description = (
            Lease(sim._transport, sim._path, sim._which(iteration)),
            sim._description,
        )
        for _, taken, source in self._commits:
            if taken.path == lease.path:
                return source
        dims = description["metadata"].get("dimensions") or AXES[-len(description["shape"]) :]
        state, missing = State(description, lease), Declaration.of(description).missing_state
        about = dims, description["periodic"], len(self._commits), missing
        if stated_mesh(description):
            slots = layout_of(state).slots
            source = MeshSource(state.slots(), *about, cells=state.dataset(), slots=slots)
        else:
            source = Source(state.dataset(), *about)
        for first, _, other in self._commits[:1]:
            if first._path != sim._path:
                _check_same_place(sim, source, first, other)
        self._commits.append((sim, lease, source))
        return source


def _check_same_place(sim: "Reading", source: Source, first: "Reading", other: Source) -> None:
    lead = f"{sim.name} has another grid than {first.name}."
    meshes = [stated_mesh(it._description) or {} for it in (sim, first)]
    if meshes[0].get("layout") != meshes[1].get("layout"):
        raise InvalidError(lead)
    try:
        source.check_is_at(other)
    except InvalidError as error:
        raise InvalidError(f"{lead} {error}") from None
