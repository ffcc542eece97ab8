// Shows every node as a tile, and a table of the nodes that most need attention.

import { $, bytes, count, duration, html, render } from "./page.js";

const MAX_ROWS = 8;
const TILES_HEIGHT_PX = 210;
const MAX_TILE_PX = 52;
const MIN_LABELLED_PX = 26;
const SEVERITY = { down: 4, unknown: 3, late: 2, draining: 1, joining: 1, up: 0 };

export function showNodes({ nodes, leader, racks, node: answering }, culprit) {
  const machines = new Set(nodes.map((node) => node.machine)).size;
  const leads = leader === null ? "no leader" : `node ${leader} leads`;
  const size = `${count(nodes.length, "node")} on ${count(machines, "machine")}`;
  const parts = [size, leads, ...describeRooms(racks), `seen from node ${answering}`];
  render($("summary"), parts.join(" · "));
  const key = Object.keys(SEVERITY)
    .toReversed()
    .flatMap((status) => {
      const many = nodes.filter((node) => node.status === status).length;
      const text = `${many} ${status}${status === "up" ? " (brighter is busier)" : ""}`;
      return many ? [html("span", { class: status }, text)] : [];
    });
  render($("node-key"), ...key);
  showTiles(nodes, culprit);
  showTable(nodes, culprit);
}

// Says what the loss of each of two rooms would need. Other clusters have no rooms.
function describeRooms({ rooms, reason }) {
  if (rooms.length === 0) return [];
  if (reason === null) return ["either room can be lost"];
  const needy = rooms.filter((room) => room.command);
  const needs = needy.map(({ rack, command }) => `losing room ${rack} needs “${command}”`);
  return needy.length ? needs : [`a room cannot be lost: ${reason}`];
}

function showTiles(nodes, culprit) {
  const pitch = Math.sqrt(($("tiles").clientWidth * TILES_HEIGHT_PX) / nodes.length);
  const side = Math.min(Math.max(Math.floor((pitch * 7) / 8), 6), MAX_TILE_PX);
  $("tiles").style.setProperty("--side", `${side}px`);
  // Tiles are kept and changed, so that a tooltip outlasts a refresh.
  while ($("tiles").children.length > nodes.length) $("tiles").lastChild.remove();
  nodes.forEach((node, index) => {
    const tile = $("tiles").children[index] ?? $("tiles").appendChild(html("div"));
    tile.className = `tile ${node.status} ${node.id === culprit ? "culprit" : ""}`;
    tile.title = `node ${node.id} on ${node.machine}: ${node.status}, ${doing(node)}\n${node.url}`;
    tile.textContent = side >= MIN_LABELLED_PX ? node.id : "";
    tile.style.setProperty("--load", node.load ?? 0);
  });
}

function showTable(nodes, culprit) {
  const concern = (node) =>
    8 * (node.id === culprit) + 2 * SEVERITY[node.status] + (node.load ?? 0);
  const shown = nodes.toSorted((a, b) => concern(b) - concern(a)).slice(0, MAX_ROWS);
  const row = (tag, cells) => html("tr", {}, ...cells.map((cell) => html(tag, {}, cell)));
  const cells = (node) => [
    html("span", {}, node.id, " ", html("small", {}, role(node))),
    node.machine,
    html("span", { class: `pill ${node.status}` }, node.status),
    doing(node),
    node.status === "up" && "load" in node ? `${Math.round(100 * node.load)}%` : "",
    "stored_bytes" in node.counters ? bytes(node.counters.stored_bytes) : "",
  ];
  render(
    $("node-table"),
    row("th", ["Node", "Machine", "Status", "Doing", "Load", "Stored"]),
    ...shown.map((node) => row("td", cells(node))),
  );
}

function role({ leader, witness, voter }) {
  return leader ? "leader" : witness ? "witness" : voter ? "voter" : "";
}

function doing({ status, cause, activity, witness, voter, silent_s: silentS, waits_for: awaited }) {
  if (status !== "up" && silentS > 2) return `silent for ${duration(silentS)}`;
  if (witness && !cause) return voter ? "only voting" : "not voting";
  if (activity !== "waiting" || cause) return cause ?? activity ?? "no report";
  if (awaited.length === 0) return "waiting";
  return `waiting for ${awaited.length === 1 ? `node ${awaited[0]}` : `${awaited.length} nodes`}`;
}
