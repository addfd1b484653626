// The flow search and the detail view of one flow.

import { findFlow, renderCircuitCause, renderHistory, selectState } from "./circuits.js";
import {
  createBadge, createBar, createCaption, createElement, createError, createFlowLink, createLink, createNote, createProperties,
  createRelayLink, createTable, createTitle, createValue, fetchJson, formatCount, formatDuration, formatMilliseconds, formatQuery,
  normalizeText,
} from "./elements.js";
import { formatFailureCount } from "./lists.js";

/** These queries cross the overlay under a rate limit. */
const QUERY_TIMEOUT_MS = 20000;

/** A flow's state describes its routes, so its failed trips are shown beside it. */
function renderFailedTrips(overview, flow) {
  const failures = findFlow(overview.failed_flows, flow);
  if (!failures) return false;
  const text = failures.trip_count ? `failed trips: ${formatFailureCount(failures)}` : "trips with an unknown outcome";
  return createCaption(createElement("span", { class: `badge ${failures.trip_count ? "down" : "unknown"}` }, text));
}

/** Returns whether the filter in `parameters` certainly selects a flow of which only `source`, `name`, `class` and `state` are known. */
function isSelected({ source, name, class: flowClass, state }, parameters) {
  const { text = "", relay, link, site, is_impaired: isImpaired } = parameters;
  return !(relay || link || site || (isImpaired && !state)) && (parameters.class || flowClass) === flowClass
    && (parameters.source ?? source) === source && (parameters.name ?? name) === name
    && [name, source].some((entry) => normalizeText(entry).includes(normalizeText(text)));
}

/**
 * The leader selects and orders `rows` by their routes alone. Circuits that do not work, and then flows with failed trips, move up to follow those that are down.
 * `failingRows` has those of them that have planned routes and match the filter.
 */
function orderByFailures(rows, failingRows, { failed_flows: failedFlows, unavailable_circuits: circuits }, parameters) {
  const flows = [
    ...circuits.filter(({ state }) => state !== "unknown").map(({ source, name, state, class: flowClass }) => ({ source, name, state, class: flowClass ?? "" })),
    ...failedFlows.map(({ source, name }) => ({ source, name, class: "trip" })),
  ];
  const findUnlistedRow = (flow) => {
    const row = findFlow(failingRows, flow);
    return row ? { ...row, state: flow.state } : isSelected(flow, parameters) && flow;
  };
  const movedRows = flows.filter((flow) => findFlow(flows, flow) === flow)
    .map((flow) => findFlow(rows, flow) ?? (!parameters.offset && findUnlistedRow(flow)));
  return [...new Set([...rows.filter((row) => row.state === "down"), ...movedRows.filter(Boolean), ...rows])];
}

export async function renderFlows({ overview }, parameters) {
  // `text` names the flow if the search names one of its services.
  const { rows, failing_rows: failingRows, text, match_count: matchCount } = await fetchJson(`flows?${formatQuery(parameters)}`, QUERY_TIMEOUT_MS);
  const [last, offset] = [rows.at(-1), Number(parameters.offset ?? 0) + rows.length];
  const nextPage = last && { ...parameters, offset, after_state: last.state, after_class: last.class, after_flow: last.flow };
  const orderedRows = orderByFailures(rows, failingRows, overview, { ...parameters, text });
  const content = [
    createNote(`${formatCount(Math.max(matchCount, orderedRows.length))} found, worst first`),
    createTable(["Flow", "Class", "State"], orderedRows.map((row) => [
      [createFlowLink(row), createCaption(row.destinations ? `${row.source} → ${row.destinations.join(", ")}` : `from ${row.source}`),
        Boolean(row.services) && createCaption(row.services)],
      createValue(row.class),
      [Boolean(row.state) && createBadge(selectState(overview, row)), renderCircuitCause(overview, row),
        row.state === "partly_protected" && createCaption(`survives ${row.survives}`),
        renderFailedTrips(overview, row)],
    ])),
    nextPage && offset < matchCount && createNote(createLink(nextPage, "Next page")),
  ];
  return { content };
}

/** The identifiers last shown. They save a search, but change when the flow is reopened. */
let lastFlows = [];

/** Returns the flows of one source and name: several while a sender still uses a replaced circuit. */
async function fetchFlows({ source, name }) {
  const isRequested = (flow) => flow?.name === name && (!source || flow.source === source);
  const fetchDetails = () => Promise.all(lastFlows.map(({ flow }) => fetchJson(`flows/${flow}`, QUERY_TIMEOUT_MS)));
  if (isRequested(lastFlows[0])) {
    const flows = await fetchDetails().catch(() => null);
    if (flows?.every(isRequested)) return flows;
  }
  const { rows } = await fetchJson(`flows?${formatQuery({ source, name })}`, QUERY_TIMEOUT_MS);
  if (rows.some((row) => row.source !== rows[0].source)) {
    throw new Error(`several endpoints have a flow "${name}"; add source to the address`);
  }
  if (!rows.length) throw new Error(`no flow "${name}"${source ? ` from "${source}"` : ""} is open`);
  lastFlows = rows;
  return fetchDetails();
}

export async function renderFlow(state, parameters) {
  const flows = await fetchFlows(parameters).catch((error) => error);
  const source = flows[0]?.source ?? parameters.source;
  const history = Boolean(source) && await renderHistory({ ...parameters, source }, QUERY_TIMEOUT_MS);
  if (flows instanceof Error) {
    // The home relays have the history also while there is no leader, or the flow is closed.
    if (!history) throw flows;
    return { content: [createError(`No current data: ${flows.message}`), history.timeline, history.changes] };
  }
  const views = flows.map((flow, index) => renderDetails(state, flow, index === 0 && history));
  const note = views.length > 1
    && createNote(`${views.length} specifications are open until the sender attaches to the newest.`);
  const links = views.flatMap((view) => view.selection.links);
  return { content: [note, ...views.flatMap((view) => view.content)], selection: { links } };
}

function renderDetails({ topology, overview }, flow, history) {
  const { spec, routes } = flow;
  const content = [
    createTitle(flow.name, selectState(overview, flow)),
    renderCircuitCause(overview, flow),
    renderFailedTrips(overview, flow),
    history.timeline,
    createProperties({
      ...(flow.services && { Services: flow.services }),
      Source: flow.source,
      Class: spec.class,
      "Requested protection": spec.protection,
      "Survives now": flow.survives,
      Contract: `${formatCount(1e9 / spec.message_interval_ns)} messages/s, ${formatCount(spec.max_message_bytes)} bytes, bursts of ${spec.burst_messages}`,
      Bound: formatMilliseconds(flow.bound_ns),
    }),
    createElement("h3", {}, "Latency against the bound"),
    createTable(["Egress", "Age of messages"], flow.egresses.map((egress) =>
      [createRelayLink(topology, egress.relay), renderLatency(egress, flow.bound_ns)])),
    createElement("h3", {}, "Routes"),
    createTable(["Route", "State"], routes.map((route, index) =>
      [renderRoute(topology, route, index), createBadge(route.is_in_service ? "in_service" : "down")])),
    history.changes,
  ];
  const links = routes.flatMap((route, index) =>
    route.paths.flat().map((direction) => ({ id: direction >> 1, className: getRouteClass(route, index) })));
  return { content, selection: { links } };
}

const getRouteClass = (route, index) => (route.is_in_service ? `route-${index % 2}` : "down");

function renderLatency({ latency, error }, boundNs) {
  if (!latency) return [createBadge("unknown"), createCaption(error)];
  if (!latency.message_count) return createCaption("no message delivered here yet");
  const meanNs = latency.total_age_ns / latency.message_count;
  return [
    `maximum ${formatMilliseconds(latency.max_age_ns)} of ${formatMilliseconds(boundNs)}`,
    createBar(latency.max_age_ns / boundNs),
    createCaption(`mean ${formatMilliseconds(meanNs)} over ${formatCount(latency.message_count)}; `
      + `last ${formatMilliseconds(latency.last_age_ns)}, ${formatDuration(latency.idle_ns / 1e9)} ago`),
  ];
}

function renderRoute(topology, route, index) {
  // A direction is twice its link's identifier plus the index of its sender.
  const renderHop = (direction) => {
    const link = topology.links[direction >> 1];
    return [" → ", link ? createRelayLink(topology, link.relays[1 - (direction % 2)]) : "?"];
  };
  return [
    createElement("i", { class: `line ${getRouteClass(route, index)}` }),
    `to ${route.destination}`,
    route.paths.map((path) => createCaption(createRelayLink(topology, route.ingress), path.map(renderHop))),
  ];
}
