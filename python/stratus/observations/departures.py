"""O-B and O-A of a table, from the diagnostics of an ensemble filter."""

from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import numpy as np
import pandas as pd

from stratus.errors import InvalidError
from stratus.models.letkf import OPERATOR_FAILED
from stratus.observations.tables import as_frame, stacked

if TYPE_CHECKING:
    from stratus.client.simulation import Simulation


def departures(simulation: "Simulation", table: Any, iteration: Any = None) -> pd.DataFrame:
    """The table, with what the background and the analysis of an iteration predict for each row.

    The model is `stratus.models.letkf`, or has the same diagnostics. The table need not have been
    assimilated. The default iteration is the newest.

    Returns:
        These columns are added: `iteration`; `omb` and `oma`, the value minus the mean prediction;
        `background_spread` and `analysis_spread`; `background` and `analysis`, with each member's
        prediction; and `status`, which is DART's code for what the filter does with the row.
    """
    added: dict[str, Any] = {"iteration": simulation.committed if iteration is None else iteration}
    frame = as_frame(table := stacked(table))
    if isinstance(table, dict):
        aligned = (
            name for name, it in table.items() if isinstance(it, pd.Series) or not np.ndim(it)
        )
        table = table | {name: frame[name] for name in aligned}
    sides: Any = {"background": "omb", "analysis": "oma"}
    for on, name in sides.items():
        found = simulation.diagnostics(
            table if isinstance(table, Mapping) else frame, added["iteration"], on=on
        )
        if lacking := {"miss", "spread", "qc", "hx"} - {*found.column_names}:
            raise InvalidError(
                f"The model of {simulation.name} lacks the diagnostics {sorted(lacking)}."
            )
        predicted = found["hx"].combine_chunks()
        matrix = predicted.values.to_numpy().reshape(-1, predicted.type.list_size)
        added[on] = list(np.where(np.asarray(predicted.is_null())[:, None], np.nan, matrix))
        added[name], added[f"{on}_spread"] = found["miss"].to_numpy(), found["spread"].to_numpy()
        added.setdefault("status", found["qc"].fill_null(OPERATOR_FAILED).to_numpy())
    return frame.assign(**added)
