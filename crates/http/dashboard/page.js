// Building the page. Text only ever goes in as text, since names and messages come from users.

export const $ = (id) => document.getElementById(id);

export const html = (tag, ...rest) => fill(document.createElement(tag), ...rest);

export const svg = (tag, ...rest) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), ...rest);

function fill(element, { style = {}, ...attributes } = {}, ...children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  for (const [name, value] of Object.entries(style)) element.style.setProperty(name, value);
  element.append(...children);
  return element;
}

/** Gives `parent` these children, and keeps what is the same, so that no click or selection is lost. */
export function render(parent, ...children) {
  const wanted = html("div", {}, ...children);
  const [olds, news] = [[...parent.childNodes], [...wanted.childNodes]];
  olds.slice(news.length).forEach((old) => old.remove());
  news.forEach((node, index) => {
    const old = olds[index];
    if (!old) parent.append(node);
    else if (old.nodeName !== node.nodeName) old.replaceWith(node);
    else if (!old.isEqualNode(node)) change(old, node);
  });
}

function change(old, node) {
  if (node instanceof Text) return void (old.data = node.data);
  for (const name of old.getAttributeNames()) node.hasAttribute(name) || old.removeAttribute(name);
  for (const { name, value } of node.attributes) {
    // This page's policy forbids setting the attribute.
    if (name === "style") old.style.cssText = value;
    else old.setAttribute(name, value);
  }
  render(old, ...node.childNodes);
}

/** Two ends of a range as text, with three digits, or as many as show two digits of the range. */
export function ends(low, high) {
  const extra = Math.ceil(Math.log10(Math.max(-low, high) / (high - low)));
  const digits = high > low ? Math.min(Math.max(extra + 2, 3), 17) : 7;
  return [low, high].map((value) => `${Number(value.toPrecision(digits))}`);
}

export const percent = (share) => `${100 * Math.min(Math.max(share, 0), 1)}%`;

export const count = (n, noun) => `${n.toLocaleString("en")} ${noun}${n === 1 ? "" : "s"}`;

export function duration(seconds) {
  if (seconds < 0.9995) return `${Math.round(seconds * 1000)} ms`;
  if (seconds < 59.5) return `${Number(seconds.toFixed(seconds < 10 ? 1 : 0))} s`;
  const [minutes, rest] = [Math.floor(Math.round(seconds) / 60), Math.round(seconds) % 60];
  return rest ? `${minutes} min ${rest} s` : `${minutes} min`;
}

export function bytes(amount) {
  const power = Math.min(Math.floor(Math.log10(Math.max(amount, 1)) / 3), 4);
  const unit = ["B", "kB", "MB", "GB", "TB"][power];
  return `${Number((amount / 1000 ** power).toPrecision(3))} ${unit}`;
}

export function median(values) {
  return values.toSorted((a, b) => a - b)[values.length >> 1];
}
