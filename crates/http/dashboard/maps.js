// Refreshes one simulation's slice and block map, rarely enough not to slow the simulation.

import { measure, showBlocks } from "./blocks.js";
import { fit, onThreeAxes } from "./canvas.js";
import { Refusal, json } from "./node.js";
import { $, html } from "./page.js";
import { partOf, readSlice, showSlice } from "./slice.js";

const BLOCKS_EVERY_MS = 2000;
// Each commit that is read stays on the disks for two minutes afterwards.
const SLICE_EVERY_MS = 15_000;

export class Maps {
  #blocks = [];
  #busy = new Set();
  #closed = false;
  #due = { blocks: 0, slice: 0 };
  #centre;
  #culprit;
  #shown;
  #slice;
  #subject;
  #sim;

  /** `sim` is a whole description, with its metadata. */
  constructor(sim) {
    this.#sim = sim;
    this.id = sim.id;
    this.metadata = sim.metadata;
    const [levels] = onThreeAxes(sim.shape, 1);
    $("field").replaceChildren(...sim.model.state.map(({ name }) => html("option", {}, name)));
    Object.assign($("level"), { max: levels - 1, value: levels >> 1 });
    $("levels").hidden = $("columns").hidden = levels === 1;
    $("composite").checked = false;
    $("field").onchange = $("composite").onchange = $("level").oninput = () => this.#changed();
    this.resize();
    const [, up, across] = onThreeAxes(sim.metadata.dimensions).map((dimension) => {
      const values = sim.metadata.coordinates[dimension]?.values ?? [];
      return values[0] > values.at(-1) ? -1 : 1;
    });
    ["slice", "map"].forEach((id) => ($(id).style.scale = `${across} ${up}`));
  }

  close() {
    this.#closed = true;
    $("field").onchange = $("composite").onchange = $("level").oninput = null;
  }

  update(sim, culprit) {
    [this.#sim, this.#culprit] = [sim, culprit];
    this.#drawBlocks();
    this.#dropOtherSlice();
    if (sim.committed === null) return;
    this.#refresh("blocks", BLOCKS_EVERY_MS, () => this.#fetchBlocks());
    if (this.#shown === this.#wanted()) return;
    if (sim.status !== "running") this.#due.slice = 0;
    this.#refresh("slice", SLICE_EVERY_MS, () => this.#fetchSlice());
  }

  resize() {
    if (this.#slice) return this.#drawSlice();
    fit($("slice"), ...onThreeAxes(this.#sim.shape, 1).slice(1));
  }

  /** No picture stays under the name of another field or level. */
  #dropOtherSlice() {
    const subject = `${$("field").value} ${$("level").value} ${$("composite").checked}`;
    if (subject === this.#subject) return;
    [this.#subject, this.#slice, this.#shown] = [subject, undefined, undefined];
    $("slice").getContext("2d").reset();
    $("slice-legend").replaceChildren();
    $("slice-note").replaceChildren();
  }

  #changed() {
    this.#due.slice = 0;
    this.update(this.#sim, this.#culprit);
  }

  /** Until the user picks a place, the slice follows the costliest block. */
  #part() {
    const costlier = (a, b) => (b.density > a.density ? b : a);
    const { low, high } = this.#blocks.reduce(costlier, {
      low: [0, 0, 0],
      high: [0, 0, 0],
      density: -1,
    });
    const centre = this.#centre ?? [1, 2].map((axis) => (low[axis] + high[axis]) / 2);
    return partOf(this.#sim, $("level").valueAsNumber, centre);
  }

  #wanted() {
    const chosen = [$("field").value, $("composite").checked];
    return JSON.stringify([this.#sim.committed, ...chosen, this.#part()]);
  }

  /** One request of a kind at a time. If it fails, what is shown stays until the next. */
  async #refresh(kind, everyMs, fetch) {
    if (this.#busy.has(kind) || performance.now() < this.#due[kind]) return;
    this.#busy.add(kind);
    this.#due[kind] = performance.now() + everyMs;
    try {
      await fetch();
    } catch (error) {
      const why = error instanceof Refusal ? error.message : "The node does not answer.";
      if (!this.#closed) $(kind === "slice" ? "slice-note" : "map-note").textContent = why;
    } finally {
      this.#busy.delete(kind);
    }
  }

  async #fetchBlocks() {
    const { blocks } = await json(`simulations/~${this.id}/blocks`);
    // A new leader has no costs until its first commit.
    const place = ({ low, high }) => `${onThreeAxes(low, 0)} ${onThreeAxes(high, 1)}`;
    const known = new Map(this.#blocks.map((block) => [place(block), block.cost]));
    blocks.forEach((block) => (block.cost ||= known.get(place(block)) ?? 0));
    this.#blocks = measure(blocks);
    if (!this.#closed) this.#drawBlocks();
  }

  async #fetchSlice() {
    const [wanted, subject] = [this.#wanted(), this.#subject];
    const slice = await readSlice(this.#sim, $("field").value, this.#part(), $("composite").checked);
    if (this.#closed || subject !== this.#subject) return;
    [this.#slice, this.#shown] = [slice, wanted];
    this.#drawSlice();
  }

  #drawSlice() {
    showSlice(this.#slice, this.metadata.fields[this.#slice.field]?.units);
  }

  #drawBlocks() {
    const level = $("level").valueAsNumber;
    $("level").nextElementSibling.textContent = level;
    const onPick = (centre) => {
      this.#centre = centre;
      this.#changed();
    };
    showBlocks(this.#sim, this.#blocks, {
      level,
      culprit: this.#culprit,
      part: this.#part(),
      onPick,
    });
  }
}
