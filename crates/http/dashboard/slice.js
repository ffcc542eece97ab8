// One level of one field of the newest commit, or its composite.

import { RAMPS, colour, fit, legend, onThreeAxes } from "./canvas.js";
import { readComposite } from "./composite.js";
import { ask, json } from "./node.js";
import { $, ends } from "./page.js";

// Reading takes the cluster's time, so of a larger grid only a part is shown.
const MAX_CELLS = 1 << 19;
const MISSING = [128, 128, 128, 255];
const ARRAYS = { f4: Float32Array, f8: Float64Array, i4: Int32Array, i8: BigInt64Array };

/** The cells to show: a whole level if it is small enough, or else those round `[y, x]`. */
export function partOf(sim, level, [y, x]) {
  const [, rows, columns] = onThreeAxes(sim.shape, 1);
  const scale = Math.min(Math.sqrt(MAX_CELLS / (rows * columns)), 1);
  const [[y0, y1], [x0, x1]] = [
    [y, rows],
    [x, columns],
  ].map(([centre, length]) => {
    const size = Math.ceil(length * scale);
    const low = Math.min(Math.max(Math.round(centre - size / 2), 0), length - size);
    return [low, low + size];
  });
  return { low: [level, y0, x0], high: [level + 1, y1, x1] };
}

export async function readSlice(sim, element, part, isComposite) {
  const [, field, member] = element.match(/^(.*?)(?:\[(\d+)\])?$/);
  const members = member && { members: [member, Number(member) + 1] };
  const commits = `simulations/~${sim.id}/iterations`;
  const { iteration } = await json(`${commits}/newest/pin`, { method: "POST" });
  const [low, high] = [part.low, part.high].map((corner) => corner.slice(-sim.shape.length));
  const path = `${commits}/${iteration}`;
  const declared = sim.model.state.find(({ name }) => name === element);
  const cells = `${path}/cells?${new URLSearchParams({ low, high, field, ...members })}`;
  const [dtype, bytes] = isComposite
    ? await readComposite(sim, path, declared, field, Number(member ?? 0), part)
    : [declared.dtype, await (await ask(cells)).arrayBuffer()];
  const values = Float64Array.from(new ARRAYS[dtype](bytes), Number);
  return { iteration, field, part, values };
}

export function showSlice({ iteration, part, values }, units = "") {
  const [rows, columns] = [1, 2].map((axis) => part.high[axis] - part.low[axis]);
  const finite = values.filter(Number.isFinite);
  const [ramp, low, high] = scale(finite.length ? finite : [0]);
  const palette = Array.from({ length: 256 }, (_, step) => [...colour(ramp, step / 255), 255]);
  const image = new ImageData(columns, rows);
  values.forEach((value, index) => {
    const step = Math.round((255 * (value - low)) / (high - low)) || 0;
    image.data.set(Number.isFinite(value) ? palette[step] : MISSING, 4 * index);
  });
  const cells = new OffscreenCanvas(columns, rows);
  cells.getContext("2d").putImageData(image, 0, 0);
  const [canvas, context] = [$("slice"), fit($("slice"), rows, columns)];
  context.imageSmoothingEnabled = canvas.width < 4 * columns;
  context.scale(1, -1);
  context.drawImage(cells, 0, -canvas.height, canvas.width, canvas.height);
  const [least, most] = ends(low, high);
  if (finite.length) legend($("slice-legend"), ramp, least, `${most} ${units}`);
  else $("slice-legend").replaceChildren();
  const missing = finite.length < values.length ? " · grey cells have no value" : "";
  $("slice-note").textContent = `iteration ${iteration}${missing}`;
}

/** A field that swings well to both sides of zero is centred on it. */
function scale(values) {
  const [low, high] = [Math.min, Math.max].map((pick) => values.reduce((a, b) => pick(a, b)));
  const extreme = Math.max(-low, high);
  const signed = Math.min(-low, high) > extreme / 3;
  return signed ? [RAMPS.signed, -extreme, extreme] : [RAMPS.amount, low, high];
}
