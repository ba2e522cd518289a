// Drawing what is on the map. Everything here has its `x` and `y` on the canvas already.

import { colour, roundUp } from "./text.js";

/** The upper end of each colour's span, in seconds. The colour after the last is for nodes never heard. */
export const BANDS = [[45, "under 45 s"], [600, "10 min"], [3600, "1 hour"], [Infinity, "longer"], [null, "never"]];
export const bandOf = (heardS) => BANDS.findIndex(([limit]) => (heardS == null ? limit == null : heardS < limit));

/** Each outline is in units of a sensor's radius. */
const OUTLINES = {
  drone: [[0, -2], [1.8, 1.3], [-1.8, 1.3]],
  truck: [[-1.3, -1.3], [1.3, -1.3], [1.3, 1.3], [-1.3, 1.3]],
  post: [[0, -2.5], [2.5, 0], [0, 2.5], [-2.5, 0]],
  retired: [[0, -0.4], [1, -1.4], [1.4, -1], [0.4, 0], [1.4, 1], [1, 1.4], [0, 0.4], [-1, 1.4], [-1.4, 1], [-0.4, 0], [-1.4, -1], [-1, -1.4]],
};
/** Those that matter most are painted last, and so lie on top. */
const TONES = [...BANDS.map((_, band) => `heard-${band}`).reverse(), ...["none", 0, 1, 2, 3, 4].map((level) => `level-${level}`)];
const MOST_LABELS = 300;

/** One path for each colour, which is what keeps thousands of nodes quick. */
export function paintNodes(pen, nodes, radius, selected) {
  const [sensors, others, chosen] = [TONES.map(() => new Path2D()), TONES.map(() => new Path2D()), new Path2D()];
  for (const node of nodes) {
    const [outline, tone] = [OUTLINES[node.isRetired ? "retired" : node.role], TONES.indexOf(node.tone ?? `heard-${node.band ?? bandOf(node.isRetired ? null : node.heardS)}`)];
    if (outline) polygon(others[tone], node, outline, Math.max(radius, 2.4));
    else circle(sensors[tone], node, radius);
    if (selected.has(node.node)) circle(chosen, node, selected.size > 1 ? radius + 2 : 15);
  }
  Object.assign(pen, { lineWidth: 1, strokeStyle: colour("text") });
  for (const paths of [sensors, others]) {
    for (const [tone, path] of paths.entries()) {
      pen.fillStyle = colour(TONES[tone]);
      pen.fill(path);
      if (paths === others && TONES[tone] !== `heard-${bandOf(null)}`) pen.stroke(path);
    }
  }
  pen.strokeStyle = colour("blue");
  pen.stroke(chosen);
}

export function paintRings(pen, rings) {
  const [fresh, seen] = [new Path2D(), new Path2D()];
  for (const ring of rings) circle(ring.acknowledged ? seen : fresh, ring, 11);
  Object.assign(pen, { strokeStyle: colour("bad"), fillStyle: "#ff5c6c70", lineWidth: 1.2 });
  pen.stroke(seen);
  pen.lineWidth = 3;
  pen.fill(fresh);
  pen.stroke(fresh);
  pen.lineWidth = 1;
}

/** A hop from a node that is not heard is dashed, in red. */
export function paintPath(pen, hops) {
  hops.slice(1).forEach((to, index) => {
    const from = hops[index];
    if (!from.metres || !to.metres) return;
    Object.assign(pen, { strokeStyle: colour(from.state === "heard" ? "quiet" : "bad"), lineWidth: 2 });
    pen.setLineDash(from.state === "heard" ? [] : [6, 5]);
    pen.stroke(new Path2D(`M${from.x} ${from.y}L${to.x} ${to.y}`));
  });
  pen.setLineDash([]);
}

/** Marks the alert that is being looked at, whose ring may have left the map by now. */
export function paintPins(pen, pins) {
  const path = new Path2D();
  for (const pin of pins) [2, 16].forEach((radius) => circle(path, pin, radius));
  Object.assign(pen, { strokeStyle: colour("blue"), lineWidth: 2 });
  pen.stroke(path);
  pen.lineWidth = 1;
}

/** Returns the layer's labels. */
export function paintLayer(pen, { tone, shapes }, locate) {
  Object.assign(pen, { strokeStyle: tone, fillStyle: `${tone}14`, lineWidth: 2, lineJoin: "round" });
  return shapes.flatMap(({ label, isArea, lines }) => {
    const [path, located] = [new Path2D(), lines.map((line) => line.map(locate))];
    for (const line of located) {
      if (line.length === 1) circle(path, line[0], 4);
      else line.forEach(({ x, y }, index) => path[index ? "lineTo" : "moveTo"](x, y));
    }
    if (isArea) pen.fill(path, "evenodd");
    pen.stroke(path);
    const top = located.flat().reduce((best, point) => (!best || point.x + point.y < best.x + best.y ? point : best), null);
    return top && label != null ? [{ x: top.x - 4, y: top.y + (isArea ? 11 : 0), text: String(label), tone }] : [];
  });
}

/** The first come first. Each goes where it covers no other, and none of the `dots`. Failing that, only one that `isNeeded` may lie among dots. */
export function paintLabels(pen, labels, dots, width) {
  const taken = [];
  Object.assign(pen, { strokeStyle: colour("ground"), lineWidth: 3, lineJoin: "round" });
  for (const { x, y: level, text, tone, gap = 10, isNeeded = true } of labels.slice(0, MOST_LABELS)) {
    const across = pen.measureText(text).width;
    const middle = Math.max(0, Math.min(x - across / 2, width - across));
    const spots = [[x + gap, level], [x - gap - across, level], [middle, level + gap + 3], [middle, level - gap - 3]];
    const isFree = ([left, y]) => left >= 0 && left + across <= width && !taken.some((box) => Math.abs(box.y - y) < 13 && left < box.right && box.left < left + across);
    const isClear = ([left, y]) => !dots.some((dot) => Math.abs(dot.y - y) < 12 && dot.x > left - 7 && dot.x < left + across + 7);
    const free = spots.filter(isFree);
    const [left, y] = free.find(isClear) ?? (isNeeded ? free[0] : null) ?? [];
    if (left == null) continue;
    taken.push({ left: left - 4, right: left + across + 4, y });
    pen.fillStyle = tone;
    pen.strokeText(text, left, y + 4);
    pen.fillText(text, left, y + 4);
  }
  pen.lineWidth = 1;
}

export function paintGrid(pen, { east, north, scale }, width, height) {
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
