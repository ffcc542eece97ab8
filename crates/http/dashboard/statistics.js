// One of the sums that a model declares, over its recent iterations.

import { json } from "./node.js";
import { $, ends, html } from "./page.js";

const ITERATIONS = 200;

let shown = {};
let commits = [];

export async function showStatistics({ id, committed, model }) {
  $("statistics").hidden = model.statistics.length === 0 || !committed;
  if ($("statistics").hidden || (shown.id === id && shown.committed === committed)) return;
  if (shown.id !== id) {
    $("statistic").replaceChildren(...model.statistics.map(({ name }) => html("option", {}, name)));
    commits = [];
    draw();
  }
  shown = { id, committed };
  const from = Math.max(committed - ITERATIONS + 1, 1);
  const query = `from_iteration=${from}&commits=${ITERATIONS}&batches=0`;
  const page = await json(`simulations/~${id}/history?${query}`).catch(() => undefined);
  if (shown.id !== id) return;
  if (!page) return void (shown = { id });
  commits = page.commits;
  draw();
}

export function forgetStatistics() {
  [shown, commits] = [{}, []];
  draw();
}

function draw() {
  const points = commits
    .map(({ iteration, statistics }) => [iteration, statistics[$("statistic").value]])
    .filter(([, value]) => Number.isFinite(value));
  const values = points.map(([, value]) => value);
  const [low, high] = [Math.min(...values), Math.max(...values)];
  const [first, last] = [points[0]?.[0], points.at(-1)?.[0]];
  // A residual that falls by orders of magnitude would otherwise look flat.
  const isLogarithmic = low > 0 && high / low > 1000;
  const scale = isLogarithmic ? Math.log : (value) => value;
  const x = (iteration) => (100 * (iteration - first)) / (last - first || 1);
  const y = (value) => 100 - (100 * (scale(value) - scale(low))) / (scale(high) - scale(low) || 1);
  $("statistic-line").setAttribute("points", points.map(([k, it]) => `${x(k)},${y(it)}`).join(" "));
  const range = () => ends(low, high).join(" to ") + (isLogarithmic ? " (log)" : "");
  $("statistic-note").textContent = points.length ? range() : "";
  $("statistics").title = points.length ? `Iterations ${first} to ${last}` : "";
}

$("statistic").onchange = draw;
