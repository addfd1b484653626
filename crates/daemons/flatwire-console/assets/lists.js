// The tables of relays, links, planners, failed trips and alarms. Each renderer returns `{content, selection}`.

import {
  createBadge, createBar, createCaption, createFlowLink, createLink, createNote, createRelayLink, createTable, createValue,
  fetchJson, formatCount, formatDuration, formatPercent, formatRate, formatState, normalizeText,
} from "./elements.js";

const PAGE_ROW_COUNT = 100;

/** The states that are not healthy, worst first, with the CSS class of their summary. */
export const PROBLEM_STATES = {
  down: "down",
  faulted: "down",
  unreachable: "down",
  degraded: "degraded",
  not_ready: "degraded",
  stale: "degraded",
  draining: "degraded",
  unknown: "unknown",
};
const SEVERITY_ORDER = Object.keys(PROBLEM_STATES).reverse();

export function formatLinkName(topology, id) {
  return topology.links[id].relays.map((relay) => topology.relays[relay].name).join(" – ");
}

/** Returns the reserved share of the link's fuller direction, or null if it is unknown. */
export function getLinkLoad(overview, id) {
  const [forward, reverse] = overview.reservations.slice(2 * id, 2 * id + 2);
  return forward && reverse ? Math.max(forward[0], reverse[0]) : null;
}

export function createReservation(reservation, coverBps) {
  if (!reservation) return createBadge("unknown");
  return [createValue(`${formatPercent(reservation[0])} of ${formatRate(coverBps)}`), createBar(reservation[0])];
}

/** Filters and sorts `items` (`{names, state, load}`), and renders the page that `parameters` selects. */
function renderPage(items, parameters, headings, renderRow) {
  const text = normalizeText(parameters.text ?? "");
  const matches = items.filter(({ names, state }) => state !== "removed" && names.some((name) => normalizeText(name).includes(text)));
  matches.sort((a, b) => SEVERITY_ORDER.indexOf(b.state) - SEVERITY_ORDER.indexOf(a.state) || (b.load ?? 0) - (a.load ?? 0));
  const offset = Number(parameters.offset ?? 0);
  const nextOffset = offset + PAGE_ROW_COUNT;
  const content = [
    createNote(`${formatCount(matches.length)} found, worst first`),
    createTable(headings, matches.slice(offset, nextOffset).map(renderRow)),
    nextOffset < matches.length && createNote(createLink({ ...parameters, offset: nextOffset }, "Next page")),
  ];
  return { content, selectedIds: text || parameters.site ? matches.map((item) => item.id) : [] };
}

export function renderRelays({ topology, overview }, parameters) {
  const items = topology.relays
    .map(({ name, site }, id) => ({ id, site, names: [name, topology.sites[site].name], state: overview.relay_states[id], load: overview.host_fault_counts[id] }))
    .filter(({ site }) => !parameters.site || site === Number(parameters.site));
  const { content, selectedIds } = renderPage(items, parameters, ["Relay", "Site", "State"],
    ({ id, site, state }) => [
      createRelayLink(topology, id),
      topology.sites[site].name,
      [createBadge(state), overview.host_fault_counts[id] > 0 && [" ", createBadge("host_fault")]],
    ]);
  return { content, selection: { relays: selectedIds } };
}

export function renderLinks({ topology, overview }, parameters) {
  const items = topology.links.map((link, id) => ({
    id,
    names: [
      formatLinkName(topology, id),
      link.relays.map((relay) => topology.relays[relay].name).reverse().join("-"),
      link.is_leased ? "leased" : "",
      ...link.shared_risk_groups,
    ],
    state: overview.link_states[id],
    load: getLinkLoad(overview, id),
  }));
  const { content, selectedIds } = renderPage(items, parameters, ["Link", "Cover reserved", "State"], ({ id, names, state, load }) => {
    const [link, side] = [topology.links[id], overview.reservations[2 * id]?.[0] === load ? 0 : 1];
    return [
      [createLink({ view: "links", id }, names[0]), createCaption(link.is_leased ? createBadge("leased") : "inside a site,", ` capacity ${formatRate(link.capacity_bps)}`)],
      createReservation(overview.reservations[2 * id + side], link.cover_bps[side]),
      createBadge(state),
    ];
  });
  return { content, selection: { links: selectedIds.map((id) => ({ id, className: "route-0" })) } };
}

export function renderPlanners({ topology, overview }, parameters) {
  const items = overview.planners.map((planner) => ({ ...planner, names: [planner.name] }));
  return renderPage(items, parameters, ["Planner", "Relay", "Term", "Log index", "Release", "State"], ({ name, relay, status, release, state }) => [
    name,
    createRelayLink(topology, relay),
    status ? formatCount(status.version.term) : "–",
    status ? formatCount(status.version.log_index) : "–",
    release ?? "–",
    createBadge(state),
  ]);
}

export const formatFailureCount = (flow) => `${flow.is_lower_limit ? "≥ " : ""}${formatCount(flow.trip_count)}`;

export function renderFailures({ topology, overview }, parameters) {
  const items = overview.failed_flows.map((flow) => ({ ...flow, names: [flow.name, flow.source], load: flow.trip_count }));
  const headings = ["Flow", `Failed in ${formatDuration(overview.failure_window_s)}`, "Last", "Event log"];
  const { content } = renderPage(items, parameters, headings, (flow) => [
    [createFlowLink(flow), createCaption(`from ${flow.source}`)],
    [formatFailureCount(flow), flow.unknown_count > 0 && createCaption(`${formatCount(flow.unknown_count)} unknown`)],
    createValue(`${formatDuration(flow.idle_s)} ago`),
    flow.relays.map((relay) => createCaption(createRelayLink(topology, relay))),
  ]);
  return { content: [content, createNote("For the cause, age and route of each: flatwire events trips RELAY --flow NAME")] };
}

export async function renderAlarms(_, parameters) {
  const alarms = await fetchJson("alarms");
  const items = alarms.map((alarm) => ({ ...alarm, names: [alarm.kind, alarm.source, alarm.subject] }));
  return renderPage(items, parameters, ["Alarm", "Severity", "Since (UTC)"], (alarm) => [
    [[formatState(alarm.kind), alarm.source, alarm.subject].filter(Boolean).join(" · "), createCaption(alarm.detail)],
    createBadge(alarm.severity),
    createValue(alarm.time.slice(0, 19).replace("T", " ")),
  ]);
}
