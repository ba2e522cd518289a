// Alerts: the banner, the title and the sound until an operator acknowledges them, and the list of older ones.

import { ago, body, button, byId, count, duration, element, excerpt, fill, note, number, repeatMark, who } from "./text.js";

const BEEP_EVERY_MS = 2000;
/** A finger that is on its way to one button must not acknowledge the alert that has just taken its place. */
const SETTLE_MS = 700;

const audio = new AudioContext();
let [isRinging, beepedAt] = [false, 0];
/** The rows of the banner, as it last showed them. */
let lineUp = [];
let settled;
const wantsSound = () => localStorage.getItem("sound") !== "off";

export function showBanner({ banner, unacknowledged }, postName) {
  isRinging = unacknowledged > 0;
  byId("banner").hidden = !isRinging;
  document.title = isRinging ? `ALERT (${number(unacknowledged)}) ${who(banner[0].latest)} · ${postName}` : postName;
  const before = lineUp;
  lineUp = arrange(banner);
  if (before.some((row, index) => nameOf(row) !== nameOf(lineUp[index]))) {
    byId("banner").classList.add("settling");
    clearTimeout(settled);
    settled = setTimeout(() => byId("banner").classList.remove("settling"), SETTLE_MS);
  }
  if (!isRinging) return;
  const shown = banner.flatMap((row) => row.numbers);
  const nodes = new Set(banner.map((row) => row.latest.node)).size;
  const remarks = [nodes > 2 && `from ${number(nodes)} nodes`, shown.length < unacknowledged && `${number(shown.length)} shown`];
  const all = button("", "acknowledgeAll", shown.join(" "), "Acknowledge all");
  fill(byId("banner-head"), [element("h2", {}, count(unacknowledged, "new alert")), note(remarks.filter(Boolean).join(", ")), ...(banner.length > 1 ? [all] : [])]);
  fill(byId("banner-rows"), lineUp.map(bannerRow));
}

/** A row's oldest alert names it, since more of the same can join it. */
const nameOf = (row) => row?.numbers.at(-1);

/** Rows keep their order. A node's first goes on top and its others below, so a noisy node buries no other's alert. */
function arrange(banner) {
  const byName = new Map(banner.map((row) => [nameOf(row), row]));
  const kept = lineUp.map((row) => byName.get(nameOf(row))).filter(Boolean);
  const [nodes, first, further] = [new Set(kept.map((row) => row.latest.node)), [], []];
  for (const row of banner.filter((row) => !kept.includes(row))) {
    (nodes.has(row.latest.node) ? further : first).push(row);
    nodes.add(row.latest.node);
  }
  return [...first, ...kept, ...further];
}

function bannerRow({ latest, numbers }) {
  const times = numbers.length > 1 ? `, ${number(numbers.length)} times` : "";
  return element(
    "li",
    {},
    source(latest),
    element("div", { className: "words" }, words(latest.body), " ", repeatMark(latest), note(ago(latest.raised_s_ago) + times)),
    button("", "acknowledge", numbers.join(" "), "Acknowledge"),
  );
}

/** A sensor's JSON object reads as its fields, each as it was written. */
function words(said) {
  try {
    const fields = JSON.parse(said.text, (_, value, { source }) => (typeof value === "number" ? JSON.rawJSON(source) : value));
    const field = ([name, value]) => `${name}: ${typeof value === "string" ? value : JSON.stringify(value)}`;
    if (fields.constructor === Object && Object.keys(fields).length) return body(Object.entries(fields).map(field).join(" · "));
  } catch {
    // It is plain text, or cut short.
  }
  return excerpt(said);
}

function source(alert) {
  return button("link", "locate", JSON.stringify([alert.node, alert.latitude, alert.longitude]), who(alert));
}

/** `listed` is every alert, or one node's. Without it, each node has one line. */
export function showAlerts(alarms, listed, { node, hasMore }) {
  const entries = listed ? listed.map((alert) => entry(alert)) : alarms.map((alarm) => entry(alarm.latest, alarm.count));
  byId("alerts-title").textContent = node ? `Alerts from node ${node}` : listed ? "Every alert" : "Alerts, by node";
  byId("alerts-mode").textContent = listed ? "By node" : "Show all";
  const older = hasMore ? [element("li", {}, button("", "olderAlerts", "", "Older"))] : [];
  fill(byId("alerts"), entries.length ? [...entries, ...older] : [element("li", {}, note("None has come."))]);
}

function entry(alert, ofNode = 1) {
  const heading = element("div", { className: "row" }, source(alert), note(ago(alert.raised_s_ago)));
  const others = ofNode > 1 ? button("link note", "select", alert.node, `${number(ofNode - 1)} earlier`) : null;
  const footing = element("div", { className: "row" }, note(whereRaised(alert)), repeatMark(alert), others);
  return element("li", { className: alert.acknowledged ? "" : "new" }, heading, words(alert.body), footing);
}

function whereRaised({ latitude, longitude, position_s_before }) {
  if (latitude == null) return "position not known";
  const staleness = position_s_before >= 1 ? `, as of ${duration(position_s_before)} before` : "";
  return `${latitude.toFixed(5)}, ${longitude.toFixed(5)}${staleness}`;
}

/** Call it often. */
export function sound() {
  const isBlocked = wantsSound() && audio.state !== "running";
  const textContent = isBlocked ? "Tap to allow sound" : wantsSound() ? "Sound on" : "Sound off";
  if (byId("sound").textContent !== textContent) Object.assign(byId("sound"), { textContent, className: isBlocked ? "wanting" : "" });
  if (!isRinging || !wantsSound() || isBlocked || performance.now() - beepedAt < BEEP_EVERY_MS) return;
  beepedAt = performance.now();
  [880, 660].forEach((frequency, index) => {
    const tone = new OscillatorNode(audio, { frequency, type: "triangle" });
    tone.connect(audio.destination);
    tone.start(audio.currentTime + 0.25 * index);
    tone.stop(audio.currentTime + 0.25 * (index + 1));
  });
}

// The banner covers the top of the page, so whatever is brought into view must stop below it.
new ResizeObserver(() => document.documentElement.style.setProperty("--banner", `${byId("banner").offsetHeight}px`)).observe(byId("banner"));

// A browser lets a page make sound only once somebody has touched it.
for (const touch of ["click", "keydown"]) addEventListener(touch, () => audio.resume());
byId("sound").onclick = ({ target }) => target.className || localStorage.setItem("sound", wantsSound() ? "off" : "on");
