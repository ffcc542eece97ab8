"""`stratus derive`, and the option `--product`."""

import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import click

from stratus.cli import login
from stratus.cli.paths import Picture, Products
from stratus.client.cluster import Cluster
from stratus.errors import Error, InvalidError

option = click.option(
    "--product",
    "products",
    multiple=True,
    metavar="PRODUCT",
    help="composite, echo_top, vil, or NAME=EXPRESSION, such as 'p=probability(composite(), 40)'.",
)


def parsed(given: Sequence[str], defined: Mapping[str, Any] | None = None) -> dict[str, Any]:
    """The products that `--product` names. `defined` has those of a model's file."""
    import numpy as np
    import xarray as xr

    from stratus import products

    names = {name: getattr(products, name) for name in products.__all__} | {"np": np, "xr": xr}
    stock = products.composite, products.echo_top, products.vil
    known = {make.__name__: make() for make in stock} | {**(defined or {})}
    found = {}
    for text in given:
        named = re.fullmatch(r"(?s)\s*([^\W\d]\w*)\s*=(?!=)(.*)", text)
        if not (named or text in known):
            raise InvalidError(
                f"{text!r} is neither one of {', '.join(known)}, nor NAME=EXPRESSION."
            )
        if (name := named[1] if named else text) in found:
            raise InvalidError(f"Two products are named {name}.")
        try:
            found[name] = eval(named[2].strip(), dict(names)) if named else known[name]
        except Error:
            raise
        except Exception as error:
            raise InvalidError(f"The product {name} is no expression: {error}") from error
    return found


@click.command()
@click.argument("name")
@click.argument("path", type=Products(), required=False)
@option
@click.option("--iteration", metavar="K", help="A number or a tag.  [default: newest]")
@click.option("--plot", type=Picture(), help="Draw them in this picture.")
@click.option("--overwrite", is_flag=True, help="Replace earlier products.")
@click.option(
    "--recipe",
    type=click.Path(dir_okay=False, writable=True, path_type=Path),
    help="Write the body that asks a node for them over HTTP.",
)
@login.patient
def derive(
    cluster: Cluster,
    name: str,
    path: Path | None,
    products: tuple[str, ...],
    iteration: str | None,
    plot: Path | None,
    overwrite: bool,
    recipe: Path | None,
) -> None:
    """Compute maps and scores of a commit, where it lies.

    PATH ends in .nc for NetCDF, or in .zarr. Without it they are printed.
    """
    from stratus import durable
    from stratus.client.deriving import Derivation
    from stratus.products import files

    if not products:
        raise click.UsageError("Give at least one --product.")
    derivation = Derivation(cluster.open(name), iteration, parsed(products))
    if recipe:
        durable.write(recipe, derivation.recipe.body())
        click.echo(f"Wrote {recipe}.")
    if path or plot or not recipe:
        found = derivation.compute()
        if path:
            files.write(found, path, overwrite=overwrite)
        if plot:
            from stratus import plot as pictures

            pictures.products(found)[0].figure.savefig(plot)  # type: ignore[union-attr]
        written = " and ".join(str(it) for it in (path, plot) if it)
        click.echo(f"Wrote {written}." if written else found)
