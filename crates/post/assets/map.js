// The map: a flat projection, with no tiles, so it needs no internet.

import { ago, byId, colour, number, prepare, roundUp } from "./text.js";

/** The upper end of each colour's span, in seconds. The colour after the last is for nodes never heard. */
export const BANDS = [[45, "under 45 s"], [600, "10 min"], [3600, "1 hour"], [Infinity, "longer"], [null, "never"]];
export const bandOf = (heardS) => BANDS.findIndex(([limit]) => (heardS == null ? limit == null : heardS < limit));

const METRES_PER_DEGREE = 111_195;
const [MARGIN, TRAY_STEP, TRAY_LABEL, MOST_TRAY_HEIGHT] = [36, 14, 110, 120];
/** Each outline is in units of a sensor's radius. */
const OUTLINES = {
  drone: [[0, -2], [1.8, 1.3], [-1.8, 1.3]],
  truck: [[-1.3, -1.3], [1.3, -1.3], [1.3, 1.3], [-1.3, 1.3]],
  post: [[0, -2.5], [2.5, 0], [0, 2.5], [-2.5, 0]],
};

export class FleetMap {
  #canvas = byId("map");
  #nodes = [];
  #me = null;
  #alerting = new Set();
  #selected = new Set();
  /** Metres at the middle of the canvas, and pixels a metre. Until the user moves it, it fits the fleet. */
  #view = null;
  #isMoved = false;
  #drag = null;
  #onSelect;
  /** The first place seen. Others are measured from it, so a fleet across the 180th meridian stays in one piece. */
  #origin = null;
  #groundHeight = 0;
  #visible = [];

  constructor(onSelect) {
    this.#onSelect = onSelect;
    const canvas = this.#canvas;
    canvas.onpointerdown = (event) => this.#press(event);
    canvas.onpointermove = (event) => this.#move(event);
    canvas.onpointerup = (event) => this.#release(event);
    canvas.onpointerleave = () => (byId("tip").hidden = true);
    canvas.onwheel = (event) => {
      event.preventDefault();
      this.#zoom(Math.exp(-event.deltaY / 400), event.offsetX, event.offsetY);
    };
    byId("zoom-in").onclick = () => this.#zoom(1.6);
    byId("zoom-out").onclick = () => this.#zoom(1 / 1.6);
    byId("zoom-fit").onclick = () => ((this.#isMoved = false), this.#draw());
    byId("lasso").onclick = () => this.#setLasso(!canvas.classList.contains("selecting"));
    new ResizeObserver(() => this.#draw()).observe(canvas);
  }

  show(nodes, me, alerting) {
    this.#origin ??= nodes.find((node) => node.place)?.place;
    this.#nodes = nodes.map((node) => ({ ...node, metres: node.place && this.#project(node.place) }));
    [this.#me, this.#alerting] = [me, alerting];
    this.#draw();
  }

  select(ids) {
    this.#selected = new Set(ids);
    const only = ids.length === 1 && this.#nodes.find((node) => node.id === ids[0]);
    const { clientWidth: width, clientHeight: height } = this.#canvas;
    if (only?.metres && (only.x < 0 || only.y < 0 || only.x > width || only.y > height)) {
      [this.#view.east, this.#view.north] = only.metres;
    }
    this.#draw();
  }

  #project([latitude, longitude]) {
    const east = ((longitude - this.#origin[1] + 540) % 360) - 180;
    const shrink = Math.cos((this.#origin[0] * Math.PI) / 180);
    return [east * shrink * METRES_PER_DEGREE, (latitude - this.#origin[0]) * METRES_PER_DEGREE];
  }

  #fit(placed, width, height) {
    const [[west, east], [south, north]] = [0, 1].map((axis) => {
      const values = placed.map((node) => node.metres[axis]).sort((a, b) => a - b);
      return [values[0] ?? 0, values.at(-1) ?? 0];
    });
    const scale = Math.min((width - 2 * MARGIN) / (east - west + 100), (height - 2 * MARGIN) / (north - south + 100));
    return { east: (west + east) / 2, north: (south + north) / 2, scale: Math.max(scale, 1e-6) };
  }

  #draw() {
    const { pen, width, height } = prepare(this.#canvas);
    if (!width) return;
    const placed = this.#nodes.filter((node) => node.metres);
    const unplaced = this.#nodes.filter((node) => !node.metres);
    const tray = layOutTray(unplaced, width, height, placed.length > 0);
    this.#groundHeight = tray.top;
    if (!this.#isMoved) this.#view = this.#fit(placed, width, tray.top);
    const { east, north, scale } = this.#view;
    for (const node of placed) {
      node.x = width / 2 + (node.metres[0] - east) * scale;
      node.y = tray.top / 2 - (node.metres[1] - north) * scale;
    }
    const inView = placed.filter(({ x, y }) => x > 0 && x < width && y > 0 && y < tray.top);
    this.#visible = [...inView, ...unplaced];
    if (placed.length) drawGrid(pen, this.#view, width, tray.top);
    const spacing = Math.sqrt((width * tray.top) / inView.length);
    this.#drawNodes(pen, inView, Math.min(4.5, Math.max(1.5, spacing / 6)));
    if (unplaced.length) {
      pen.fillStyle = colour("page");
      pen.fillRect(0, tray.top, width, height);
      pen.fillStyle = colour("quiet");
      pen.fillText(`No position: ${number(unplaced.length)}`, 14, tray.labelY);
      this.#drawNodes(pen, unplaced, tray.step / 5);
    }
    if (this.#drag?.isLasso) {
      const { from, to } = this.#drag;
      pen.strokeStyle = colour("blue");
      pen.strokeRect(from[0], from[1], to[0] - from[0], to[1] - from[1]);
    }
  }

  /** One path for each colour, which is what keeps thousands of nodes quick. */
  #drawNodes(pen, nodes, radius) {
    const [sensors, others] = [BANDS.map(() => new Path2D()), BANDS.map(() => new Path2D())];
    const [rings, alarms] = [new Path2D(), new Path2D()];
    for (const node of nodes) {
      const outline = OUTLINES[node.role];
      if (outline) polygon(others[bandOf(node.heardS)], node, outline, Math.max(radius, 2.4));
      else circle(sensors[bandOf(node.heardS)], node, radius);
      if (this.#selected.has(node.id)) circle(rings, node, this.#selected.size > 1 ? radius + 1.5 : 12);
      if (this.#alerting.has(node.id)) circle(alarms, node, 11);
    }
    pen.lineWidth = 1;
    pen.strokeStyle = colour("text");
    for (const paths of [sensors, others]) {
      for (const [band, path] of [...paths.entries()].reverse()) {
        pen.fillStyle = colour(`heard-${band}`);
        pen.fill(path);
        if (paths === others && band !== bandOf(null)) pen.stroke(path);
      }
    }
    pen.strokeStyle = colour("blue");
    pen.stroke(rings);
    Object.assign(pen, { strokeStyle: colour("bad"), fillStyle: "#ff5c6c40", lineWidth: 2 });
    pen.fill(alarms);
    pen.stroke(alarms);
    const me = nodes.find((node) => node.id === this.#me && node.metres);
    Object.assign(pen, { strokeStyle: colour("ground"), fillStyle: colour("text"), lineWidth: 4, lineJoin: "round" });
    if (me) ["strokeText", "fillText"].forEach((write) => pen[write]("this post", me.x + 15, me.y + 4));
    pen.lineWidth = 1;
  }

  #zoom(factor, x = this.#canvas.clientWidth / 2, y = this.#groundHeight / 2) {
    const view = this.#view;
    const scale = Math.min(20, Math.max(1e-5, view.scale * factor));
    view.east += (x - this.#canvas.clientWidth / 2) * (1 / view.scale - 1 / scale);
    view.north -= (y - this.#groundHeight / 2) * (1 / view.scale - 1 / scale);
    [view.scale, this.#isMoved] = [scale, true];
    this.#draw();
  }

  #setLasso(isOn) {
    this.#canvas.classList.toggle("selecting", isOn);
    byId("lasso").ariaPressed = isOn;
  }

  #nearest(x, y) {
    const distance = (node) => Math.hypot(node.x - x, node.y - y);
    return this.#visible.filter((node) => distance(node) < 14).sort((a, b) => distance(a) - distance(b))[0];
  }

  #press({ offsetX, offsetY, shiftKey, pointerId }) {
    const [at, isLasso] = [[offsetX, offsetY], shiftKey || this.#canvas.classList.contains("selecting")];
    this.#drag = { from: at, to: at, isLasso };
    this.#canvas.setPointerCapture(pointerId);
  }

  #move({ offsetX: x, offsetY: y }) {
    const [drag, tip] = [this.#drag, byId("tip")];
    const node = !drag && this.#nearest(x, y);
    tip.hidden = !node;
    if (node) {
      const heard = node.heardS == null ? "never heard" : `heard ${ago(node.heardS)}`;
      tip.textContent = `${node.role ?? "node"} ${node.id}\n${heard}`;
      tip.style.left = `${Math.min(x + 14, this.#canvas.clientWidth - tip.offsetWidth)}px`;
      tip.style.top = `${Math.max(0, y - 46)}px`;
    }
    if (!drag) return;
    if (!drag.isLasso) {
      this.#view.east -= (x - drag.to[0]) / this.#view.scale;
      this.#view.north += (y - drag.to[1]) / this.#view.scale;
      this.#isMoved = true;
    }
    drag.to = [x, y];
    this.#draw();
  }

  #release({ offsetX: x, offsetY: y }) {
    if (!this.#drag) return;
    const { from, isLasso } = this.#drag;
    this.#drag = null;
    if (Math.hypot(x - from[0], y - from[1]) < 4) {
      this.#onSelect([this.#nearest(x, y)?.id].filter(Boolean));
    } else if (isLasso) {
      const isInside = (node) => (node.x - x) * (node.x - from[0]) <= 0 && (node.y - y) * (node.y - from[1]) <= 0;
      this.#onSelect(this.#visible.filter((node) => node.role !== "post" && isInside(node)).map((node) => node.id));
      this.#setLasso(false);
    }
  }
}

/** Nodes with no position go in rows beneath the map, and get all of it if there is nothing else to draw. */
function layOutTray(nodes, width, height, hasMap) {
  const [across, most] = [Math.max(50, width - TRAY_LABEL - 14), hasMap ? MOST_TRAY_HEIGHT : height - 70];
  const step = Math.min(hasMap ? TRAY_STEP : 2 * TRAY_STEP, 0.95 * Math.sqrt((across * most) / nodes.length));
  const columns = Math.floor(across / step);
  const top = hasMap ? height - (nodes.length && Math.ceil(nodes.length / columns) * step + 12) : 0;
  const firstY = (hasMap ? top + 6 : 52) + step / 2;
  nodes.forEach((node, index) => {
    node.x = TRAY_LABEL + ((index % columns) + 0.5) * step;
    node.y = firstY + Math.floor(index / columns) * step;
  });
  return { top, step, labelY: Math.max(firstY + 4, top + 16) };
}

function drawGrid(pen, { east, north, scale }, width, height) {
  const metres = roundUp(60 / scale);
  const step = metres * scale;
  pen.fillStyle = "#ffffff0a";
  for (let x = (width / 2 - east * scale) % step; x < width; x += step) pen.fillRect(Math.round(x), 0, 1, height);
  for (let y = (height / 2 + north * scale) % step; y < height; y += step) pen.fillRect(0, Math.round(y), width, 1);
  pen.fillStyle = colour("quiet");
  pen.fillRect(14, height - 12, step, 2);
  pen.fillText(metres < 1000 ? `${metres} m` : `${metres / 1000} km`, 14, height - 17);
}

function circle(path, { x, y }, radius) {
  path.moveTo(x + radius, y);
  path.arc(x, y, radius, 0, 2 * Math.PI);
}

function polygon(path, { x, y }, outline, size) {
  outline.forEach(([dx, dy], index) => path[index ? "lineTo" : "moveTo"](x + dx * size, y + dy * size));
  path.closePath();
}
