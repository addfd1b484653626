// The state of a circuit from end to end, and its timeline.

import {
  createBadge, createCaption, createElement, createLink, createNote, createTable, createValue, fetchJson, formatDuration, formatQuery, formatState,
} from "./elements.js";

const PAGE_INTERVAL_COUNT = 50;
const WINDOW_DURATIONS_S = [[24 * 3600, "24 h"], [3600, "1 h"], [300, "5 min"]];

export const findFlow = (flows, { source, name }) => flows.find((flow) => flow.source === source && flow.name === name);

/** Returns the state of `flow`: that of its routes, unless they are in service and it does not work. */
export function selectState(overview, flow) {
  return (flow.state !== "down" && findFlow(overview.unavailable_circuits, flow)?.state) || flow.state;
}

const createCause = (text) => createElement("small", { class: "cause" }, text);

export function renderCircuitCause(overview, flow) {
  const circuit = findFlow(overview.unavailable_circuits, flow);
  if (!circuit) return false;
  return createCause([circuit.age_s != null && `for ${formatDuration(circuit.age_s)}`, circuit.cause].filter(Boolean).join(": "));
}

/** Returns the circuits that the planners count as healthy, and that are not known to work. */
export const listMiscountedCircuits = ({ unavailable_circuits: circuits }, isTrip) =>
  circuits.filter(({ routes }) => routes?.state === "protected" && (routes.class === "trip") === isTrip);

/** Returns the services' flows that have no circuit, so that the planners do not count them at all. */
export const listUnbookedCircuits = ({ unavailable_circuits: circuits }, isTrip) =>
  circuits.filter((circuit) => !circuit.routes && circuit.state !== "unknown" && (circuit.class === "trip") === isTrip);

const formatTime = (time) => createValue(`${new Date(time).toISOString().slice(0, 21).replace("T", " ")}`);
const computeDurationS = ({ start, end }) => (new Date(end) - new Date(start)) / 1e3;
const formatSeconds = (seconds) => (seconds < 120 ? `${seconds.toFixed(1)}\u00a0s` : formatDuration(seconds));

/** Returns the `timeline` and the table of `changes`, or false for a flow without a history. */
export async function renderHistory(parameters, timeoutMs) {
  const { source, name } = parameters;
  const { errors, intervals, state_start: stateStart } = await fetchJson(`history?${formatQuery({ source, name })}`, timeoutMs)
    .catch((error) => ({ errors: [error.message] }));
  const notes = errors.map((error) => createNote(`No record from a home relay: ${error}`));
  if (!intervals?.length) return notes.length > 0 && { timeline: notes };
  const { state, end } = intervals.at(-1);
  const offset = Number(parameters.offset ?? 0);
  const nextOffset = offset + PAGE_INTERVAL_COUNT;
  const rows = [...intervals].reverse().slice(offset, nextOffset).map((interval) =>
    [formatTime(interval.start), createValue(formatSeconds(computeDurationS(interval))), [createBadge(interval.state), createCause(interval.cause)]]);
  const timeline = [
    stateStart && createElement("p", { id: "state-since" }, createBadge(state), " since ", formatTime(stateStart),
      ` UTC, for ${formatDuration(computeDurationS({ start: stateStart, end }))}`),
    WINDOW_DURATIONS_S.map(([durationS, label]) => renderTimeline(intervals, durationS, label)),
    notes,
  ];
  const changes = [
    createElement("h3", {}, "History"),
    createElement("div", { id: "history" }, createTable(["From (UTC)", "For", "State"], rows)),
    createNote(nextOffset < intervals.length ? createLink({ ...parameters, offset: nextOffset }, "Earlier changes")
      : "For the time before the last 24 h: flatwire report availability --outages"),
  ];
  return { timeline, changes };
}

/** Draws the last `durationS` of `intervals`. An outage has a least width, so that a short one shows. */
function renderTimeline(intervals, durationS, label) {
  const startMs = new Date(intervals.at(-1).end) - durationS * 1e3;
  const segments = intervals.filter(({ end }) => new Date(end) > startMs).map(({ start, end, state, cause }) => {
    const segment = createElement("i", { class: state, title: [formatState(state), cause].filter(Boolean).join(": ") });
    segment.style.left = `${Math.max(new Date(start) - startMs, 0) / durationS / 10}%`;
    segment.style.width = `${computeDurationS({ start: Math.max(new Date(start), startMs), end }) / durationS * 100}%`;
    return segment;
  });
  return createElement("div", { class: "timeline" }, createCaption(label), createElement("div", {}, segments));
}
