// Shows where the slowest recent iteration's time went on each node, and the recent events.

import { $, duration, html, percent, render } from "./page.js";

const PARTS = ["computing", "link", "disk", "silent", "waiting"];
const MAX_EVENTS = 50;
// Two nodes note one event at slightly different times.
const SAME_EVENT_S = 3;

let events = [];

export function showSlowest({ slowest }, nodes) {
  $("slowest-note").textContent = slowest
    ? `iteration ${slowest.iteration} took ${duration(slowest.duration_s)}`
    : "none has been timed lately";
  render($("slowest-key"), ...PARTS.map((part) => html("span", { class: part }, part)));
  const row = (times) => {
    const seconds = (part) => times[`${part}_s`];
    const bar = (part) => {
      const style = { width: percent(seconds(part) / slowest.duration_s) };
      return html("i", { class: part, title: `${part}: ${duration(seconds(part))}`, style });
    };
    const [most] = PARTS.toSorted((a, b) => seconds(b) - seconds(a));
    const machine = nodes.find((node) => node.id === times.node)?.machine;
    return [
      html("span", {}, `node ${times.node} on ${machine}`),
      html("div", {}, ...PARTS.map(bar)),
      html("small", {}, `${most} ${duration(seconds(most))}`),
    ];
  };
  render($("slowest"), ...(slowest?.nodes ?? []).flatMap(row));
}

/** Each node knows only what it has seen since it started, and a relay asks several nodes. */
export function showEvents({ events: reported }) {
  const isSame = (a, b) => a.text === b.text && Math.abs(a.time_s - b.time_s) < SAME_EVENT_S;
  const added = reported.filter((event) => !events.some((known) => isSame(event, known)));
  events = [...added, ...events].sort((a, b) => b.time_s - a.time_s).slice(0, MAX_EVENTS);
  const item = ({ time_s: timeS, text }) => {
    const time = new Date(1000 * timeS).toISOString().slice(0, 19).replace("T", " ");
    return html("div", {}, html("small", {}, `${time} UTC`), " ", text);
  };
  render($("events"), ...(events.length ? events.map(item) : ["None."]));
}
