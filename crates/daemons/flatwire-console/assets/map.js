// The SVG map. Elements are built once for each network version; an update changes only classes.

import { classifyLoad, createSvgElement, formatQuery, updateChildren } from "./elements.js";
import { RELAY_RADIUS, computeBounds, computeLayout, computeLinkPath } from "./layout.js";
import { formatLinkName, getLinkLoad } from "./lists.js";

const LABEL_SIZE_PX = 11;
/** In map units. Labels that would be larger overlap, so only the important ones are shown. */
const MAX_DENSE_LABEL_SIZE = 16;
const DRAG_THRESHOLD_PX = 4;

function setClass(element, name) {
  if (element.getAttribute("class") !== name) element.setAttribute("class", name);
}

function createShape(tag, geometry, title, target) {
  const attributes = { ...geometry, "data-target": formatQuery(target) };
  return createSvgElement(tag, attributes, createSvgElement("title", {}, title));
}

const toCircle = ({ x, y }, radius) => ({ cx: x, cy: y, r: radius });

export class NetworkMap {
  constructor(svg) {
    this.svg = svg;
    this.labels = [];
    this.#registerPointerHandlers();
    new ResizeObserver(() => this.#updateLabels()).observe(svg);
  }

  setTopology(topology) {
    this.topology = topology;
    this.layout = computeLayout(topology);
    const { sites, relays } = this.layout;
    this.sites = topology.sites.map(({ name }, id) =>
      createShape("circle", toCircle(sites[id], sites[id].radius), name, { view: "relays", site: id }));
    this.links = topology.links.map((link, id) =>
      createShape("path", this.#getLinkGeometry(id), `${formatLinkName(topology, id)}${link.is_leased ? ", leased" : ""}`, { view: "links", id }));
    this.relays = topology.relays.map(({ name }, id) =>
      createShape("circle", toCircle(relays[id], RELAY_RADIUS), name, { view: "relays", id }));
    this.labels = topology.sites.map(({ name }, id) =>
      createSvgElement("text", { x: sites[id].x, y: sites[id].y + sites[id].radius, dy: "1.2em" }, name));
    this.selectionLayer = createSvgElement("g", {});
    this.labelLayer = createSvgElement("g", {}, this.labels);
    const layers = [this.sites, this.links, this.selectionLayer, this.relays, this.labelLayer];
    this.svg.replaceChildren(createSvgElement("g", {}, layers));
    this.resetZoom();
  }

  setOverview(overview) {
    const { topology, layout } = this;
    this.relays.forEach((element, id) => setClass(element, `relay ${overview.relay_states[id]}`));
    this.links.forEach((element, id) => {
      const state = overview.link_states[id];
      const appearance = state === "up" ? classifyLoad(getLinkLoad(overview, id)) : state;
      setClass(element, `link ${appearance}${topology.links[id].is_leased ? "" : " local"}`);
    });
    this.sites.forEach((element, id) => {
      const hasOutage = layout.sites[id].relayIds.some((relay) => overview.relay_states[relay] === "unreachable");
      setClass(element, `site${topology.sites[id].is_control_center ? " center" : ""}${hasOutage ? " unreachable" : ""}`);
    });
    this.#updateLabels();
  }

  /** Highlights `relays` (identifiers) and `links` (`{id, className}`). */
  setSelection({ relays = [], links = [] } = {}) {
    if (!this.topology) return;
    const lines = links.filter(({ id }) => this.links[id]).map(({ id, className }) =>
      createSvgElement("path", { ...this.#getLinkGeometry(id), class: `selection ${className}` }));
    const rings = relays.map((id) =>
      createSvgElement("circle", { ...toCircle(this.layout.relays[id], 1.6 * RELAY_RADIUS), class: "selection route-0" }));
    const hasSelection = this.svg.classList.toggle("has-selection", lines.length + rings.length > 0);
    if (updateChildren(this.selectionLayer, [lines, rings]) && hasSelection) this.#revealSelection();
  }

  /** Pans, and zooms out if necessary, unless the whole selection is visible. */
  #revealSelection() {
    const [box, view] = [this.selectionLayer.getBBox(), this.svg.viewBox.baseVal];
    const isInside = (start, size) => box[start] >= view[start] && box[start] + box[size] <= view[start] + view[size];
    if (isInside("x", "width") && isInside("y", "height")) return;
    const scale = Math.max(1, (1.2 * box.width) / view.width, (1.2 * box.height) / view.height);
    const [width, height] = [view.width * scale, view.height * scale];
    this.#setViewBox({ x: box.x + (box.width - width) / 2, y: box.y + (box.height - height) / 2, width, height });
  }

  resetZoom() {
    if (this.layout?.sites.length) this.#setViewBox(computeBounds(this.layout.sites, 36));
  }

  /** Magnifies by `factor`, keeping `anchor` (by default the center) fixed. */
  applyZoom(factor, anchor) {
    const { x, y, width, height } = this.svg.viewBox.baseVal;
    if (width / factor < 50 || width / factor > 50000) return;
    anchor ??= { x: x + width / 2, y: y + height / 2 };
    this.#setViewBox({
      x: anchor.x + (x - anchor.x) / factor,
      y: anchor.y + (y - anchor.y) / factor,
      width: width / factor,
      height: height / factor,
    });
  }

  #setViewBox({ x, y, width, height }) {
    this.svg.setAttribute("viewBox", `${x} ${y} ${width} ${height}`);
    this.#updateLabels();
  }

  #updateLabels() {
    const size = LABEL_SIZE_PX / this.svg.getScreenCTM().a;
    this.labelLayer?.setAttribute("font-size", size);
    this.labels.forEach((label, id) => {
      const isVisible = size <= MAX_DENSE_LABEL_SIZE || this.sites[id].matches(".center, .unreachable");
      label.style.display = isVisible ? "" : "none";
    });
  }

  #getLinkGeometry(id) {
    const [first, second] = this.topology.links[id].relays.map((relay) => this.layout.relays[relay]);
    return { d: computeLinkPath(first, second, this.layout.sites) };
  }

  #registerPointerHandlers() {
    const { svg } = this;
    const toMapPoint = (event) => new DOMPoint(event.clientX, event.clientY).matrixTransform(svg.getScreenCTM().inverse());
    let drag = null;
    svg.addEventListener("wheel", (event) => {
      event.preventDefault();
      this.applyZoom(event.deltaY < 0 ? 1.2 : 1 / 1.2, toMapPoint(event));
    }, { passive: false });
    svg.addEventListener("pointerdown", (event) => {
      drag = { start: event, anchor: toMapPoint(event), hasMoved: false };
    });
    svg.addEventListener("pointermove", (event) => {
      if (!drag || !event.buttons) return;
      drag.hasMoved ||= Math.hypot(event.x - drag.start.x, event.y - drag.start.y) > DRAG_THRESHOLD_PX;
      if (!drag.hasMoved) return;
      const [point, { x, y, width, height }] = [toMapPoint(event), svg.viewBox.baseVal];
      this.#setViewBox({ x: x + drag.anchor.x - point.x, y: y + drag.anchor.y - point.y, width, height });
    });
    svg.addEventListener("click", ({ target }) => {
      if (!drag?.hasMoved && target.dataset.target) location.hash = target.dataset.target;
      drag = null;
    });
  }
}
