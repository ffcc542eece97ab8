// Saves the page as one HTML file. It has no script and no token, and loads nothing.

import { html } from "./page.js";

// These are fetched at once, so that the page can still be saved after its node has stopped.
const text = async (path) => (await fetch(`dashboard/${path}`)).text();
const assets = Promise.all(["style.css", "logo.svg"].map(text)).catch(() => ["", ""]);

export async function save() {
  const [style, logo] = await assets;
  const page = document.documentElement.cloneNode(true);
  const time = new Date().toISOString().slice(0, 19);
  page.querySelectorAll("script, link, button, form, input").forEach((it) => it.remove());
  page.querySelector("h1 img").remove();
  page.querySelectorAll("a").forEach((link) => link.removeAttribute("href"));
  page.querySelector("#summary").append(` · saved at ${time} UTC`);
  for (const select of page.querySelectorAll("select")) {
    select.replaceWith(document.getElementById(select.id).value);
  }
  // This page's policy forbids inline styles and pictures, so they are added to the text alone.
  const rules = [...document.querySelectorAll("canvas")].map(
    (canvas) => `#${canvas.id} { background: url(${canvas.toDataURL()}) 0 0 / 100% 100%; }`,
  );
  rules.push(`h1::before { width: 24px; content: url(data:image/svg+xml;base64,${btoa(logo)}); }`);
  const head = `<style>${style}${rules.join("\n")}</style></head>`;
  const file = new Blob(["<!doctype html>", page.outerHTML.replace("</head>", () => head)]);
  const href = URL.createObjectURL(file);
  html("a", { href, download: `stratus-${time.replaceAll(":", "")}.html` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
