// Map coordinates: sites at their geographic positions, moved apart where they would overlap.

export const RELAY_RADIUS = 4;
const SITE_GAP = 22;
const SEPARATION_ROUND_COUNT = 60;
const GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));

export function computeBounds(points, margin = 0) {
  const computeRange = (axis) => [
    Math.min(...points.map((point) => point[axis] - (point.radius ?? 0))) - margin,
    Math.max(...points.map((point) => point[axis] + (point.radius ?? 0))) + margin,
  ];
  const [[left, right], [top, bottom]] = ["x", "y"].map(computeRange);
  return { x: left, y: top, width: right - left, height: bottom - top };
}

/** Returns `{sites, relays}`, the positions by identifier. A site's relays lie on a circle. */
export function computeLayout(topology) {
  const sites = topology.sites.map((site) => ({ x: site.x_km, y: -site.y_km, relayIds: [] }));
  topology.relays.forEach((relay, id) => sites[relay.site].relayIds.push(id));
  const bounds = computeBounds(sites);
  const extent = Math.max(bounds.width, bounds.height);
  const scale = extent && (130 * Math.sqrt(sites.length)) / extent;
  sites.forEach((site, index) => {
    // A spiral separates coincident sites, and is the whole layout if no site has coordinates.
    const offset = extent ? 0.01 : 70 * Math.sqrt(index);
    site.x = (site.x - bounds.x) * scale + offset * Math.cos(index * GOLDEN_ANGLE);
    site.y = (site.y - bounds.y) * scale + offset * Math.sin(index * GOLDEN_ANGLE);
    site.ringRadius = site.relayIds.length > 1 ? Math.max(9, site.relayIds.length * 1.9) : 0;
    site.radius = site.ringRadius + 2 * RELAY_RADIUS;
  });
  for (let round = 0; round < SEPARATION_ROUND_COUNT; round++) separateSites(sites);
  const relays = [];
  for (const { x, y, ringRadius, relayIds } of sites) {
    relayIds.forEach((id, index) => {
      const angle = (2 * Math.PI * index) / relayIds.length;
      relays[id] = { x: x + ringRadius * Math.sin(angle), y: y - ringRadius * Math.cos(angle) };
    });
  }
  return { sites, relays };
}

function separateSites(sites) {
  sites.forEach((first, firstIndex) => {
    for (let index = firstIndex + 1; index < sites.length; index++) {
      const second = sites[index];
      const deltaX = second.x - first.x;
      const deltaY = second.y - first.y;
      const distance = Math.sqrt(deltaX ** 2 + deltaY ** 2) || 1;
      const overlap = first.radius + second.radius + SITE_GAP - distance;
      if (overlap <= 0) continue;
      const share = overlap / distance / 2;
      first.x -= deltaX * share;
      first.y -= deltaY * share;
      second.x += deltaX * share;
      second.y += deltaY * share;
    }
  });
}
