// A simulation's cycle: how far it is, whether it will make its deadline, and if not, why.

import { json } from "./node.js";
import { $, count, duration, html, median, percent, render, svg } from "./page.js";

const RECENT_ITERATIONS = 10;
// An iteration is slow if it exceeds both this multiple of the usual time and SLOW_S seconds.
const SLOW_FACTOR = 3;
const SLOW_S = 1;
const TALLEST_FACTOR = 8;

/** Follows one simulation's cycles, with what a single status does not say. */
export class Cycles {
  #origin;
  #askedAt;
  #isAsking = false;
  #last;
  #counted = {};

  current(sim, deadlineS) {
    this.#findOrigin(sim);
    const [last, atS] = [this.#last, performance.now() / 1000];
    const { from } = cycleOf(sim, { origin: this.#origin });
    const counted = this.#count(sim, from);
    // No leader times an outage, so the page also uses its own clock.
    const goesOn = last?.from === from && last.until === sim.until;
    const isRunning = sim.status === "running";
    const watchedS = goesOn ? last.elapsedS + (isRunning && last.isRunning) * (atS - last.atS) : 0;
    const cycle = cycleOf(sim, { origin: this.#origin, deadlineS, watchedS, counted });
    this.#last = { from, until: sim.until, isRunning, atS, elapsedS: cycle.knownS };
    return cycle;
  }

  /** A status has only the newest times, so those of a long cycle are added up as they come. */
  #count({ iterations }, from) {
    if (this.#counted.from !== from) this.#counted = { from, upTo: from, sumS: 0 };
    const counted = this.#counted;
    for (const { iteration, duration_s: seconds } of iterations) {
      if (iteration !== counted.upTo + 1) continue;
      [counted.upTo, counted.sumS] = [iteration, counted.sumS + seconds];
    }
    return counted;
  }

  /** Cycles count from the start of the oldest batch that takes part in the newest commit. */
  async #findOrigin({ id, committed, batch_count: batches, status }) {
    const at = `${committed} ${batches} ${status}`;
    if (!batches || committed === null || this.#isAsking || this.#askedAt === at) return;
    this.#isAsking = true;
    const history = (query) => json(`simulations/~${id}/history?${query}`);
    try {
      const [commit] = (await history(`from_iteration=${committed}&commits=1&batches=0`)).commits;
      const sequence = Math.min(commit?.sequences[0] ?? 0, batches - 1);
      const [batch] = (await history(`from_sequence=${sequence}&commits=0&batches=1`)).batches;
      const hasBegun = batch?.first_iteration <= committed + (status === "running");
      if (hasBegun) this.#origin = batch.first_iteration - 1;
      this.#askedAt = at;
    } catch {
      // The history needs a leader. The next status asks again.
    } finally {
      this.#isAsking = false;
    }
  }
}

/** A cycle is one lifetime of a batch, and is timed while it has an iteration due. */
export function cycleOf(sim, { origin = sim.first, deadlineS, watchedS = 0, counted } = {}) {
  const committed = sim.committed ?? 0;
  // A model that only steps in time leaves its lifetime at 1, and its whole run is one cycle.
  const length = sim.model.lifetime > 1 || sim.batch_count ? sim.model.lifetime : Infinity;
  const inside = Math.max(committed < sim.until ? committed : committed - 1, origin);
  const start = length < Infinity ? inside - ((inside - origin) % length) : 0;
  const [from, to] = [Math.max(start, sim.first), Math.min(start + length, sim.until)];
  const seconds = (iterations) => iterations.map((each) => each.duration_s);
  const paceS = median(seconds(sim.iterations.slice(-RECENT_ITERATIONS)));
  const { upTo, sumS } = counted ?? { upTo: from, sumS: 0 };
  const timed = seconds(sim.iterations.filter((each) => each.iteration > upTo));
  const holdup = sim.status === "running" ? sim.waiting_for[0] : undefined;
  const waitedS = holdup?.waited_s ?? 0;
  // A new leader has no durations for earlier iterations, so estimate them.
  const untimed = Math.max(committed - upTo - timed.length, 0);
  const timedS = timed.reduce((a, b) => a + b, sumS + waitedS);
  const knownS = Math.max(timedS, watchedS);
  const elapsedS = Math.max(timedS + untimed * (paceS ?? 0), knownS);
  const expectedS = paceS && elapsedS + (to - committed) * paceS - Math.min(waitedS, paceS);
  const slowS = Math.max(SLOW_S, SLOW_FACTOR * (paceS ?? 0));
  return {
    ...{ from, to, committed, paceS, slowS, waitedS, knownS, elapsedS, expectedS, deadlineS },
    isFullyTimed: untimed === 0,
    holdup: waitedS > slowS ? holdup : undefined,
    overdue: Math.max(expectedS ?? 0, elapsedS) > deadlineS,
  };
}

export function showCycle(sim, cycle, status) {
  render($("name"), sim.name);
  Object.assign($("status"), { textContent: sim.status, className: `pill ${sim.status}` });
  const facts = [`${sim.shape.join(" × ")} cells`, sim.owner];
  if (sim.priority) facts.push(`priority ${sim.priority}`);
  if (sim.digest) facts.push(`digest ${sim.digest}`);
  render($("facts"), facts.join(" · "));
  const [tone, text] = verdict(sim, cycle, status);
  $("verdict").className = tone;
  render($("verdict"), text);
  // An outage may have begun before this page was opened.
  const isKnown = cycle.isFullyTimed && status.leader !== null;
  showFigures(sim, cycle, isKnown);
  showGauges(cycle, isKnown);
  showTimes(sim, cycle);
}

function verdict(sim, cycle, { nodes, leader }) {
  const { committed, holdup, overdue, expectedS, deadlineS, isFullyTimed } = cycle;
  if (sim.failure) {
    return ["failed", `Iteration ${sim.failure.iteration} failed: ${sim.failure.message}`];
  }
  if (sim.doubt) {
    return ["failed", `Commits from ${sim.doubt.first} on are in doubt: ${sim.doubt.reason}.`];
  }
  if (sim.status === "loading") return ["idle", "Its initial state is being loaded."];
  if (sim.status === "restoring") return ["idle", "It is being restored from the archive."];
  if (sim.status === "idle") {
    return ["idle", `Iteration ${committed} is committed, and no more are due.${absent(nodes)}`];
  }
  if (leader === null) {
    return ["failed", `Stalled after iteration ${committed}, since no leader is in reach.`];
  }
  if (holdup) {
    const machine = nodes.find((node) => node.id === holdup.node)?.machine;
    const who = holdup.node === null ? "" : ` for node ${holdup.node} on ${machine}`;
    const waited = `Iteration ${committed + 1} has waited ${duration(holdup.waited_s)}`;
    return ["late", `${waited}${who}: ${holdup.reason}.`];
  }
  const margin = duration(Math.abs(deadlineS - (expectedS ?? cycle.elapsedS)));
  if (overdue) return ["late", `At this pace it misses its deadline by ${margin}.${absent(nodes)}`];
  if (deadlineS && !isFullyTimed) {
    return ["idle", `Committing. It may be late: part of the cycle has no times.${absent(nodes)}`];
  }
  const outlook = deadlineS && expectedS ? `On time, with ${margin} to spare.` : "Committing.";
  return ["good", outlook + absent(nodes)];
}

function absent(nodes) {
  const faulty = nodes.find((node) => node.faulty);
  if (faulty) return ` Node ${faulty.id} on ${faulty.machine} computed wrongly, and gets no work.`;
  const away = nodes.filter((node) => node.status === "late" || node.status === "down");
  if (away.length === 0) return "";
  const [{ id, machine, status }] = away;
  if (away.length > 1) return ` ${away.length} nodes are late or down, and others do their work.`;
  return ` Node ${id} on ${machine} is ${status}, and others do its work.`;
}

function showFigures(sim, { committed, paceS, elapsedS, expectedS, overdue }, isKnown) {
  const figure = (name, value, tone = "") =>
    html("div", { class: tone }, html("dt", {}, name), html("dd", {}, value));
  const time = (seconds) => (seconds ? duration(seconds) : "–");
  render(
    $("figures"),
    figure("Committed", sim.committed === null ? "–" : `${committed} of ${sim.until}`),
    figure("An iteration", time(paceS)),
    figure(isKnown ? "This cycle so far" : "So far, at least", time(elapsedS)),
    figure(isKnown ? "Expected in all" : "In all, at least", time(expectedS), overdue ? "late" : ""),
  );
}

function showGauges({ from, to, committed, elapsedS, expectedS, deadlineS, overdue }, isKnown) {
  const bar = (share, kind = "") => html("i", { class: kind, style: { width: percent(share) } });
  const row = (name, tone, bars, end) => [
    html("small", {}, name),
    html("div", { class: `track ${tone}` }, ...bars),
    html("small", {}, end),
  ];
  const done = bar((committed - from) / Math.max(to - from, 1));
  const rows = row("Work", "running", [done], count(to - from, "iteration"));
  if (deadlineS) {
    const wholeS = Math.max(deadlineS, expectedS ?? 0, elapsedS);
    const mark = html("i", { class: "deadline", style: { left: percent(deadlineS / wholeS) } });
    const bars = [bar((expectedS ?? 0) / wholeS, "expected"), bar(elapsedS / wholeS), mark];
    const tone = overdue ? "late" : isKnown ? "good" : "unknown";
    rows.push(...row("Time", tone, bars, `deadline ${duration(deadlineS)}`));
  }
  render($("gauges"), ...rows);
}

function showTimes(sim, { from, to, committed, slowS, waitedS }) {
  const { width, height } = $("times").getBoundingClientRect();
  const [left, top, bottom] = [48, 8, height - 16];
  const last = Math.min(to, committed + 50);
  const first = Math.max(1, last - 99);
  const bars = sim.iterations.filter(({ iteration }) => first <= iteration && iteration <= last);
  if (waitedS) bars.push({ iteration: committed + 1, duration_s: waitedS, open: true });
  if (bars.length === 0) return render($("times"));
  // Clip very long bars, so that one stall does not make the others unreadable.
  const times = bars.map((bar) => bar.duration_s);
  const longestS = Math.min(Math.max(...times), TALLEST_FACTOR * median(times)) || 1;
  const step = Math.min((width - left) / (last - first + 1), 24);
  const x = (iteration) => left + (iteration - first) * step;
  const y = (seconds) => bottom - Math.min(seconds / longestS, 1.07) * (bottom - top);
  const rule = (seconds) => [
    svg("line", { x1: left, x2: width, y1: y(seconds), y2: y(seconds) }),
    svg("text", { x: left - 6, y: y(seconds) + 4, "text-anchor": "end" }, duration(seconds)),
  ];
  const tick = (k) => svg("text", { x: x(k) + 0.4 * step, y: height, "text-anchor": "middle" }, k);
  const bar = ({ iteration, duration_s: seconds, open }) => {
    const age = open ? "open" : iteration <= from ? "earlier" : "";
    const size = { width: 0.8 * step, height: bottom - y(seconds), rx: 1 };
    const tone = `${seconds > slowS ? "late" : "running"} ${age}`;
    const title = svg("title", {}, `iteration ${iteration}: ${duration(seconds)}`);
    return svg("rect", { class: tone, x: x(iteration), y: y(seconds), ...size }, title);
  };
  render(
    $("times"),
    ...[longestS / 2, longestS].flatMap(rule),
    ...bars.map(bar),
    ...[...new Set([first, (first + last) >> 1, last])].map(tick),
  );
}
