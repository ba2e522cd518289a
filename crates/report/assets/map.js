// Draws the waits, or one frame of the replay, on a canvas. replay.js decides which.

const ROLE_SIZES = { sensor: 1, truck: 1.45, drone: 1.7, post: 2.5 };
const ROLE_CORNERS = {
  post: [[0, -1], [1, 0], [0, 1], [-1, 0]],
  drone: [[0, -1.1], [1, 0.75], [-1, 0.75]],
  truck: [[-0.8, -0.8], [0.8, -0.8], [0.8, 0.8], [-0.8, 0.8]],
};
const MARGIN = 34;

class MeshMap {
  constructor(canvas, replay) {
    this.canvas = canvas;
    this.pen = canvas.getContext("2d");
    this.replay = replay;
    this.style = getComputedStyle(canvas);
    this.zoom = 1;
    const [least, most] = [[Infinity, Infinity], [-Infinity, -Infinity]];
    for (const { path } of replay.nodes) {
      path.forEach((along, index) => {
        least[index % 2] = Math.min(least[index % 2], along);
        most[index % 2] = Math.max(most[index % 2], along);
      });
    }
    this.centre = this.home = [0, 1].map((axis) => (least[axis] + most[axis]) / 2);
    this.extent = [0, 1].map((axis) => Math.max(most[axis] - least[axis], 1));
  }

  get pixelsPerUnit() {
    const room = [this.canvas.clientWidth, this.canvas.clientHeight].map((side) => Math.max(side - 2 * MARGIN, 1));
    return this.zoom * Math.min(room[0] / this.extent[0], room[1] / this.extent[1]);
  }

  panBy(rightPixels, downPixels) {
    this.centre = [this.centre[0] - rightPixels / this.pixelsPerUnit, this.centre[1] + downPixels / this.pixelsPerUnit];
  }

  // What lies this far right of the middle, and below it, stays where it is.
  zoomBy(factor, right = 0, down = 0) {
    this.panBy(-right, -down);
    this.zoom = Math.min(Math.max(this.zoom * factor, 1), 64);
    this.panBy(right, down);
    if (this.zoom === 1) this.centre = this.home;
    // A finger scrolls the page past the whole map, and moves a map that is zoomed in.
    this.canvas.style.touchAction = this.zoom === 1 ? "pan-y" : "none";
  }

  // The index of the nearest node that was last drawn within reach, or -1.
  nodeAt(x, y, reach) {
    const distances = this.spots.map((spot) => Math.hypot(spot[0] - x, spot[1] - y));
    const nearest = distances.reduce((best, distance, index) => (distance < distances[best] ? index : best), 0);
    return distances[nearest] < reach ? nearest : -1;
  }

  draw(view) {
    const { clientWidth: width, clientHeight: height } = this.canvas;
    [this.canvas.width, this.canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
    this.pen.scale(devicePixelRatio, devicePixelRatio);
    this.pen.lineJoin = this.pen.lineCap = "round";
    const scale = this.pixelsPerUnit;
    const toScreen = ([x, y]) => [width / 2 + (x - this.centre[0]) * scale, height / 2 - (y - this.centre[1]) * scale];
    const radius = Math.min(Math.max((55 * this.zoom) / Math.sqrt(view.nodes.length), 1.1), 4.5);
    this.spots = view.nodes.map((node) => toScreen(node.place));

    const ridges = this.replay.ridges.map((ridge) => ridge.map(toScreen));
    for (const thickness of [7, 4, 1]) this.strokeLines(ridges, "ridge", thickness * Math.max(radius, 2), 0.4);
    const areas = this.replay.areas.map(([name, outline]) => ({ name, outline: outline.map(toScreen) }));
    this.strokeLines(areas.map(({ outline }) => [...outline, outline[0]].filter(Boolean)), "quiet", 1, 0.45);
    for (const jammer of view.jammers) this.drawJammer(toScreen(jammer.centre), jammer.radius * scale);
    for (const poor of [false, true]) {
      const links = view.links.filter((link) => link.poor === poor).map(({ a, b }) => [this.spots[a], this.spots[b]]);
      this.strokeLines(links, poor ? "poor" : "link", radius / 4.5 + 0.3, 0.6);
    }
    for (const role of Object.keys(ROLE_SIZES)) this.drawNodes(view.nodes, role, radius);
    this.drawMarks(view.nodes, radius);
    for (const area of areas) this.drawName(area);
    for (const index of view.ringed) {
      this.use("text", 2);
      this.circle(this.spots[index], radius + 10);
      this.pen.stroke();
    }
    if (this.replay.toScale) this.drawScale(scale, height);
  }

  use(colour, thickness, opacity = 1) {
    this.pen.strokeStyle = this.pen.fillStyle = this.style.getPropertyValue(`--${colour}`);
    this.pen.lineWidth = thickness;
    this.pen.globalAlpha = opacity;
    this.pen.beginPath();
  }

  strokeLines(lines, colour, thickness, opacity) {
    this.use(colour, thickness, opacity);
    for (const line of lines) this.trace(line);
    this.pen.stroke();
  }

  trace(points) {
    points.forEach(([x, y], index) => (index ? this.pen.lineTo(x, y) : this.pen.moveTo(x, y)));
  }

  circle([x, y], radius) {
    this.pen.moveTo(x + radius, y);
    this.pen.arc(x, y, radius, 0, 2 * Math.PI);
  }

  drawJammer(centre, radius) {
    this.use("jam", 1, 0.16);
    this.circle(centre, radius);
    this.pen.fill();
    this.pen.globalAlpha = 0.7;
    this.pen.stroke();
  }

  drawNodes(nodes, role, radius) {
    const size = ROLE_SIZES[role] * (role === "sensor" ? radius : Math.max(radius, 2.2));
    for (const [level, indices] of Map.groupBy(nodes.keys(), (index) => nodes[index].level)) {
      this.use(level !== null ? `level-${level}` : role === "sensor" ? "link" : "text", 0);
      for (const index of indices.filter((index) => nodes[index].role === role)) {
        const [x, y] = this.spots[index];
        if (role === "sensor") this.circle([x, y], size);
        else this.trace(ROLE_CORNERS[role].map(([dx, dy]) => [x + dx * size, y + dy * size]));
      }
      this.pen.fill();
    }
  }

  drawMarks(nodes, radius) {
    this.use("task", Math.min(radius / 2, 1.5));
    nodes.forEach((node, index) => node.taskWaits && this.circle(this.spots[index], radius * (ROLE_SIZES[node.role] + 0.9)));
    this.pen.stroke();

    const arm = radius + 3;
    const crosses = this.spots
      .filter((_, index) => nodes[index].crossed)
      .flatMap(([x, y]) => [arm, -arm].map((rise) => [[x - arm, y - rise], [x + arm, y + rise]]));
    this.strokeLines(crosses, "broken", 2, 1);
  }

  drawName({ name, outline }) {
    const [xs, ys] = [0, 1].map((axis) => outline.map((corner) => corner[axis]));
    this.use("text", 0);
    this.pen.font = `12px ${this.style.fontFamily}`;
    const left = (Math.min(...xs) + Math.max(...xs) - this.pen.measureText(name).width) / 2;
    this.pen.fillText(name, left, Math.max(Math.min(...ys) - 5, 14));
  }

  drawScale(pixelsPerMetre, height) {
    const power = 10 ** Math.floor(Math.log10(120 / pixelsPerMetre));
    const metres = [5, 2, 1].map((times) => times * power).find((length) => length * pixelsPerMetre <= 120);
    this.strokeLines([[[14, height - 12], [14 + metres * pixelsPerMetre, height - 12]]], "quiet", 1.5, 1);
    this.pen.font = `11px ${this.style.fontFamily}`;
    this.pen.fillText(metres < 1000 ? `${metres} m` : `${metres / 1000} km`, 14, height - 18);
  }
}
