// Backlog and throughput over time.

import { byId, colour, duration, prepare, roundUp } from "./text.js";

const [LEFT, TOP, BOTTOM] = [44, 6, 16];

let redraw = () => {};
new ResizeObserver(() => redraw()).observe(byId("charts"));

/** `history` is oldest first, each sample with its age in seconds. */
export function drawCharts(history, spanS) {
  const level = (name) => history.map(([age, sample]) => [age, sample[name]]);
  const rate = (name) =>
    history.slice(1).map(([age, sample], index) => {
      const [earlierAge, earlier] = history[index];
      // The totals start again when the node reopens its store.
      return [age, Math.max(0, sample[name] - earlier[name]) / (earlierAge - age)];
    });
  redraw = () => {
    draw(byId("backlog"), spanS, { ember: level("owed"), blue: level("unread") });
    draw(byId("throughput"), spanS, { ember: rate("delivered"), blue: rate("accepted") });
  };
  redraw();
}

function draw(canvas, spanS, lines) {
  const { pen, width, height } = prepare(canvas);
  const top = 2 * roundUp(Math.max(2, ...Object.values(lines).flat().map(([, value]) => value)) / 2);
  const x = (age) => width - ((width - LEFT) * age) / spanS;
  const y = (value) => TOP + (height - TOP - BOTTOM) * (1 - value / top);

  const mark = (value) => [value.toLocaleString("en", { notation: "compact" }), y(value)];
  drawFrame(pen, { left: LEFT, width, height, spanS }, [0, top / 2, top].map(mark));

  for (const [name, points] of Object.entries(lines).reverse().filter(([, points]) => points.length)) {
    const path = new Path2D();
    points.forEach(([age, value]) => path.lineTo(x(age), y(value)));
    Object.assign(pen, { strokeStyle: colour(name), fillStyle: colour(name), lineWidth: 1.7, lineJoin: "round" });
    pen.stroke(path);
    path.lineTo(x(points.at(-1)[0]), y(0));
    path.lineTo(x(points[0][0]), y(0));
    pen.globalAlpha = 0.1;
    pen.fill(path);
    pen.globalAlpha = 1;
  }
}

/** Draws the time axis, and a line at the height of each mark, with its label. */
export function drawFrame(pen, { left, width, height, spanS }, marks) {
  pen.textAlign = "right";
  for (const [label, y] of marks) {
    pen.fillStyle = colour("edge");
    pen.fillRect(left, Math.round(y), width, 1);
    pen.fillStyle = colour("quiet");
    pen.fillText(label, left - 6, y + 4);
  }
  pen.fillText("now", width, height - 2);
  pen.textAlign = "left";
  pen.fillText(`${duration(spanS)} ago`, left, height - 2);
}
