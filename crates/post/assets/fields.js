// The numbers in readings: the map's colours, one node's charts, and the rules.

import { call, get, inWords } from "./api.js";
import { drawFrame } from "./chart.js";
import { ago, button, byId, colour, count, duration, element, fill, note, prepare, roundUp, who } from "./text.js";

const LEVELS = 5;
/** An older value says little of the fire now, so its node stays grey. */
const STALE_S = 3600;
const MOST_HIGHEST = 10;
const POINTS = 180;
/** A chart's line never crosses a longer time with no reading, however rare the readings are. */
const SILENCE_S = 1800;
const [LEFT, TOP, BOTTOM, RIGHT] = [52, 6, 18, 4];

/** Each canvas, with what it shows. */
let charts = [];
new ResizeObserver(() => charts.forEach(draw)).observe(byId("history"));

export const rulePath = (rule) => `/v1/post/rules/${encodeURIComponent(rule)}`;

const figure = (value) => String(Number(value.toPrecision(12)));

/** As for a rule, capitals count only where a node has the field's own spelling. */
async function fetchValues(field) {
  const others = [...byId("colour-by").options].map(({ value }) => value).filter((name) => name !== field && name.toLowerCase() === field.toLowerCase());
  const lists = await Promise.all([...others, field].map((name) => get(`/v1/post/fields/${encodeURIComponent(name)}`)));
  return { nodes: lists.flatMap(({ nodes }) => nodes) };
}

/** A history that cannot be read must not take the rest of the page with it. */
export async function fetchFields(node) {
  const [field, spanS] = [byId("colour-by").value, Number(byId("history-span").value)];
  const stepS = spanS > 86_400 ? 3600 * Math.ceil(spanS / POINTS / 3600) : spanS / POINTS;
  const [{ fields }, { rules, unread = {}, warnings = {} }, values, history] = await Promise.all([
    get("/v1/post/fields"),
    get("/v1/post/rules"),
    field && fetchValues(field).catch(() => ({ nodes: [] })),
    node && get("/v1/post/history", { node, span_s: spanS, step_s: stepS }).catch((error) => ({ fields: {}, problem: inWords(error) })),
  ]);
  return { names: Object.keys(fields), rules, unread, warnings, field, values: values.nodes, history, spanS, stepS };
}

/** Returns the nodes, each with a `tone` and a `remark` if the map is coloured by a field. */
export function colourByField(nodes, { field, values }) {
  byId("field-legend").hidden = byId("highest").hidden = !field;
  if (!field) return nodes;
  const fresh = new Map(values.filter(({ s_ago }) => s_ago < STALE_S).map((it) => [it.node, it]));
  const [least, most] = extent([...fresh.values()].map((it) => it.value));
  // Equal steps, so that one hot sensor among thousands has a colour to itself.
  const step = (most - least) / LEVELS;
  const levelOf = (value) => (value == null ? "none" : Math.min(LEVELS - 1, Math.floor((value - least) / step) || 0));
  const coloured = nodes.map((node) => {
    const { value, s_ago } = fresh.get(node.node) ?? {};
    return { ...node, tone: `level-${levelOf(value)}`, remark: value == null ? `no recent ${field}` : `${field} ${figure(value)}, ${ago(s_ago)}` };
  });
  const entry = (level, label) => {
    const made = element("li", {}, `${label} `, element("b", {}, coloured.filter(({ tone }) => tone === `level-${level}`).length));
    made.style.setProperty("--tone", `var(--level-${level})`);
    return made;
  };
  const label = (level) => (step ? `${figure(least + level * step)} to ${figure(least + (level + 1) * step)}` : figure(least));
  const levels = Array.from({ length: fresh.size && (step ? LEVELS : 1) }, (_, level) => entry(level, label(level)));
  fill(byId("field-legend"), [...levels, entry("none", "none in the last hour")]);
  const highest = coloured.filter(({ node }) => fresh.has(node)).sort((a, b) => fresh.get(b.node).value - fresh.get(a.node).value);
  const peak = (node) => element("li", {}, button("link", "locate", node.node, who(node)), " ", note(node.remark));
  const rest = highest.slice(MOST_HIGHEST, MOST_HIGHEST + 1).map(({ node }) => `and ${count(highest.length - MOST_HIGHEST, "more node")}, at up to ${figure(fresh.get(node).value)}`);
  fill(byId("highest"), [...highest.slice(0, MOST_HIGHEST).map(peak), ...rest.map((words) => element("li", {}, note(words)))]);
  return coloured;
}

export function showFields({ names, rules, unread, warnings, field, history, spanS, stepS }, title) {
  const option = (value, label) => element("option", { value }, label);
  const choices = [...new Set([...names, field || []].flat())].sort();
  const chosen = byId("colour-by").value;
  fill(byId("colour-by"), [option("", "Colour: last heard"), ...choices.map((name) => option(name, `Colour: ${name}`))]);
  if (byId("colour-by").value !== chosen) byId("colour-by").value = chosen;
  const rule = (text) => element("li", { className: "pill" }, `${text} `, Object.assign(button("link control", "removeRule", text, "×"), { ariaLabel: `Remove ${text}` }));
  fill(byId("rules"), rules.length ? rules.map(rule) : [element("li", {}, note("There are none."))]);
  const unjudged = ([text, it]) => element("li", {}, `${text} could not judge ${count(it.count, "reading")}. The last is from node ${parseInt(it.last)}: ${it.cause}.`);
  const idle = ([text, warning]) => element("li", {}, `${text} cannot be met so far: ${warning}.`);
  fill(byId("unjudged"), [...Object.entries(unread).map(unjudged), ...Object.entries(warnings).map(idle)]);

  byId("history-card").hidden = !history;
  if (!history) return;
  if (byId("history-title").textContent !== `History of ${title}`) byId("history-point").textContent = "";
  byId("history-title").textContent = `History of ${title}`;
  const series = Object.entries(history.fields);
  const range = (points) => [...new Set(extentOf(points).map(figure))].join(" to ");
  const caption = (name, points) => element("figcaption", {}, element("b", { className: "body" }, name), note(range(points)));
  const figures = [...byId("history").children];
  // A canvas that has been drawn on never equals a new one, so these are kept by hand.
  figures.splice(series.length).forEach((spare) => spare.remove());
  charts = series.map(([name, points], index) => {
    const made = figures[index] ?? byId("history").appendChild(element("figure", {}, "", element("canvas", { role: "img" })));
    made.firstChild.replaceWith(caption(name, points));
    made.lastChild.ariaLabel = `${name} over time`;
    return { name, canvas: made.lastChild, points, spanS, stepS };
  });
  charts.forEach(draw);
  byId("history-note").textContent = history.problem ?? (series.length ? "" : "No reading with a number has come in this time.");
}

export async function addRule() {
  try {
    await call("PUT", rulePath(byId("rule").value));
    byId("rule").value = byId("rule-problem").textContent = "";
  } catch (error) {
    byId("rule-problem").textContent = inWords(error);
  }
}

const extent = (values) => values.reduce(([least, most], value) => [Math.min(least, value), Math.max(most, value)], [Infinity, -Infinity]);
const extentOf = (points) => extent(points.flatMap(({ min, max }) => [min, max]));

/** A point has the readings of a step, which began `startS` ago. */
function during(startS, stepS) {
  if (startS <= stepS) return `within the last ${duration(startS)}`;
  return duration(startS - stepS) === duration(startS) ? ago(startS) : `${duration(startS - stepS)} to ${ago(startS)}`;
}

/** The line is the mean, and the band runs from the least to the most, so that a short peak still shows in a week. */
function draw({ name, canvas, points, spanS, stepS }) {
  const { pen, width, height } = prepare(canvas);
  const [least, most] = extentOf(points);
  const unit = roundUp((most - least) / 4 || 1);
  const bottom = unit * Math.floor(least / unit);
  const top = Math.max(bottom + unit, unit * Math.ceil(most / unit));
  const left = Math.max(LEFT, ...[bottom, top].map((value) => pen.measureText(figure(value)).width + 8));
  const x = (age) => width - RIGHT - (width - RIGHT - left) * Math.min(1, age / spanS);
  const middle = (startS) => (x(startS) + x(Math.max(0, startS - stepS))) / 2;
  const y = (value) => TOP + ((height - TOP - BOTTOM) * (top - value)) / (top - bottom);
  drawFrame(pen, { left, width, height, spanS }, [bottom, top].map((value) => [figure(value), y(value)]));

  canvas.onpointermove = canvas.onpointerdown = ({ offsetX }) => {
    const { s_ago, min, mean, max } = points.reduce((best, it) => (Math.abs(middle(it.s_ago) - offsetX) < Math.abs(middle(best.s_ago) - offsetX) ? it : best));
    const spread = min < max ? ` (from ${figure(min)} to ${figure(max)})` : "";
    byId("history-point").textContent = `${name} was ${Number(mean.toPrecision(6))}${spread}, ${during(s_ago, stepS)}`;
  };

  // A silence is left as a gap, and not drawn over.
  const gaps = points.slice(1).map((point, index) => points[index].s_ago - point.s_ago);
  const usualS = gaps.length > 1 ? gaps.toSorted((a, b) => a - b)[(gaps.length - 1) >> 1] : 0;
  const longestS = Math.max(1.5 * stepS, Math.min(4 * usualS, SILENCE_S));
  const line = new Path2D();
  Object.assign(pen, { fillStyle: `${colour("ember")}55`, strokeStyle: colour("ember"), lineWidth: 2, lineJoin: "round", lineCap: "round" });
  points.forEach(({ s_ago, min, mean, max }, index) => {
    const across = Math.max(2, x(0) - x(stepS));
    pen.fillRect(middle(s_ago) - across / 2, y(max), across, y(min) - y(max));
    if (!(gaps[index - 1] <= longestS)) line.moveTo(middle(s_ago) - 1, y(mean));
    line.lineTo(middle(s_ago), y(mean));
  });
  pen.stroke(line);
}
