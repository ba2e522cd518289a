// The map: a flat projection, with no tiles, so it needs no internet.

import { paintGrid, paintLabels, paintLayer, paintNodes, paintPath, paintPins, paintRings } from "./paint.js";
import { ago, byId, colour, count, number, prepare, who } from "./text.js";

const METRES_PER_DEGREE = 111_195;
const [MARGIN, TRAY_STEP, TRAY_LABEL, MOST_TRAY_HEIGHT] = [36, 14, 110, 120];
/** A place is a stray if it is further from the fleet's middle than this, and than ten times as far as most. */
const STRAY_METRES = 100_000;
/** Every node's name shows once there are this many pixels between nodes. */
const NAME_SPACING = 45;
const DOUBLE_CLICK_MS = 500;
/** A ring that is further than this from its node, in pixels, gets a label of its own. */
const RING_APART = 12;
const MOST_RING_LABELS = 100;

export class FleetMap {
  #canvas = byId("map");
  #nodes = [];
  #byNumber = new Map();
  #rings = [];
  #layers = [];
  /** The node that is being looked at, and then those on its way to a post. */
  #path = [];
  #me = null;
  #selected = new Set();
  /** The node and the place of the alert that is being looked at. The place is null if it is not known. */
  #pin = null;
  #lastClick = null;
  /** Metres at the middle of the canvas, and pixels a metre. Until the user moves it, it fits the fleet. */
  #view = null;
  #isMoved = false;
  #drag = null;
  /** Where each finger is. */
  #pointers = new Map();
  #onSelect;
  /** A place amid the fleet. Others are measured from it, so a fleet across the 180th meridian stays in one piece. */
  #origin = [0, 0];
  #width = 0;
  #groundHeight = 0;
  #visible = [];

  /** `onSelect` is given some nodes, whether they were chosen by area, and the place of the ring if one was chosen. */
  constructor(onSelect) {
    this.#onSelect = onSelect;
    const canvas = this.#canvas;
    canvas.onpointerdown = (event) => this.#press(event);
    canvas.onpointermove = (event) => this.#move(event);
    canvas.onpointerup = canvas.onpointercancel = (event) => this.#release(event);
    canvas.onpointerleave = () => (byId("tip").hidden = true);
    canvas.onwheel = (event) => {
      event.preventDefault();
      this.#zoom(Math.exp(-event.deltaY / 400), event.offsetX, event.offsetY);
    };
    byId("zoom-in").onclick = () => (this.#centreOnSelected(), this.#zoom(1.6));
    byId("zoom-out").onclick = () => this.#zoom(1 / 1.6);
    byId("zoom-fit").onclick = () => ((this.#isMoved = false), this.#draw());
    byId("lasso").onclick = () => this.#setLasso(!canvas.classList.contains("selecting"));
    new ResizeObserver(() => this.#draw()).observe(canvas);
  }

  show(nodes, me, rings, layers, path) {
    if (!this.#isMoved) {
      const places = nodes.filter((node) => node.place).sort((a, b) => a.place[0] - b.place[0]);
      const own = places.length < 3 && places.find((node) => node.node === me);
      this.#origin = (own || places[places.length >> 1])?.place ?? layers[0]?.shapes[0]?.lines[0]?.[0] ?? [0, 0];
    }
    this.#nodes = nodes.map((node) => ({ ...node, metres: node.place && this.#project(node.place) }));
    this.#byNumber = new Map(this.#nodes.map((node) => [node.node, node]));
    this.#rings = rings.map(([node, place, acknowledged]) => ({ ...this.#byNumber.get(node), node, place, acknowledged, x: NaN, y: NaN, metres: place && this.#project(place) }));
    [this.#me, this.#layers, this.#path] = [me, layers, path];
    this.#draw();
  }

  /** With a `pin`, the map marks where an alert was raised, and not where its node is now. */
  select(ids, pin) {
    [this.#selected, this.#pin] = [new Set(pin ? [] : ids), pin];
    const only = pin ?? (ids.length === 1 && this.#byNumber.get(ids[0]));
    if (only?.place) this.#bringIntoView(only.place);
    this.#draw();
  }

  #bringIntoView(place) {
    const metres = this.#project(place);
    if (!this.#view) return;
    // Beneath a tall banner, the foot of the map can be off the screen.
    const spot = this.#locate(metres);
    if (this.#isInView(spot) && this.#canvas.getBoundingClientRect().top + spot.y < innerHeight) return;
    [this.#view.east, this.#view.north, this.#isMoved] = [...metres, true];
  }

  #project([latitude, longitude]) {
    const east = ((longitude - this.#origin[1] + 540) % 360) - 180;
    const shrink = Math.cos((this.#origin[0] * Math.PI) / 180);
    return [east * shrink * METRES_PER_DEGREE, (latitude - this.#origin[0]) * METRES_PER_DEGREE];
  }

  #locate(metres) {
    const { east, north, scale } = this.#view;
    return { x: this.#width / 2 + (metres[0] - east) * scale, y: this.#groundHeight / 2 - (metres[1] - north) * scale };
  }

  #isInView = ({ x, y }) => x > 0 && x < this.#width && y > 0 && y < this.#groundHeight;

  /** A wrong position must not shrink the fleet to a dot, so strays are left outside. */
  #fit(all) {
    const distances = all.map((metres) => Math.hypot(...metres)).sort((a, b) => a - b);
    const reach = Math.max(STRAY_METRES, 10 * distances[(distances.length - 1) >> 1]);
    const near = all.filter((metres) => Math.hypot(...metres) <= reach);
    const [[west, east], [south, north]] = [0, 1].map((axis) => {
      const values = near.map((metres) => metres[axis]).sort((a, b) => a - b);
      return [values[0] ?? 0, values.at(-1) ?? 0];
    });
    const [width, height] = [this.#width - 2 * MARGIN, this.#groundHeight - 2 * MARGIN];
    const scale = Math.min(width / (east - west + 100), height / (north - south + 100));
    return { east: (west + east) / 2, north: (south + north) / 2, scale: Math.max(scale, 1e-6) };
  }

  #draw() {
    const { pen, width, height } = prepare(this.#canvas);
    if (!width) return;
    const [placed, rings] = [this.#nodes, this.#rings].map((marks) => marks.filter((mark) => mark.metres));
    const unplaced = this.#nodes.filter((node) => !node.metres);
    const outlines = () => this.#layers.flatMap((layer) => layer.shapes.flatMap((shape) => shape.lines.flat()));
    const hasMap = placed.length + this.#layers.length > 0;
    const tray = layOutTray(unplaced, width, height, hasMap);
    [this.#width, this.#groundHeight] = [width, tray.top];
    if (!this.#isMoved) {
      this.#view = this.#fit(placed.length ? [...placed, ...rings].map((mark) => mark.metres) : outlines().map((at) => this.#project(at)));
    }
    for (const mark of [...placed, ...rings]) Object.assign(mark, this.#locate(mark.metres));
    const inView = placed.filter(this.#isInView);
    this.#visible = [...inView, ...unplaced];
    this.#tellOfOutside(placed.length - inView.length, rings.filter((ring) => !this.#isInView(ring)).length);

    if (hasMap) paintGrid(pen, this.#view, width, tray.top);
    const spacing = Math.sqrt((width * tray.top) / inView.length);
    paintPath(pen, this.#path.map(({ node, state }) => ({ ...this.#byNumber.get(node), state })));
    const labels = this.#layers.flatMap((layer) => paintLayer(pen, layer, (place) => this.#locate(this.#project(place))));
    const pins = this.#pin?.place ? [{ ...this.#byNumber.get(this.#pin.node), ...this.#pin, ...this.#locate(this.#project(this.#pin.place)) }] : [];
    const ringLabels = this.#ringLabels(pins, rings).filter(this.#isInView);
    paintLabels(pen, [...ringLabels, ...this.#labels(inView, labels.filter(this.#isInView), spacing)], inView, width);
    // Nodes and alerts come last, so that no name hides one.
    paintNodes(pen, inView, Math.min(4.5, Math.max(1.5, spacing / 6)), this.#selected);
    paintRings(pen, rings);
    paintPins(pen, pins);
    if (unplaced.length) this.#drawTray(pen, unplaced, tray, height);
    if (this.#drag?.isLasso) {
      const { from, to } = this.#drag;
      pen.strokeStyle = colour("blue");
      pen.strokeRect(from[0], from[1], to[0] - from[0], to[1] - from[1]);
    }
  }

  #drawTray(pen, unplaced, tray, height) {
    pen.fillStyle = colour("page");
    pen.fillRect(0, tray.top, this.#width, height);
    pen.fillStyle = colour("quiet");
    pen.fillText(`No position: ${number(unplaced.length)}`, 14, tray.labelY);
    paintNodes(pen, unplaced, tray.step / 5, this.#selected);
    const byNumber = new Map(unplaced.map((node) => [node.node, node]));
    const rings = this.#rings.filter((ring) => !ring.metres && byNumber.has(ring.node));
    paintRings(pen, rings.map((ring) => ({ ...byNumber.get(ring.node), acknowledged: ring.acknowledged })));
  }

  #isAtItsNode(ring) {
    const { x, y } = this.#byNumber.get(ring.node) ?? {};
    return Math.hypot(x - ring.x, y - ring.y) <= RING_APART;
  }

  #ringLabels(pins, rings) {
    const apart = rings.filter((ring) => !this.#isAtItsNode(ring)).sort((a, b) => a.acknowledged - b.acknowledged);
    const label = (ring) => ({ x: ring.x, y: ring.y, text: `alert from ${ring.name ?? who(ring)}`, tone: colour("text"), gap: 20 });
    return [...pins, ...apart.slice(0, MOST_RING_LABELS)].map(label);
  }

  #labels(nodes, ofLayers, spacing) {
    const [bright, quiet] = [colour("text"), colour("quiet")];
    const alerting = new Set(this.#rings.map((ring) => ring.node));
    const isChosen = ({ node }) => node === this.#me || (this.#selected.size === 1 && this.#selected.has(node));
    const name = (node) => (node.node === this.#me ? "this post" : (node.name ?? who(node)));
    const label = (tone, gap) => (node) => ({ x: node.x, y: node.y, text: name(node), tone, gap, isNeeded: tone === bright || node.role === "post" });
    const isNamed = (node) => node.name && (spacing >= NAME_SPACING || node.role === "post");
    return [
      ...nodes.filter(isChosen).map(label(bright, 18)),
      ...ofLayers,
      ...nodes.filter((node) => alerting.has(node.node) && !isChosen(node)).map(label(bright, 16)),
      ...nodes.filter((node) => isNamed(node) && !isChosen(node) && !alerting.has(node.node)).map(label(quiet, 11)),
    ];
  }

  #tellOfOutside(nodes, alerts) {
    const parts = [nodes && count(nodes, "node"), alerts && count(alerts, "alert")].filter(Boolean);
    byId("outside").textContent = parts.length ? `${parts.join(" and ")} outside this view` : "";
  }

  /** Whoever has picked a node and zooms in wants a closer look at that one. */
  #centreOnSelected() {
    const only = this.#selected.size === 1 && this.#visible.find((node) => node.metres && this.#selected.has(node.node));
    const metres = this.#pin?.place ? this.#project(this.#pin.place) : only?.metres;
    if (metres) [this.#view.east, this.#view.north] = metres;
  }

  #zoom(factor, x = this.#width / 2, y = this.#groundHeight / 2) {
    const view = this.#view;
    const scale = Math.min(20, Math.max(1e-5, view.scale * factor));
    view.east += (x - this.#width / 2) * (1 / view.scale - 1 / scale);
    view.north -= (y - this.#groundHeight / 2) * (1 / view.scale - 1 / scale);
    [view.scale, this.#isMoved] = [scale, true];
    this.#draw();
  }

  #setLasso(isOn) {
    this.#canvas.classList.toggle("selecting", isOn);
    byId("lasso").ariaPressed = isOn;
  }

  /** A node, or a ring, which may be far from the node that raised it. */
  #nearest(x, y) {
    const distance = (mark) => Math.hypot(mark.x - x, mark.y - y);
    return [...this.#visible, ...this.#rings].filter((mark) => distance(mark) < 18).sort((a, b) => distance(a) - distance(b))[0];
  }

  #press({ offsetX, offsetY, shiftKey, pointerId }) {
    const [at, isLasso] = [[offsetX, offsetY], shiftKey || this.#canvas.classList.contains("selecting")];
    this.#pointers.set(pointerId, at);
    this.#drag = this.#pointers.size === 1 ? { from: at, to: at, isLasso } : null;
    this.#canvas.setPointerCapture(pointerId);
  }

  #move({ offsetX: x, offsetY: y, pointerId }) {
    const drag = this.#drag;
    this.#showTip(!this.#pointers.size && this.#nearest(x, y), x, y);
    if (this.#pointers.size === 2) return this.#pinch(pointerId, [x, y]);
    // A finger never stays quite still, and a tap must not stop the map from fitting the fleet.
    if (!drag || !(drag.hasMoved ||= Math.hypot(x - drag.from[0], y - drag.from[1]) > 6)) return;
    if (!drag.isLasso) {
      this.#view.east -= (x - drag.to[0]) / this.#view.scale;
      this.#view.north += (y - drag.to[1]) / this.#view.scale;
      this.#isMoved = true;
    }
    this.#pointers.set(pointerId, (drag.to = [x, y]));
    this.#draw();
  }

  #pinch(pointerId, at) {
    const [before, [, other]] = [this.#pointers.get(pointerId), [...this.#pointers].find(([id]) => id !== pointerId)];
    const spread = ([x, y]) => Math.max(1, Math.hypot(x - other[0], y - other[1]));
    if (!before) return;
    this.#pointers.set(pointerId, at);
    this.#zoom(spread(at) / spread(before), ...other);
  }

  #showTip(mark, x, y) {
    const tip = byId("tip");
    tip.hidden = !mark;
    if (!mark) return;
    const heard = "acknowledged" in mark ? "raised an alert here" : mark.heardS == null ? "never heard" : `heard ${ago(mark.heardS)}`;
    tip.textContent = [who(mark), mark.isRetired && "retired", heard, mark.remark].filter(Boolean).join("\n");
    tip.style.left = `${Math.min(x + 14, this.#width - tip.offsetWidth)}px`;
    tip.style.top = `${Math.max(0, y - 46)}px`;
  }

  #release({ offsetX: x, offsetY: y, pointerId, type, timeStamp }) {
    const drag = this.#drag;
    this.#pointers.delete(pointerId);
    this.#drag = null;
    if (!drag || type === "pointercancel") return;
    // The first click of a double click opens a card, which can resize the map under the second.
    const last = this.#lastClick;
    const isSecond = last && timeStamp - last.timeStamp < DOUBLE_CLICK_MS && Math.hypot(x - last.x, y - last.y) < 10;
    this.#lastClick = drag.hasMoved ? null : { x, y, timeStamp };
    if (!drag.hasMoved) {
      const mark = this.#nearest(x, y);
      if (!isSecond) this.#onSelect(mark ? [mark.node] : [], false, mark && !this.#isAtItsNode(mark) ? { node: mark.node, place: mark.place } : null);
    } else if (drag.isLasso) {
      const isInside = (node) => (node.x - x) * (node.x - drag.from[0]) <= 0 && (node.y - y) * (node.y - drag.from[1]) <= 0;
      this.#onSelect(this.#visible.filter((node) => node.role !== "post" && isInside(node)).map((node) => node.node), true);
      this.#setLasso(false);
    }
  }
}

/** Nodes with no position go in rows beneath the map, and get all of it if there is nothing else to draw. */
function layOutTray(nodes, width, height, hasMap) {
  const [across, most] = [Math.max(50, width - TRAY_LABEL - 14), hasMap ? MOST_TRAY_HEIGHT : height - 34];
  const step = Math.min(hasMap ? TRAY_STEP : 2 * TRAY_STEP, 0.95 * Math.sqrt((across * most) / nodes.length));
  const columns = Math.floor(across / step);
  const top = hasMap ? height - (nodes.length && Math.ceil(nodes.length / columns) * step + 12) : 0;
  const firstY = (hasMap ? top + 6 : 16) + step / 2;
  nodes.forEach((node, index) => {
    node.x = TRAY_LABEL + ((index % columns) + 0.5) * step;
    node.y = firstY + Math.floor(index / columns) * step;
  });
  return { top, step, labelY: Math.max(firstY + 4, top + 16) };
}
