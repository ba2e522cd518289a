// The list of alerts, and how one alert reads.

import { ago, body, button, byId, element, excerpt, fill, note, number, repeatMark, wherePlaced, who } from "./text.js";

const namesIn = (json) => [...json.matchAll(/"(?:[^"\\]|\\.)*"(\s*:)?/g)].filter(([, colon]) => colon).length;

/** A sensor's JSON object reads as its fields, each as it was written. One that repeats a name stays as it is, since parsing would drop a value. */
export function words(said) {
  try {
    const fields = JSON.parse(said.text, (_, value, { source }) => (typeof value === "number" ? JSON.rawJSON(source) : value));
    const field = ([name, value]) => `${name}: ${typeof value === "string" ? value : JSON.stringify(value)}`;
    const isWhole = namesIn(said.text) === namesIn(JSON.stringify(fields));
    if (isWhole && fields.constructor === Object && Object.keys(fields).length) return body(Object.entries(fields).map(field).join(" · "));
  } catch {
    // It is plain text, or cut short.
  }
  return excerpt(said);
}

export function source(alert) {
  return button("link", "locateAlert", JSON.stringify([alert.node, alert.latitude, alert.longitude]), who(alert));
}

/** `listed` is every alert, or one node's. Without it, each node has one line. */
export function showAlerts(alarms, listed, { node, hasMore }) {
  const entries = (listed?.map((shown) => ({ shown })) ?? alarms).map(entry);
  byId("alerts-title").textContent = node ? `Alerts from node ${node}` : listed ? "Every alert" : "Alerts, by node";
  byId("alerts-mode").textContent = listed ? "By node" : "Show all";
  const older = hasMore ? [element("li", {}, button("", "olderAlerts", "", "Older"))] : [];
  fill(byId("alerts"), entries.length ? [...entries, ...older] : [element("li", {}, note("None has come."))]);
}

/** A node's line has its other alerts behind it. */
function entry({ shown: alert, count = 1, unacknowledged = 0, is_latest }) {
  const heading = element("div", { className: "row" }, source(alert), note(ago(alert.raised_s_ago, alert.may_be_older)));
  const waiting = unacknowledged > 1 ? ` (${number(unacknowledged - 1)} waiting)` : "";
  const others = count > 1 ? button("link note", "select", alert.node, `${number(count - 1)} ${is_latest ? "earlier" : "more"}${waiting}`) : null;
  const by = alert.acknowledged_by;
  const seen = by && note(`acknowledged ${by.name ? `by ${by.name} ` : ""}at post ${by.post}`);
  const footing = element("div", { className: "row" }, note(wherePlaced(alert)), repeatMark(alert), others);
  return element("li", { className: alert.acknowledged ? "" : "new" }, heading, words(alert.body), footing, seen);
}
