// Signs in, asks for the cluster's status once a second, and shows it.

import { Cycles, cycleOf, showCycle } from "./cycle.js";
import { showEvents, showSlowest } from "./delays.js";
import { Maps } from "./maps.js";
import { Refusal, isRelayed, json, token } from "./node.js";
import { showNodes } from "./nodes.js";
import { $, html, percent, render } from "./page.js";
import { save } from "./snapshot.js";
import { forgetStatistics, showStatistics } from "./statistics.js";

const STATUS_EVERY_MS = 1000;
const STATUS_TIMEOUT_MS = 6000;

let maps;
let cycles;
let shownIdentity;
let latest;
let isWatching = isRelayed || Boolean(token.get());

/** Removes all that a token has shown. A link has no other token to try. */
function signIn(refusal = "") {
  isWatching = false;
  token.forget();
  latest = undefined;
  forgetSimulation();
  $("simulations").replaceChildren();
  $("board").hidden = $("leave").hidden = $("save").hidden = true;
  $("summary").textContent = $("trouble").textContent = "";
  $(isRelayed ? "trouble" : "refusal").textContent = refusal;
  $("login").hidden = isRelayed;
  $("token").focus();
}

async function watch() {
  while (isWatching) {
    if (!document.hidden) await refresh().catch(complain);
    await new Promise((resolve) => setTimeout(resolve, STATUS_EVERY_MS));
  }
}

async function refresh() {
  latest = await json("status", { timeoutMs: STATUS_TIMEOUT_MS });
  if ($("board").hidden) $("leave").textContent = `Sign out ${(await json("whoami")).name}`;
  $("board").hidden = $("save").hidden = false;
  $("leave").hidden = isRelayed;
  $("board").classList.remove("stale");
  const leaderless = "This node reaches no leader. Nothing commits until most voters are up.";
  $("trouble").textContent = latest.leader === null ? leaderless : "";
  show();
}

function complain(error) {
  if (error.kind === "unauthenticated") return signIn(error.message);
  $("board").classList.add("stale");
  const unknown = "Its state is unknown, since the cluster gives no status.";
  Object.assign($("verdict"), { className: "failed", textContent: unknown });
  if (error instanceof Refusal) return void ($("trouble").textContent = error.message);
  if (isRelayed) {
    // Once the relay has ended, anybody can listen at its port.
    isWatching = error.name === "TimeoutError" || !navigator.onLine;
    $("trouble").textContent = isWatching
      ? "The cluster does not answer."
      : "This link has ended. Run `stratus dashboard` for a new one.";
    return;
  }
  console.warn(error);
  const isOther = (node) => node.status === "up" && node.id !== latest.node;
  const other = latest?.nodes.find((node) => isOther(node) && !node.witness);
  const advice = other ? [" Try ", html("a", { href: other.url }, `node ${other.id}`), "."] : [];
  $("trouble").replaceChildren("This node does not answer.", ...advice);
}

function show() {
  // By default, show the highest priority, then one that runs or has failed, then the one on show.
  const matters = ({ status }) => status === "running" || status === "failed";
  const rank = (sim) => 4 * sim.priority + 2 * matters(sim) + (sim.identity === shownIdentity);
  const listed = latest.simulations.toSorted((a, b) => b.priority - a.priority || a.id - b.id);
  const sim = location.hash
    ? listed.find(({ id }) => location.hash === `#${id}`)
    : listed.toSorted((a, b) => rank(b) - rank(a))[0];
  render($("simulations"), ...listed.map((each) => link(each, each === sim)));
  $("empty").hidden = Boolean(sim);
  $("empty").textContent = location.hash
    ? "The simulation of this link is gone, or this token may not read it."
    : "There is no simulation that this token may read.";
  document.querySelectorAll(".of-simulation").forEach((card) => (card.hidden = !sim));
  showEvents(latest);
  if (sim?.identity !== shownIdentity) forgetSimulation();
  shownIdentity = sim?.identity;
  if (!sim) return showNodes(latest);
  if (!maps) select(sim);
  const cycle = cycles.current(sim, maps.metadata?.deadline_s ?? undefined);
  const culprit = cycle.holdup?.node ?? undefined;
  document.title = `${sim.name}: ${sim.committed ?? 0} of ${sim.until} · Stratus`;
  showCycle(sim, cycle, latest);
  showNodes(latest, culprit);
  showSlowest(sim, latest.nodes);
  showStatistics(sim);
  maps.update?.(sim, culprit);
}

/** Removes all that the page has of the simulation that it has been showing. */
function forgetSimulation() {
  maps?.close?.();
  [maps, cycles, document.title] = [undefined, new Cycles(), "Stratus"];
  forgetStatistics();
  const filled = "h2, p, dl, select, output, .pill, .legend, .list, #gauges, #times";
  for (const card of document.querySelectorAll(".of-simulation")) {
    card.querySelectorAll(filled).forEach((element) => element.replaceChildren());
    card.querySelectorAll("canvas").forEach((it) => it.replaceWith(html("canvas", { id: it.id })));
  }
}

/** A description needs a leader. The rest of the page does not wait for it. */
async function select({ id }) {
  const pending = (maps = { id });
  const description = await json(`simulations/~${id}`).catch(() => undefined);
  if (maps !== pending) return;
  maps = description && new Maps(description);
  if (maps) show();
}

function link(sim, current) {
  const { from, to, committed } = cycleOf(sim);
  const done = html("i", { style: { width: percent((committed - from) / (to - from) || 0) } });
  return html(
    "a",
    { href: `#${sim.id}`, title: sim.name, ...(current && { "aria-current": "page" }) },
    html("b", {}, sim.name),
    html("small", {}, `${sim.owner} · ${sim.status}`),
    html("div", { class: `track ${sim.status}` }, done),
  );
}

$("login").onsubmit = (event) => {
  event.preventDefault();
  token.set($("token").value.trim());
  location.reload();
};
$("leave").onclick = () => {
  token.forget();
  location.reload();
};
$("save").onclick = save;
window.onhashchange = () => latest && show();
window.onresize = () => {
  maps?.resize?.();
  if (latest) show();
};
if (isWatching) watch();
else signIn();
