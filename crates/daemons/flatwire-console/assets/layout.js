// Map coordinates: sites at their geographic positions, moved apart where they would overlap.

export const RELAY_RADIUS = 4;
const SITE_GAP = 22;
const SEPARATION_ROUND_COUNT = 60;
const LINK_BEND_RATIO = 0.3;
const ROTATION_COUNT = 12;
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
  const sites = topology.sites.map((site) => ({ x: site.x_km, y: -site.y_km, relayIds: [], lineAngles: [] }));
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
  for (const link of topology.links) {
    const [first, second] = link.relays.map((relay) => sites[topology.relays[relay].site]);
    if (first === second) continue;
    for (const site of [first, second]) site.lineAngles.push(Math.atan2(second.x - first.x, first.y - second.y));
  }
  for (const { x, y, ringRadius, relayIds, lineAngles } of sites) {
    const rotation = selectRotation(lineAngles);
    relayIds.forEach((id, index) => {
      const angle = rotation + (2 * Math.PI * index) / relayIds.length;
      relays[id] = { x: x + ringRadius * Math.sin(angle), y: y - ringRadius * Math.cos(angle) };
    });
  }
  return { sites, relays };
}

/** Returns the angle of a site's first relay that is farthest from the axis of each of its lines, along which its relays would hide each other's links. */
function selectRotation(lineAngles) {
  const computeClearance = (rotation) => Math.min(1, ...lineAngles.map((angle) => Math.abs(Math.sin(rotation - angle))));
  const rotations = Array.from({ length: ROTATION_COUNT }, (_, index) => (Math.PI * index) / ROTATION_COUNT);
  return rotations.reduce((best, rotation) => (computeClearance(rotation) > computeClearance(best) + 1e-3 ? rotation : best));
}

/** Returns the SVG path from `start` to `end`. It bends around a site on its way, whose own links it would otherwise cover. */
export function computeLinkPath(start, end, sites) {
  const [deltaX, deltaY] = [end.x - start.x, end.y - start.y];
  const length = Math.hypot(deltaX, deltaY);
  const isOnTheWay = ({ x, y, radius }) => {
    const along = ((x - start.x) * deltaX + (y - start.y) * deltaY) / length;
    const across = ((x - start.x) * deltaY - (y - start.y) * deltaX) / length;
    return Math.abs(across) < radius && along > radius && along < length - radius;
  };
  const bend = sites.some(isOnTheWay) ? LINK_BEND_RATIO : 0;
  return `M ${start.x} ${start.y} Q ${start.x + deltaX / 2 + bend * deltaY} ${start.y + deltaY / 2 - bend * deltaX} ${end.x} ${end.y}`;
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
