// The blocks that cross one level, coloured by their cost for each cell.

import { RAMPS, colour, fit, legend, onThreeAxes } from "./canvas.js";
import { $, count, duration } from "./page.js";

/** Blocks on three axes, each with its `density`. */
export function measure(blocks) {
  return blocks.map((block) => {
    const [low, high] = [onThreeAxes(block.low, 0), onThreeAxes(block.high, 1)];
    const cells = high.reduce((product, end, axis) => product * (end - low[axis]), 1);
    return { ...block, low, high, density: block.cost / cells };
  });
}

/** Marks the blocks of the node `culprit`, and the part of the grid that the slice shows. */
export function showBlocks(sim, blocks, { level, culprit, part, onPick }) {
  const [, rows, columns] = onThreeAxes(sim.shape, 1);
  const [canvas, context] = [$("map"), fit($("map"), rows, columns)];
  const [across, up] = [canvas.width / columns, canvas.height / rows];
  const box = ({ low: [, y0, x0], high: [, y1, x1] }) => [
    x0 * across,
    (rows - y1) * up,
    (x1 - x0) * across,
    (y1 - y0) * up,
  ];
  const outline = (region, style, widthPx) => {
    Object.assign(context, { strokeStyle: style, lineWidth: widthPx * devicePixelRatio });
    context.strokeRect(...box(region));
  };
  const shown = blocks.filter(({ low, high }) => low[0] <= level && level < high[0]);
  const densities = shown
    .map((block) => block.density)
    .filter(Boolean)
    .sort((a, b) => a - b);
  // The scale spans at least a factor of four, so that noise does not look like imbalance.
  const [least, most] = [densities[0], Math.max(densities.at(-1), 4 * densities[0])];
  for (const block of shown) {
    const share = Math.log(block.density / least) / Math.log(most / least);
    context.fillStyle = `rgb(${colour(RAMPS.load, share)})`;
    context.fillRect(...box(block));
    outline(block, "#0c1118", shown.length > 1000 ? 0.3 : 1);
  }
  const held = shown.filter((block) => block.node === culprit);
  held.forEach((block) => outline(block, "#ffb224", 2));
  if (part.high[1] - part.low[1] < rows || part.high[2] - part.low[2] < columns) {
    outline(part, "#e8eef6", 1);
  }
  const perCell = (seconds) => `${Number((seconds * 1e9).toPrecision(2)).toLocaleString("en")} ns`;
  if (least) legend($("map-legend"), RAMPS.load, perCell(least), `${perCell(most)} a cell`);
  else $("map-legend").replaceChildren("The leader has no times for these blocks.");
  const marked = held.length ? ` · those of node ${culprit} are outlined` : "";
  $("map-note").textContent = count(blocks.length, "block") + marked;
  const cellAt = ({ offsetX, offsetY }) => [
    rows - (offsetY * devicePixelRatio) / up,
    (offsetX * devicePixelRatio) / across,
  ];
  canvas.onclick = (event) => onPick(cellAt(event));
  canvas.onmousemove = (event) => (canvas.title = describe(shown, cellAt(event)));
}

function describe(blocks, [y, x]) {
  const block = blocks.find(
    ({ low, high }) => low[1] <= y && y < high[1] && low[2] <= x && x < high[2],
  );
  return block ? `node ${block.node}: ${duration(block.cost)} an iteration` : "";
}
