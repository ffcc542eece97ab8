"""Grid a real radar scan: rain over Alabama, seen from Birmingham on 2 January 2015.

Needs `pip install arm_pyart`. Py-ART is here only because it ships the scan.
"""

import matplotlib.pyplot as plt
import pyart

import stratus
from stratus import plot, radar

# The formats of docs/formats.md go straight in. This one is Level III, so it is converted.
scan = pyart.io.read(pyart.testing.NEXRAD_LEVEL3_MSG19)
pyart.io.write_cfradial("kbmx.nc", scan)

grid = stratus.Grid.around(33.172, -86.770, shape=(4, 321, 321), spacing=1500)
gates = radar.read("kbmx.nc", grid)
print(gates)

with stratus.LocalCluster(nodes=3) as cluster:
    model = stratus.models.cressman(radius=4000, spacing=grid.spacing)
    sim = cluster.simulation("kbmx", model, dict.fromkeys(model.state, 0), grid=grid)
    sim.observe(gates.table, id="kbmx-20150102-0205")
    state = sim.run(until=1)
    plot.slice(state.where(state.dbz_weight > 0), "dbz", z=1, cmap="turbo", vmin=0, vmax=55)

plt.savefig("radar.png")
