"use strict";
// Building the page. All text enters it as text nodes; the page's policy forbids anything else.

const byId = (id) => document.getElementById(id);
const present = (children) => children.flat(Infinity).filter((child) => child || child === 0);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...present(children));
  return node;
}

const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const badge = (tone, text) => html("span", { class: `badge ${tone}` }, text);
const quiet = (...children) => html("p", { class: "quiet" }, children);
const withCode = (text) => text.split("`").map((part, index) => (index % 2 ? html("code", {}, part) : part));
const facts = (pairs) =>
  html("dl", {}, pairs.filter(Boolean).map(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]));
const section = (name, ...children) => html("section", { "data-key": name }, html("h3", {}, name), children);
const preformatted = (text) => html("pre", { tabindex: 0 }, text);

// `columns` gives each heading its cells' class, and each row is a key followed by its cells.
function table(columns, rows) {
  const classes = Object.values(columns);
  const headings = Object.keys(columns).map((name, at) => html("th", { class: classes[at] }, name));
  const row = ([key, ...cells]) =>
    html("tr", { "data-key": key }, cells.map((cell, at) => html("td", { class: classes[at] }, cell)));
  const body = html("tbody", {}, rows.map(row));
  for (const link of body.querySelectorAll("a")) link.tabIndex = -1;
  return rows.length > 0 && html("table", {}, html("thead", {}, html("tr", {}, headings)), body);
}

// A table is one stop for the Tab key, however long it is. Within it, the arrow keys go from row to row.
function moveInTable(event) {
  const links = [...event.currentTarget.querySelectorAll("tbody tr")].map((row) => row.querySelector("a"));
  const at = links.indexOf(document.activeElement);
  const link = links[{ ArrowDown: at + 1, ArrowUp: at - 1, Home: 0, End: links.length - 1 }[event.key]];
  if (!link) return;
  event.preventDefault();
  link.focus();
}

// Gives an element these children by changing only what differs. What stays is the same node as before, so it keeps
// its focus, its scroll position, its selected text and its being open. A `data-key` follows a node that moves.
function show(id, ...children) {
  const [parent, focused] = [byId(id), document.activeElement];
  reconcile(parent, html("div", {}, children));
  if (focused === document.activeElement) return;
  (focused.isConnected ? focused : parent.closest("[tabindex], dialog"))?.focus({ preventScroll: true });
}

function byKey(parent) {
  const [nodes, seen] = [new Map(), new Map()];
  for (const node of parent.childNodes) {
    const kind = `${node.nodeName} ${node.dataset?.key}`;
    seen.set(kind, (seen.get(kind) ?? 0) + 1);
    nodes.set(`${seen.get(kind)} ${kind}`, node);
  }
  return nodes;
}

function reconcile(parent, model) {
  const [old, wanted] = [byKey(parent), byKey(model)];
  for (const [key, node] of old) if (!wanted.has(key)) node.remove();
  let next = parent.firstChild;
  for (const [key, fresh] of wanted) {
    const node = old.has(key) ? update(old.get(key), fresh) : fresh;
    if (node === next) next = node.nextSibling;
    else parent.insertBefore(node, next);
  }
}

function update(node, fresh) {
  if (node.isEqualNode(fresh)) return node;
  if (node.nodeType === Node.TEXT_NODE) return Object.assign(node, { data: fresh.data });
  for (const name of node.getAttributeNames()) if (name !== "open" && !fresh.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of fresh.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  reconcile(node, fresh);
  return node;
}
