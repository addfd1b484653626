// The banners above the tiles.

import { createElement, formatCount } from "./elements.js";

const createBanner = (title, text) => createElement("p", {}, createElement("strong", {}, title), " ", text);

/** `problem` is why there is no current data, or empty. */
export function renderAlerts(model, problem) {
  if (problem) return [createBanner("No current data:", problem)];
  const { topology, overview: { local_relay: localRelay, isolation, admission_stop: stop } } = model;
  return [
    isolation && createBanner(
      "This console is cut off:",
      `its relay ${topology.relays[localRelay].name} reaches ${formatCount(isolation.reachable_count)} of ${formatCount(isolation.relay_count)} relays. `
        + "The others and their trips may be working. Check the links of this site, or use another control center's console.",
    ),
    stop && createBanner("Admission has stopped:", `${stop.cause}. No flow can be opened or rerouted. Remedy: ${stop.remedy}.`),
  ].filter(Boolean);
}
