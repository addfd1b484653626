// Polling and navigation. The URL fragment holds the view and its filter as query parameters.

import { renderAlerts } from "./alerts.js";
import { renderLink, renderRelay } from "./details.js";
import { createElement, createError, createLink, createNote, fetchJson, formatQuery, updateChildren } from "./elements.js";
import { renderFlow, renderFlows } from "./flows.js";
import { formatLinkName, renderAlarms, renderFailures, renderLinks, renderPlanners, renderRelays } from "./lists.js";
import { NetworkMap } from "./map.js";
import { renderSummary } from "./summary.js";

const REFRESH_INTERVAL_MS = 2000;
const FLOW_REFRESH_INTERVAL_MS = 5000;
/** The panel's content is outdated once its refresh has been pending for this long. */
const PANEL_EXPIRY_MS = 2000;
const INPUT_DEBOUNCE_MS = 300;
/** A view that `isStored` shows what the console remembers, and so needs no relay. */
const VIEWS = new Map([
  ["flows", { renderList: renderFlows, renderDetail: renderFlow, detailKey: "name" }],
  ["alarms", { renderList: renderAlarms, isStored: true }],
  ["failures", { renderList: renderFailures, isStored: true }],
  ["relays", { renderList: renderRelays, renderDetail: renderRelay, detailKey: "id" }],
  ["links", { renderList: renderLinks, renderDetail: renderLink, detailKey: "id" }],
  ["planners", { renderList: renderPlanners }],
]);

const getElement = (id) => document.getElementById(id);
const [panel, filterForm, banner] = ["panel", "filter", "banner"].map(getElement);
const map = new NetworkMap(getElement("map"));
/** `{topology, overview}` of one network version, or null before the first answer. */
let model = null;
let panelGeneration = 0;
let panelTimer;
let expiryTimer = null;
let isPanelPending = false;
let isPanelOutdated = false;
let inputTimer;

async function fetchModel() {
  const overview = await fetchJson("overview");
  if (model?.overview.is_connected && model.topology.version === overview.network_version) return { ...model, overview };
  const topology = await fetchJson("topology");
  const isConsistent = topology.version === overview.network_version && topology.relays.length === overview.relay_states.length;
  if (!isConsistent) return fetchModel();
  if (JSON.stringify(topology) !== JSON.stringify(model?.topology)) map.setTopology(topology);
  return { topology, overview };
}

/** Returns `overview` with every state unknown. */
function invalidateOverview(overview) {
  const invalidateState = (state) => (state === "removed" ? state : "unknown");
  return {
    ...overview,
    is_connected: false,
    is_outdated: true,
    relay_states: overview.relay_states.map(invalidateState),
    link_states: overview.link_states.map(invalidateState),
    reservations: [],
    planners: overview.planners.map((planner) => ({ ...planner, state: invalidateState(planner.state), status: null, release: null })),
    flow_counts: null,
    failed_flows: [],
    unavailable_circuits: [],
    host_fault_counts: [],
  };
}

/** Returns a value that changes with everything that the flow list depends on, except the routes. */
function describeConnectivity() {
  const overview = model?.overview;
  const hasLeader = overview?.planners.some((planner) => planner.state === "leader");
  const failedFlows = overview?.failed_flows.map((flow) => [flow.source, flow.name]).sort();
  const circuits = overview?.unavailable_circuits.map((circuit) => [circuit.source, circuit.name, circuit.state]);
  return JSON.stringify([overview?.network_version, overview?.link_states, hasLeader, failedFlows, circuits]);
}

function describeError({ status, message }) {
  if (status === 401) return "the console has refused the user name or password; reload the page to log in again";
  return status ? `the console has refused the request: ${message}` : "the console does not answer";
}

async function refreshOverview() {
  const [wasConnected, previousConnectivity] = [model?.overview.is_connected, describeConnectivity()];
  let problem = "";
  try {
    model = await fetchModel();
    if (!model.overview.is_connected) problem = model.overview.connection_error ?? "the local relay does not answer";
  } catch (error) {
    model &&= { ...model, overview: invalidateOverview(model.overview) };
    problem = describeError(error);
  }
  setTimeout(refreshOverview, REFRESH_INTERVAL_MS);
  const alerts = renderAlerts(model, problem);
  banner.hidden = !alerts.length;
  updateChildren(banner, alerts);
  if (!model) return;
  const { topology, overview } = model;
  updateChildren(getElement("summary"), renderSummary(model));
  map.setOverview(overview);
  if (!problem) {
    const [relay, time] = [topology.relays[overview.local_relay].name, new Date().toLocaleTimeString("en-GB")];
    getElement("source").textContent = `Network version ${topology.version} · seen from ${relay} · updated ${time}`;
  }
  const hasChanged = describeConnectivity() !== previousConnectivity;
  // A pending query finishes first, so that a flapping link cannot starve the panel.
  if (overview.is_connected !== wasConnected || (hasChanged && !isPanelPending)) refreshPanel();
  else isPanelOutdated ||= hasChanged;
}

function readParameters() {
  const parameters = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  return VIEWS.has(parameters.view) ? parameters : { view: "flows", class: "trip" };
}

const isDetailView = (parameters) => Boolean(parameters[VIEWS.get(parameters.view).detailKey]);

/** Names every condition that limits the list, including those that no form field shows. */
function showActiveFilter(parameters) {
  const { view, text, relay, link, site } = parameters;
  const topology = model?.topology;
  const conditions = [
    text?.trim() && `name contains "${text.trim()}"`,
    parameters.class && `class ${parameters.class}`,
    parameters.is_impaired && "degraded or down",
    parameters.source && `from ${parameters.source}`,
    relay && `through ${topology?.relays[relay]?.name ?? `#${relay}`}`,
    link && `on ${topology?.links[link] ? formatLinkName(topology, link) : `#${link}`}`,
    site && `at ${topology?.sites[site]?.name ?? `#${site}`}`,
  ].filter(Boolean);
  const element = getElement("active-filter");
  element.hidden = isDetailView(parameters) || !conditions.length;
  const badges = conditions.map((condition) => createElement("span", { class: "badge" }, condition));
  updateChildren(element, ["Filter: ", badges, createLink({ view }, "Clear")]);
}

async function renderPanel(parameters) {
  const { renderList, renderDetail, isStored } = VIEWS.get(parameters.view);
  const hasData = model && !model.overview.is_outdated && (model.overview.is_connected || isStored);
  if (!hasData) return { content: createNote("No current data.") };
  try {
    return await (isDetailView(parameters) ? renderDetail : renderList)(model, parameters);
  } catch (error) {
    return { content: createError(`No current data: ${error.message}`) };
  }
}

async function refreshPanel() {
  clearTimeout(panelTimer);
  const [generation, parameters] = [++panelGeneration, readParameters()];
  showActiveFilter(parameters);
  [isPanelPending, isPanelOutdated] = [true, false];
  expiryTimer ??= setTimeout(expirePanel, PANEL_EXPIRY_MS);
  // A hidden tab sends no query, and refreshes when it becomes visible.
  const { content, selection } = document.hidden ? { content: createNote("Loading…") } : await renderPanel(parameters);
  if (generation !== panelGeneration) return;
  clearTimeout(expiryTimer);
  [expiryTimer, isPanelPending] = [null, false];
  const intervalMs = parameters.view === "flows" ? FLOW_REFRESH_INTERVAL_MS : REFRESH_INTERVAL_MS;
  panelTimer = setTimeout(refreshPanel, isPanelOutdated ? 0 : intervalMs);
  updateChildren(panel, content);
  map.setSelection(selection);
}

function expirePanel() {
  updateChildren(panel, createNote("Waiting for current data…"));
  map.setSelection(undefined);
}

function showView() {
  const parameters = readParameters();
  for (const tab of document.querySelectorAll("nav a")) tab.setAttribute("aria-current", tab.dataset.view === parameters.view);
  filterForm.hidden = isDetailView(parameters);
  for (const field of filterForm.elements) {
    field.value = parameters[field.name] ?? "";
    field.hidden = field.name !== "text" && parameters.view !== "flows";
  }
  clearTimeout(inputTimer);
  updateChildren(panel, createNote("Loading…"));
  refreshPanel();
}

function applyFilter() {
  const { view, relay, link, site } = readParameters();
  const fields = Object.fromEntries(new FormData(filterForm));
  history.replaceState(null, "", `#${formatQuery({ view, relay, link, site, ...fields })}`);
  showView();
}

filterForm.addEventListener("submit", (event) => event.preventDefault());
filterForm.addEventListener("input", () => {
  clearTimeout(inputTimer);
  inputTimer = setTimeout(applyFilter, INPUT_DEBOUNCE_MS);
});
getElement("zoom-in").addEventListener("click", () => map.applyZoom(1.6));
getElement("zoom-out").addEventListener("click", () => map.applyZoom(1 / 1.6));
getElement("zoom-reset").addEventListener("click", () => map.resetZoom());
window.addEventListener("hashchange", showView);
document.addEventListener("visibilitychange", refreshPanel);
showView();
refreshOverview();
