// The detail views of one relay and of one link.

import {
  createBadge, createElement, createError, createLink, createProperties, createRelayLink, createTable, createTitle,
  createValue, fetchJson, formatCount, formatDuration, formatMilliseconds, formatRate,
} from "./elements.js";
import { createReservation, formatLinkName } from "./lists.js";

export async function renderRelay({ topology, overview }, parameters) {
  const id = Number(parameters.id);
  const { report, release, error, age_s: ageSeconds } = await fetchJson(`relays/${id}`);
  const { name, site } = topology.relays[id];
  const content = [
    createTitle(name, overview.relay_states[id]),
    report?.status.faults.map(({ resource, cause }) => createError(`Host fault: ${resource}: ${cause}`)),
    createProperties({
      Site: createLink({ view: "relays", site }, topology.sites[site].name),
      "Last report": ageSeconds == null ? "none yet" : `${formatDuration(ageSeconds)} ago`,
      ...(release && { Release: release }),
      ...(report && describeReport(report)),
    }),
    createLink({ view: "flows", relay: id }, "Flows through this relay"),
    report ? renderRelayLinks(topology, id, report.status.links) : createError(`No current report${error ? `: ${error}` : "."}`),
  ];
  return { content, selection: { relays: [id] } };
}

function describeReport({ status, trips }) {
  const { edge, edge: { counters } } = status;
  const formatCounts = (counts) => Object.entries(counts).map(([name, count]) => `${formatCount(count)} ${name}`).join(", ");
  return {
    Uptime: formatDuration(status.uptime_ns / 1e9),
    "Network version": status.network_version,
    Clients: formatCount(edge.connection_count),
    Flows: formatCounts({ outgoing: edge.ingress_flow_count, incoming: edge.egress_flow_count }),
    Messages: formatCounts({
      accepted: counters.accepted_message_count,
      rejected: counters.rejected_message_count,
      delivered: counters.delivered_message_count,
      discarded: counters.discarded_message_count,
    }),
    Trips: formatCounts({
      confirmed: trips.confirmed_count,
      delivered: trips.delivered_count,
      rejected: trips.rejected_count,
      "not delivered": trips.not_delivered_count,
      unconfirmed: trips.unconfirmed_count,
    }),
  };
}

function renderRelayLinks(topology, relayId, links) {
  const rows = links.map(({ neighbor, state, statistics }) => {
    const id = topology.links.findLastIndex(({ relays }) =>
      relays.includes(relayId) && relays.some((relay) => topology.relays[relay].name === neighbor));
    return [
      createLink({ view: "links", id }, neighbor),
      statistics.round_trip_ns ? formatMilliseconds(statistics.round_trip_ns) : "–",
      formatCount(statistics.lost_cells),
      formatCount(statistics.late_slots + statistics.skipped_slots),
      createBadge(state),
    ];
  });
  const headings = ["Link to", "Round trip", "Lost cells", "Late slots", "State"];
  return [createElement("h3", {}, "Links, as last reported"), createTable(headings, rows)];
}

export function renderLink({ topology, overview }, parameters) {
  const id = Number(parameters.id);
  const link = topology.links[id];
  if (!link) throw new Error(`unknown link ${id}`);
  const rows = link.relays.map((relay, side) => {
    const reservation = overview.reservations[2 * id + side];
    return [
      createRelayLink(topology, relay),
      createReservation(reservation, link.cover_bps[side]),
      reservation ? createValue(formatRate(reservation[1])) : "–",
    ];
  });
  const content = [
    createTitle(formatLinkName(topology, id), overview.link_states[id]),
    createProperties({
      Kind: link.is_leased ? "leased, between sites" : "inside a site",
      Capacity: formatRate(link.capacity_bps),
      "Declared latency": formatMilliseconds(link.latency_ns),
      "Shared risk": link.shared_risk_groups.join(", ") || "none",
    }),
    createLink({ view: "flows", link: id }, "Flows on this link"),
    createElement("h3", {}, "Directions"),
    createTable(["From", "Cover reserved, with bursts", "Summed peak rate"], rows),
  ];
  return { content, selection: { links: [{ id, className: "route-0" }] } };
}
