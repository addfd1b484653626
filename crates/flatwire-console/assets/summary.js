// The tiles above the map.

import { classifyLoad, createCaption, createElement, formatCount, formatPercent, formatQuery, formatRate, formatState } from "./elements.js";
import { PROBLEM_STATES, getLinkLoad } from "./lists.js";

/** Flows in these states have what they requested, but some single failure cuts them. */
const LIMITED_STATES = ["partly_protected", "unprotected"];
const NO_DATA = { value: "–", detail: "no current data", tone: "unknown" };

export function renderSummary({ topology, overview }) {
  const flows = summarizeFlows(overview.flow_counts);
  return [
    createTile("Healthy flows", { view: "flows", is_impaired: flows.isImpaired || null }, flows),
    createTile("Relays up", { view: "relays" }, summarizeStates(overview.relay_states)),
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

function summarizeFlows(flowCounts) {
  if (!flowCounts) return NO_DATA;
  const countState = (state) => flowCounts.reduce((sum, counts) => sum + (counts[state] ?? 0), 0);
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
    tone: fullLinkCount ? "degraded" : "up",
  };
}
