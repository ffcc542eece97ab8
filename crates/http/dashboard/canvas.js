// What the two maps share: their size, their colours and their legends. North is up.

import { html } from "./page.js";

// The maps take the height that the rest of the page leaves, so that it all fits on one screen.
const REST_OF_PAGE_PX = 790;
const MIN_HEIGHT_PX = 60;

// Colour ramps. Lightness rises steadily from the neutral value, so they also work in grey.
export const RAMPS = {
  amount: ["#0d1420", "#3b1c64", "#8c2981", "#de4968", "#fe9f6d", "#fcfdbf"],
  signed: ["#c9ecff", "#4aa8f0", "#1f4a7a", "#10161f", "#7a3524", "#f0784a", "#ffe2c4"],
  load: ["#16202e", "#1b3f68", "#2673b8", "#5cbcf5", "#dcf4ff"],
};

/** The [red, green, blue] at `share` of the way along `ramp`. */
export function colour(ramp, share) {
  const place = Math.min(Math.max(share || 0, 0), 1) * (ramp.length - 1);
  const below = Math.min(Math.floor(place), ramp.length - 2);
  return [1, 3, 5].map((digit) => {
    const [a, b] = [ramp[below], ramp[below + 1]].map((c) => parseInt(c.substr(digit, 2), 16));
    return Math.round(a + (place - below) * (b - a));
  });
}

/** Clears `canvas`, gives it the shape of `rows` by `columns` cells, and returns its context. */
export function fit(canvas, rows, columns) {
  const roomPx = Math.max(innerHeight - REST_OF_PAGE_PX, 240);
  const scale = Math.min(canvas.parentElement.clientWidth / columns, roomPx / rows);
  const [width, height] = [columns, rows].map((n) => Math.max(n * scale, MIN_HEIGHT_PX));
  Object.assign(canvas.style, { width: `${width}px`, height: `${height}px` });
  [canvas.width, canvas.height] = [width, height].map((px) => Math.round(px * devicePixelRatio));
  return canvas.getContext("2d");
}

export function legend(element, ramp, low, high) {
  const style = { background: `linear-gradient(to right, ${ramp})` };
  element.replaceChildren(low, html("i", { style }), high);
}

/** A grid of fewer dimensions has leading axes of one cell. */
export const onThreeAxes = (seen, unseen) => [unseen, unseen, ...seen].slice(-3);
