"""Pictures of a state, products, convergence, departures and the plan. Each returns its axes."""

from typing import TYPE_CHECKING, Any

import matplotlib.pyplot as plt
import numpy as np
from matplotlib.axes import Axes
from matplotlib.collections import PatchCollection
from matplotlib.colors import LogNorm
from matplotlib.patches import Rectangle
from matplotlib.ticker import LogLocator, MaxNLocator

from stratus.errors import InvalidError

if TYPE_CHECKING:
    import xarray as xr

    from stratus.client.simulation import Simulation

ARROWS_ACROSS, PANELS_ACROSS = 20, 3
SCORES = ("RMS error", "total spread", "bias")
MESH_WINDS = [("uReconstructZonal", "uReconstructMeridional"), ("u", "v"), ("U", "V")]
WIND = {"x": "u", "y": "v", "z": "w"}


def slice(
    state: "xr.Dataset | xr.DataArray",
    field: str | None = None,
    *,
    z: int | None = None,
    y: int | None = None,
    x: int | None = None,
    arrows: tuple[str, str] | bool = True,
    ax: Axes | None = None,
    **style: Any,
) -> Axes:
    """One plane of a state or of one field, with wind arrows. Only that plane is read.

    A vector field is shown as the mean of its members. A state on a mesh is shown as a map.

    Args:
        field: What to colour by. The default is `dbz` if there is one, or else the first field.
        z: The index of a horizontal plane. The default is the middle level.
        y: The index of a vertical plane along x, in place of `z`.
        x: The index of a vertical plane along y, in place of `z`.
        arrows: The fields to draw across and up. `True` takes those of `u`, `v` and `w` that lie
            in the plane, if the state has them.
        style: For `pcolormesh`: `cmap`, `vmin`, `vmax` and so on.
    """
    state = _dataset(state)
    members = [dim for dim in state.dims if str(dim).startswith("member")]
    name = field or ("dbz" if "dbz" in state else str(next(iter(state.data_vars))))
    if name not in state.data_vars:
        raise InvalidError(f"There is no field {name!r}; choose from {list(state.data_vars)}.")
    cut = {axis: at for axis, at in {"z": z, "y": y, "x": x}.items() if at is not None}
    if absent := [axis for axis in cut if axis not in state.dims]:
        raise InvalidError(f"The state has no axis {absent[0]}; it has {list(state.dims)}.")
    for axis, at in cut.items():
        if not -state.sizes[axis] <= at < state.sizes[axis]:
            raise InvalidError(f"{axis} is an index, below {state.sizes[axis]}, and not {at}.")
    if not cut and len(set(state[name].dims) - set(members)) == 3:
        cut = {"z": state.sizes["z"] // 2}
    if _has_centres(state[name]) and not {"y", "x"} & {*state[name].dims}:
        return _map(state, name, cut, arrows, ax, style)
    plane = _in_kilometres(state).isel(cut)
    plane = plane.mean(members, keep_attrs=True) if members else plane
    ax = ax or plt.subplots(figsize=(8, 6), layout="constrained")[1]
    if plane[name].ndim == 1:
        ax.plot(plane[plane[name].dims[0]], plane[name], **style)
        ax.set(xlabel=_label(plane[plane[name].dims[0]]), ylabel=_label(plane[name]))
    else:
        up, across = map(str, plane[name].dims)
        style = {"cmap": "magma_r" if name == "dbz" else "viridis", **style}
        mesh = ax.pcolormesh(plane[across], plane[up], plane[name], rasterized=True, **style)
        ax.figure.colorbar(mesh, ax=ax, label=_label(plane[name]), shrink=0.8)
        pair = (WIND[across], WIND[up]) if arrows is True else arrows
        if pair and (arrows is not True or set(pair) <= set(plane.data_vars)):
            _draw_arrows(ax, plane, pair, across, up)
        ax.set(xlabel=_label(plane[across]), ylabel=_label(plane[up]))
        ax.set_aspect("auto" if up == "z" else "equal")
    ax.set_title(_title(plane, cut), loc="left")
    return ax


def products(found: "xr.Dataset", *names: str, **style: Any) -> list[Axes]:
    """A panel for each product of `Simulation.derive`, or for those that are named.

    A map is drawn as `slice` draws it, with `style`. Anything else is a histogram, a line for each
    member, or a number.
    """
    found = _dataset(found)
    if unknown := {*names} - {*found.data_vars}:
        raise InvalidError(f"There is no product {min(unknown)!r}; choose from {[*found]}.")
    names = names or tuple(map(str, found.data_vars))
    rows, columns = -(-len(names) // PANELS_ACROSS), min(len(names), PANELS_ACROSS)
    figure = plt.figure(figsize=(5.5 * columns, 4.5 * rows), layout="constrained")
    panels = [figure.add_subplot(rows, columns, number + 1) for number in range(len(names))]
    for name, ax in zip(names, panels, strict=True):
        values = _in_kilometres(found[[name]])[name]
        axes = [dim for dim in values.dims if not str(dim).startswith("member")] or [*values.dims]
        if "bin" in axes:
            counts = values.sum([dim for dim in axes if dim != "bin"])
            edges = zip(counts["bin"].values, counts["bin_end"].values, strict=True)
            ax.bar([f"{low:g} to {high:g}" for low, high in edges], counts)
            ax.set(xlabel=counts["bin"].attrs.get("units"), ylabel="cells")
            ax.tick_params("x", labelrotation=45)
        elif len(axes) > 1 or _has_centres(values):
            slice(found[[name]], name, arrows=False, ax=ax, **style)
        elif axes:
            along = values[axes[0]]
            pair = (values, along) if axes == ["z"] else (along, values)
            ax.plot(*(it.transpose(axes[0], ...) for it in pair))
            ax.set(xlabel=_label(pair[0]), ylabel=_label(pair[1]))
        else:
            ax.text(0.5, 0.5, f"{float(values):.4g}", ha="center", va="center", size=32)
            ax.set_axis_off()
        ax.set_title(values.attrs.get("long_name", name), loc="left")
    figure.suptitle(found.attrs.get("stratus_time") or _title(found, {}))
    return panels


def _has_centres(field: "xr.DataArray") -> bool:
    along = [field[it].dims for it in ("latitude", "longitude") if it in field.coords]
    return (
        len(along) == 2 and along[0] == along[1] and len(along[0]) == 1 and along[0] != ("point",)
    )


def _map(
    state: "xr.Dataset", name: str, cut: dict[str, int], arrows: Any, ax: Axes | None, style: Any
) -> Axes:
    """One level of a state on a mesh. Each pixel has the value of the cell nearest to it."""
    from stratus.mesh.raster import Raster

    cut = cut or ({"z": state.sizes["z"] // 2} if "z" in state[name].dims else {})
    pair = next((it for it in MESH_WINDS if {*it} <= {*state}), ()) if arrows is True else arrows
    plane = state[list({name, *(pair or ())})].isel(cut, missing_dims="ignore")
    members = [dim for dim in plane.dims if str(dim).startswith("member")]
    plane = plane.mean(members, keep_attrs=True) if members else plane
    if plane[name].ndim != 1:
        raise InvalidError(f"A map needs one level of one commit, and not {dict(plane.sizes)}.")
    raster = Raster.of(plane["latitude"].values, plane["longitude"].values)
    axes = {"latitude": raster.latitudes, "longitude": raster.longitudes}
    pixels = plane.drop_vars(plane.coords).drop_dims(plane[name].dims).assign_coords(axes)
    for it, field in plane.data_vars.items():
        pixels[it] = (tuple(axes), raster.of_cells(field.values), field.attrs)
    ax = ax or plt.subplots(figsize=(8, 6), layout="constrained")[1]
    style = {"cmap": "magma_r" if name == "dbz" else "viridis", **style}
    drawn = ax.pcolormesh(
        raster.longitudes, raster.latitudes, pixels[name], rasterized=True, **style
    )
    ax.figure.colorbar(drawn, ax=ax, label=_label(plane[name]), shrink=0.8)
    if pair:
        _draw_arrows(ax, pixels, pair, "longitude", "latitude")
    ax.set(xlabel="longitude (degrees east)", ylabel="latitude (degrees north)")
    ax.set_aspect(raster.aspect)
    ax.set_title(_title(plane, cut), loc="left")
    return ax


def convergence(simulation: "Simulation", *names: str, ax: Axes | None = None) -> Axes:
    """Plots the misfit to the observations against the iteration.

    Statistics `NAME_squared` are drawn as an RMS, and `NAME` as a bias, over `NAME_count` or
    `count`. A model with none of that form gets its sums drawn as they are, as do `names`.
    """
    sums = simulation.statistics()
    if not sums.data_vars:
        raise InvalidError(f"{simulation.name}'s model declares no statistics to draw.")
    ax = ax or plt.subplots(figsize=(7, 4), layout="constrained")[1]
    errors = {} if names else misses(sums)
    for name, (bias, rms) in errors.items():
        (line,) = ax.plot(sums.iteration, rms, label=f"{name}, RMS")
        ax.plot(sums.iteration, bias, "--", color=line.get_color(), label=f"{name}, bias")
    for name in () if errors else names or map(str, sums.data_vars):
        ax.plot(sums.iteration, sums[name], label=name)
    ax.set(xlabel="iteration", ylabel="observation minus state" if errors else "sum")
    ax.set_title(f"{simulation.name}: convergence", loc="left")
    ax.xaxis.set_major_locator(MaxNLocator(integer=True))
    ax.grid(alpha=0.3)
    ax.legend(frameon=False)
    return ax


def misses(sums: "xr.Dataset") -> dict[str, tuple["xr.DataArray", "xr.DataArray"]]:
    """The bias and RMS of each quantity whose count, sum and sum of squares are statistics."""
    found = {}
    for name in map(str, sums.data_vars):
        count = sums.get(f"{name}_count", sums.get("count"))
        if count is not None and f"{name}_squared" in sums:
            count = count.where(count > 0)
            found[name] = sums[name] / count, (sums[f"{name}_squared"] / count) ** 0.5
    return found


def evolution(departures: Any, kind: str | None = None, *, ax: Axes | None = None) -> Axes:
    """The RMS error, total spread and bias of each cycle, from its background to its analysis.

    Args:
        departures: A table from `stratus.observations.departures`, or a list of them. Only the
            rows that passed quality control count.
        kind: The kind of observation, if there are several.
    """
    rows, ax = _accepted(departures, kind, ax)
    cycle = "iteration" if "iteration" in rows else "time"
    scores = _scores(rows, rows[cycle]).sort_index(kind="stable")
    for name in SCORES:
        ax.plot(scores.index, scores[name], ".-", label=name)
    if cycle == "iteration" and rows[cycle].dtype.kind == "i":
        ax.xaxis.set_major_locator(MaxNLocator(integer=True))
    ax.set(xlabel="cycle", ylabel="O-B, then O-A")
    ax.legend(frameon=False)
    return ax


def profile(
    departures: Any, kind: str | None = None, *, bins: Any = 12, ax: Axes | None = None
) -> Axes:
    """The scores of `evolution` by height. `bins` is a number of layers, or their edges in m."""
    import pandas as pd

    rows, ax = _accepted(departures, kind, ax, "height")
    layers, edges = pd.cut(rows["height"], bins, labels=False, retbins=True)
    middles_km = (edges[1:] + edges[:-1]) / 2000
    for side, scores in _scores(rows, layers).groupby("side", sort=False):
        for number, name in enumerate(SCORES):
            style = f"C{number}" + ("-" if side == "O-B" else "--")
            ax.plot(
                scores[name], middles_km[scores.index.astype(int)], style, label=f"{name}, {side}"
            )
    ax.set(xlabel="observation minus ensemble", ylabel="height (km)")
    ax.legend(frameon=False, fontsize="small")
    return ax


def rank_histogram(
    departures: Any, kind: str | None = None, *, on: str = "background", ax: Axes | None = None
) -> Axes:
    """How many members lie below each observation, once they have noise of its error's size.

    It is flat if the spread is right, and U-shaped if the spread is too small.
    """
    rows, ax = _accepted(departures, kind, ax, on)
    members = np.stack(rows[on].tolist())
    members = members + np.random.default_rng(0).normal(size=members.shape) * np.sqrt(
        rows[["variance"]].to_numpy()
    )
    ranks, size = (members < rows[["value"]].to_numpy()).sum(axis=1), members.shape[1] + 1
    ax.bar(np.arange(size) + 1, np.bincount(ranks, minlength=size), width=1, edgecolor="white")
    ax.axhline(len(rows) / size, color="0.3", linestyle="--")
    ax.set(xlabel=f"rank in the {on}", ylabel="observations")
    return ax


def _accepted(departures: Any, kind: str | None, ax: Axes | None, *needed: str) -> tuple[Any, Axes]:
    """The rows of one kind that passed quality control, and axes whose title counts them."""
    import pandas as pd

    rows = pd.concat(
        departures if isinstance(departures, list | tuple) else [departures], ignore_index=True
    )
    if lacking := {"omb", "background_spread", "status", *needed} - {*rows}:
        raise InvalidError(
            f"The table lacks {sorted(lacking)}. See `stratus.observations.departures`."
        )
    kinds = rows["kind"].unique().tolist() if "kind" in rows else [None]
    if kind not in kinds and (kind or len(kinds) != 1):
        raise InvalidError(f"Give `kind`, one of {kinds}.")
    rows = rows if kind is None else rows[rows["kind"] == kind]
    if not len(accepted := rows[rows["status"] < 4]):
        raise InvalidError(f"None of these {len(rows)} observations passed quality control.")
    ax = ax or plt.subplots(figsize=(6, 4), layout="constrained")[1]
    ax.set_title(
        f"{kind or kinds[0] or 'observations'}: {len(accepted):,} of {len(rows):,} used", loc="left"
    )
    ax.grid(alpha=0.3)
    return accepted, ax


def _scores(rows: Any, by: Any) -> Any:
    """The `SCORES` of each group of rows, for the background and then for the analysis."""
    import pandas as pd

    found = []
    for side, miss, spread in (
        ("O-B", "omb", "background_spread"),
        ("O-A", "oma", "analysis_spread"),
    ):
        if miss in rows:
            terms = rows[miss] ** 2, rows[spread] ** 2 + rows["variance"], rows[miss]
            means = pd.DataFrame(dict(zip(SCORES, terms, strict=True))).groupby(by).mean()
            found.append((means ** [0.5, 0.5, 1]).assign(side=side))
    return pd.concat(found)


def blocks(simulation: "Simulation", *, ax: Axes | None = None) -> Axes:
    """Draws the plan from above. A block's colour shows the cost of one column of its cells."""
    cost: dict[tuple[int, ...], float] = {}
    for block in (plan := simulation.blocks()):
        footprint = (*[0, *block["low"]][-2:], *[1, *block["high"]][-2:])
        cost[footprint] = cost.get(footprint, 0.0) + block["cost"]
    boxes = np.array(sorted(cost, key=lambda box: (box[0] - box[2]) * (box[3] - box[1])))
    if not len(boxes):
        raise InvalidError(f"{simulation.name} has no plan yet. Run it first.")
    mean = sum(cost.values()) / np.prod(simulation._stored_shape[-2:])
    load = np.maximum(_column_costs(boxes, cost) / mean, 1e-3) if mean else np.ones(len(boxes))
    shapes = [Rectangle((x0 - 0.5, y0 - 0.5), x1 - x0, y1 - y0) for y0, x0, y1, x1 in boxes]
    norm = LogNorm(min(load.min(), 0.5), max(load.max(), 2))
    patches = PatchCollection(shapes, cmap="YlOrRd", norm=norm, edgecolor="0.3", linewidth=0.4)
    patches.set_array(load)
    ax = ax or plt.subplots(figsize=(8, 6), layout="constrained")[1]
    ax.add_collection(patches)
    ax.margins(0)
    ax.autoscale_view()
    ax.set(xlabel="x (cells)", ylabel="y (cells)")
    ax.set_aspect("equal" if len(simulation._stored_shape) > 1 else "auto")
    nodes = len({block["node"] for block in plan})
    ax.set_title(f"{simulation.name}: {len(plan)} blocks on {nodes} nodes", loc="left")
    key = ax.figure.colorbar(patches, ax=ax, label="cost of a column, over the mean", shrink=0.8)
    key.ax.yaxis.set(major_locator=LogLocator(subs=(1, 2, 5)), major_formatter="{x:g}")
    key.minorticks_off()
    return ax


def _column_costs(boxes: np.ndarray, cost: dict[tuple[int, ...], float]) -> np.ndarray:
    """The cost of one column of cells at each block's position. Stacked blocks add their costs."""
    low, high = boxes[:, :2], boxes[:, 2:]
    density = np.array([cost[tuple(box)] for box in boxes]) / (high - low).prod(axis=1)
    covering = (((low <= box[:2]) & (high >= box[2:])).all(axis=1) for box in boxes)
    return np.array([density[covers].sum() for covers in covering])


def _draw_arrows(ax: Axes, plane: "xr.Dataset", pair: Any, across: str, up: str) -> None:
    steps = {axis: max(1, round(plane.sizes[axis] / ARROWS_ACROSS)) for axis in (across, up)}
    if up != "z":
        steps = dict.fromkeys(steps, max(steps.values()))
    sparse = plane.isel({axis: np.s_[step // 2 :: step] for axis, step in steps.items()})
    first, second = (sparse[name].to_numpy() for name in pair)
    if not (fastest := float(np.nan_to_num(np.hypot(first, second)).max())):
        return
    look: dict[str, Any] = {"color": "0.1", "edgecolor": "white", "linewidth": 0.3, "width": 0.005}
    scale = fastest * len(sparse[across]) / 1.4
    drawn = ax.quiver(sparse[across], sparse[up], first, second, scale=scale, pivot="mid", **look)
    key = float(f"{fastest:.1g}")
    label = f"{key:g} {sparse[pair[0]].attrs.get('units', '')}"
    ax.quiverkey(drawn, 0.94, 1.025, key, label, labelpos="W")


def _dataset(state: Any) -> "xr.Dataset":
    if hasattr(state, "to_dataset"):
        return state.to_dataset(name=state.name or "value")
    if not hasattr(state, "data_vars"):
        raise InvalidError(f"A {type(state).__name__} is not a state. Give `sim.read()`.")
    return state


def _in_kilometres(state: "xr.Dataset") -> "xr.Dataset":
    metric = [axis for axis in state.dims if state[axis].attrs.get("units") == "m"]
    # Give the axis explicit coordinates, or thinning it for the arrows would renumber it from 0.
    state = state.assign_coords({axis: state[axis] for axis in state.dims})
    return state.assign_coords(
        {axis: (axis, state[axis].to_numpy() / 1000, {"units": "km"}) for axis in metric}
    )


def _label(values: "xr.DataArray") -> str:
    units = values.attrs.get("units")
    return f"{values.name} ({units})" if units else str(values.name)


def _title(plane: "xr.Dataset", cut: dict[str, int]) -> str:
    parts = []
    if "stratus_iteration" in plane.attrs:
        parts.append(f"{plane.stratus_simulation}, iteration {plane.stratus_iteration}")
    for axis, index in cut.items():
        at = plane.coords.get(axis)
        units = "" if at is None or at.attrs.get("units") == "1" else at.attrs.get("units", "")
        where = index if at is None else f"{float(at):g} {units}".strip()
        parts.append(f"{axis} = {where}")
    return ", ".join(parts)
