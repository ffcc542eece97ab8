"""Weather radar volumes as observations.

    gates = stratus.radar.read("KTLX20130520_201643_V06", grid)
    sim.observe(gates.table, id="KTLX20130520_201643")
    print(gates.dropped)        # {'no_echo': 5218034, 'off_grid': 912330}

The columns are those of `stratus.models.storm`. A gate with reflectivity but no velocity is kept,
with a zero beam vector and a zero `vr`, so it says nothing about the wind. A gate with only a
velocity has a null `dbz`, and is sent only to a model that declares `dbz` as "f4?".

Velocities are unfolded. To filter or calibrate a volume first, or to unfold it in another way,
change the DataTree that `open_volume` returns, and pass that to `read`.
"""

from stratus.radar.editing import open_volume
from stratus.radar.gates import Gates, read
from stratus.radar.volume import Site

__all__ = ["Gates", "Site", "open_volume", "read"]
