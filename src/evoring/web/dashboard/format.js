"use strict";
// Elements and numbers. All text enters the page as text nodes; the page's policy forbids anything else.

const byId = (id) => document.getElementById(id);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const wholeNumbers = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });
const count = (value) => wholeNumbers.format(value);

function significant(value, digits) {
  const rounded = Number(value.toPrecision(digits));
  const size = Math.abs(rounded);
  return size !== 0 && (size < 1e-4 || size >= 1e7) ? rounded.toExponential() : String(rounded);
}

const TIME_UNITS = [["d", 86400], ["h", 3600], ["min", 60], ["s", 1]];

function duration(seconds) {
  let rest = Math.max(0, Math.round(seconds));
  const largest = TIME_UNITS.findIndex(([, size]) => rest >= size);
  if (largest < 0) return "0 s";
  const parts = [];
  for (const [unit, size] of TIME_UNITS.slice(largest, largest + 2)) {
    if (rest >= size) parts.push(`${Math.floor(rest / size)} ${unit}`);
    rest %= size;
  }
  return parts.join(" ");
}

// One line for a structure. Long lists and strings are abridged, or they would push all the rest out of sight.
function brief(value, outermost = true) {
  if (typeof value === "number") return Number.isInteger(value) ? String(value) : significant(value, 4);
  if (typeof value === "string") return !outermost && value.length > 16 ? `${value.slice(0, 8)}…` : value;
  if (value === null || typeof value !== "object") return String(value);
  if (Array.isArray(value)) {
    return !outermost && value.length > 6 ? `[${value.length} items]` : `[${value.map((item) => brief(item, false)).join(", ")}]`;
  }
  const fields = Object.entries(value).map(([name, field]) => `${name}: ${brief(field, false)}`).join(", ");
  return outermost ? fields : `{${fields}}`;
}
