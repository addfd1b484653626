// DOM construction and formatting. Strings become text nodes and are never parsed as markup.

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child != null && child !== false));
  return element;
}

/** Replaces the children of `parent` if they differ, and returns whether they did. */
export function updateChildren(parent, children) {
  const next = fillElement(parent.cloneNode(false), {}, [children]);
  const hasChanged = !next.isEqualNode(parent);
  if (hasChanged) parent.replaceChildren(...next.childNodes);
  return hasChanged;
}

export function formatQuery(parameters) {
  return new URLSearchParams(Object.entries(parameters).filter(([, value]) => value != null && value !== ""));
}

export const createLink = (parameters, text) => createElement("a", { href: `#${formatQuery(parameters)}` }, text);
export const createRelayLink = (topology, id) => createLink({ view: "relays", id }, topology.relays[id]?.name ?? `#${id}`);
export const createFlowLink = ({ source, name }) => createLink({ view: "flows", source, name }, name);
export const createBadge = (state) => createElement("span", { class: `badge ${state}` }, formatState(state));
export const createNote = (...children) => createElement("p", { class: "note" }, children);
export const createError = (text) => createElement("p", { class: "error" }, text);
export const createCaption = (...children) => createElement("small", {}, children);
export const createValue = (text) => createElement("span", { class: "nowrap" }, text);
export const createTitle = (text, state) => createElement("h2", {}, text, createBadge(state));

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, cells.map((cell) => createElement(tag, {}, cell)));
  const body = createElement("tbody", {}, rows.map((cells) => createRow("td", cells)));
  return createElement("table", {}, createElement("thead", {}, createRow("th", headings)), body);
}

export function createProperties(properties) {
  const createEntry = ([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)];
  return createElement("dl", {}, Object.entries(properties).map(createEntry));
}

export function classifyLoad(ratio) {
  if (ratio == null) return "unknown";
  if (ratio > 0.8) return "load-high";
  return ratio >= 0.5 ? "load-medium" : "load-low";
}

export function createBar(ratio) {
  const fill = createElement("div", { class: classifyLoad(ratio) });
  fill.style.width = formatPercent(Math.min(ratio, 1));
  return createElement("div", { class: "bar" }, fill);
}

/** The rule of `normalize_text`, which the planner applies to flows. */
export const normalizeText = (text) =>
  text.toLowerCase().replace(/[\s\u00ad\u200b]/g, "").replace(/[\u2010-\u2015\u2212\ufe58\ufe63\uff0d]/g, "-");
export const formatState = (state) => state.replaceAll("_", " ");
export const formatCount = (count) => count.toLocaleString("en-US");
export const formatPercent = (ratio) => `${Math.round(ratio * 100)}%`;
export const formatMilliseconds = (durationNs) => `${(durationNs / 1e6).toFixed(1)}\u00a0ms`;

export function formatRate(bitsPerSecond) {
  const [divisor, prefix] = [[1e9, "G"], [1e6, "M"]].find(([limit]) => bitsPerSecond >= limit) ?? [1e3, "k"];
  return `${(bitsPerSecond / divisor).toFixed(1)}\u00a0${prefix}bit/s`;
}

export function formatDuration(seconds) {
  const [divisor, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([limit]) => seconds >= 2 * limit) ?? [1, "s"];
  return `${Math.round(seconds / divisor)}\u00a0${unit}`;
}

/** The error has a `status` if the console has answered. */
export async function fetchJson(path, timeoutMs = 5000) {
  const response = await fetch(`api/${path}`, { signal: AbortSignal.timeout(timeoutMs) });
  if (!response.ok) throw Object.assign(new Error(await response.text()), { status: response.status });
  return response.json();
}
