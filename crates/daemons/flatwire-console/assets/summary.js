// The tiles above the map.

import { listMiscountedCircuits, listUnbookedCircuits } from "./circuits.js";
import {
  classifyLoad, createCaption, createElement, formatCount, formatDuration, formatPercent, formatQuery, formatRate, formatState,
} from "./elements.js";
import { PROBLEM_STATES, formatFailureCount, getLinkLoad } from "./lists.js";

/** Flows in these states have what they requested, but some single failure cuts them. */
const LIMITED_STATES = ["partly_protected", "unprotected"];
const NO_DATA = { value: "–", detail: "no current data", tone: "unknown" };

export function renderSummary({ topology, overview }) {
  const otherFlows = summarizeOtherFlows(overview);
  return [
    createTile("Trip flows protected", { view: "flows", class: "trip" }, summarizeTripFlows(overview)),
    createTile(`Trips failed in ${formatDuration(overview.failure_window_s)}`, { view: "failures" }, summarizeFailures(overview)),
    createTile("Other flows healthy", { view: "flows", is_impaired: otherFlows.isImpaired || null }, otherFlows),
    createTile("Relays up", { view: "relays" }, summarizeRelays(overview)),
    createTile("Links up", { view: "links" }, summarizeStates(overview.link_states)),
    createTile("Planners up", { view: "planners" }, summarizePlanners(overview)),
    createTile("Cover reserved", { view: "links" }, summarizeCover(topology, overview)),
  ];
}

function createTile(title, target, { value, detail, tone }) {
  return createElement("a", { class: `card ${tone}`, href: `#${formatQuery(target)}` },
    createCaption(title), createElement("strong", {}, value), createElement("span", {}, detail));
}

/** `countState` returns how many of the `totalCount` elements are in a state. */
function summarizeCounts(totalCount, countState) {
  const problems = Object.keys(PROBLEM_STATES).filter(countState);
  const healthyCount = problems.reduce((count, state) => count - countState(state), totalCount);
  return {
    value: `${formatCount(healthyCount)} / ${formatCount(totalCount)}`,
    detail: problems.map((state) => `${formatCount(countState(state))} ${formatState(state)}`).join(", ") || "no faults",
    tone: PROBLEM_STATES[problems[0]] ?? "up",
    isImpaired: problems.length > 0,
  };
}

function summarizeStates(states) {
  const countState = (expected) => states.filter((state) => state === expected).length;
  const totalCount = states.length - countState("removed");
  return countState("unknown") === totalCount ? NO_DATA : summarizeCounts(totalCount, countState);
}

const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

/** Returns how many of `circuits` do not work, and how many are not known to. */
function countFaults(circuits) {
  const unknownCount = circuits.filter(({ state }) => state === "unknown").length;
  return [circuits.length - unknownCount, unknownCount];
}

function summarizeTripFlows(overview) {
  const { flow_counts: flowCounts, failed_flows: failedFlows } = overview;
  const counts = flowCounts?.find((entry) => entry.class === "trip");
  if (!counts) return NO_DATA;
  const [protectedCount, oneRouteCount] = [counts.protected + counts.partly_protected, counts.degraded + counts.unprotected];
  const miscounted = listMiscountedCircuits(overview, true);
  const downCount = counts.down + listUnbookedCircuits(overview, true).length;
  const workingCount = Math.max(protectedCount - miscounted.filter(({ routes }) => routes.has_protection).length, 0);
  const [faultedCount, unknownCount] = countFaults(overview.unavailable_circuits.filter(({ routes }) => routes?.class === "trip" && routes.state !== "down"));
  const details = [
    faultedCount && `${formatCount(faultedCount)} faulted`,
    unknownCount && `${formatCount(unknownCount)} unverified`,
    `${formatCount(oneRouteCount)} on one route`,
    `${formatCount(downCount)} down`,
    counts.partly_protected && `${formatCount(counts.partly_protected)} only partly protected`,
    failedFlows.length && `${formatCount(failedFlows.length)} with failed trips`,
  ];
  const tones = [[downCount + faultedCount + failedFlows.length, "down"], [counts.degraded, "degraded"], [unknownCount, "unknown"],
    [counts.unprotected, "unprotected"]];
  return {
    value: `${formatCount(workingCount)} / ${formatCount(protectedCount + oneRouteCount + downCount)}`,
    detail: details.filter(Boolean).join(", "),
    tone: tones.find(([count]) => count)?.[1] ?? "up",
  };
}

/** A lower limit says so, and is never healthy. */
function summarizeFailures(overview) {
  if (!overview.is_connected && !overview.failed_flows.length) return NO_DATA;
  const { failed_flows: flows, omits_failed_flows: omitsFlows, event_log_gap_count: gapCount } = overview;
  const silentCount = overview.relay_states.filter((state) => ["unknown", "stale", "unreachable"].includes(state)).length;
  const [failedCount, unknownCount] = ["trip_count", "unknown_count"].map((key) => flows.reduce((sum, flow) => sum + flow[key], 0));
  const isLowerLimit = Boolean(omitsFlows || gapCount || silentCount) || flows.some((flow) => flow.is_lower_limit);
  const details = [
    flows.length && `on ${formatQuantity(flows.length, "flow")}, last ${formatDuration(flows[0].idle_s)} ago`,
    unknownCount && `${formatCount(unknownCount)} more with an unknown outcome`,
    omitsFlows && "further flows are not counted",
    gapCount && `${formatQuantity(gapCount, "relay")} may have missed trips, as in a gateway's outage`,
    silentCount && `no report from ${formatQuantity(silentCount, "relay")}`,
  ];
  return {
    value: formatFailureCount({ trip_count: failedCount, is_lower_limit: isLowerLimit }),
    detail: details.filter(Boolean).join("; ") || "every relay reports",
    tone: (failedCount && "down") || (isLowerLimit && "unknown") || "up",
  };
}

function summarizeRelays(overview) {
  const summary = summarizeStates(overview.relay_states);
  const faultyCount = overview.host_fault_counts.filter(Boolean).length;
  if (!faultyCount) return summary;
  const detail = `${formatCount(faultyCount)} with a host fault`;
  return summary.isImpaired ? { ...summary, detail: `${summary.detail}, ${detail}` } : { ...summary, detail, tone: "degraded" };
}

function summarizeOtherFlows(overview) {
  const flowCounts = overview.flow_counts?.filter((counts) => counts.class !== "trip");
  if (!flowCounts) return NO_DATA;
  const [faultedCount, unknownCount] = countFaults(listMiscountedCircuits(overview, false));
  const circuitCounts = { faulted: faultedCount, unknown: unknownCount, down: listUnbookedCircuits(overview, false).length };
  const countState = (state) => flowCounts.reduce((sum, counts) => sum + (counts[state] ?? 0), circuitCounts[state] ?? 0);
  const totalCount = ["protected", ...LIMITED_STATES, "degraded", "down"].reduce((sum, state) => sum + countState(state), 0);
  const summary = summarizeCounts(totalCount, countState);
  const limits = LIMITED_STATES.filter(countState).map((state) => `${formatCount(countState(state))} ${formatState(state)}`);
  return summary.isImpaired || !limits.length ? summary : { ...summary, detail: limits.join(", ") };
}

function summarizePlanners(overview) {
  const states = overview.planners.map((planner) => planner.state);
  const summary = summarizeStates(states);
  return summary === NO_DATA || states.includes("leader") ? summary : { ...summary, detail: "no leader", tone: "down" };
}

function summarizeCover(topology, overview) {
  let [coverBps, reservedBps, fullLinkCount] = [0, 0, 0];
  topology.links.forEach((link, id) => {
    const load = getLinkLoad(overview, id);
    if (load == null || overview.link_states[id] === "removed") return;
    fullLinkCount += Number(classifyLoad(load) === "load-high");
    link.cover_bps.forEach((rate, side) => {
      coverBps += rate;
      reservedBps += rate * overview.reservations[2 * id + side][0];
    });
  });
  if (!coverBps) return NO_DATA;
  return {
    value: formatPercent(reservedBps / coverBps),
    detail: `of ${formatRate(coverBps)}${fullLinkCount ? `, ${formatCount(fullLinkCount)} links over 80%` : ""}`,
    // A plan buys no more cover than its flows need, so full links are no fault.
    tone: "up",
  };
}
