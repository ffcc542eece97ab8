// The greatest value of one field in each column, which the nodes compute as a product.
//
// A page cannot compile, so `composites.json` has the passes for each type of field, as
// `tests/products/test_dashboard.py` writes them. Only their shapes and sources are filled in here.

import { onThreeAxes } from "./canvas.js";
import { ask } from "./node.js";

let templates;

const range = (start, count) => ({ range: { start, step: 1, count } });

/** The type and the bytes of the composite of `part`, from the commit at `path`. */
export async function readComposite(sim, path, { dtype, may_be_missing }, name, member, part) {
  templates ??= await (await fetch("dashboard/composites.json")).json();
  const { passes, outputs } = structuredClone(templates[dtype + (may_be_missing ? "?" : "")]);
  const shape = onThreeAxes(sim.shape, 1);
  const [[, y, x], [, rows, columns]] = [part.low, part.high.map((end, n) => end - part.low[n])];
  for (const pass of passes) {
    pass.shape = [1, rows, columns, 1];
    pass.anchors = [y, x].map((start) => ({ start, step: 1 }));
    if (pass.walk) pass.walk.steps = shape[0];
    for (const input of pass.inputs) {
      if (input.source.field) input.source.field.name = name;
      input.picks = input.source.field
        ? [range(0, shape[0]), range(y, rows), range(x, columns), range(member, 1)]
        : [range(0, 1), range(0, rows), range(0, columns), range(0, 1)];
    }
  }
  const body = JSON.stringify({ shape, arrays: [], passes, outputs });
  const answer = await ask(`${path}/products`, { method: "POST", body });
  return [outputs[0].dtype.slice(1), await answer.arrayBuffer()];
}
