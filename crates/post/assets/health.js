// The fleet's health, with the nodes that need attention first.

import { ago, button, byId, duration, element, fill, note, number, who } from "./text.js";

const STATES = { silent: "silent", revoked: "revoked", heard: "heard", never_heard: "never heard here" };

export function showHealth({ counts, nodes }, hasMore) {
  const pills = Object.keys(STATES).filter((state) => counts[state]).map((state) => pill(state, `${number(counts[state])} `));
  fill(byId("health-counts"), pills);
  fill(byId("health"), nodes.map(row));
  byId("more-health").hidden = !hasMore;
}

const pill = (state, count = "") => element("span", { className: `pill node-${state}` }, count + STATES[state]);

function row(node) {
  const { health } = node;
  const cells = [
    button("link", "locate", JSON.stringify([node.node]), who(node)),
    pill(node.state),
    node.heard_s_ago == null ? "" : ago(node.heard_s_ago),
  ];
  if (health) {
    const gauges = Object.entries(health.gauges).map(([name, value]) => `${name} ${value}`);
    const backlog = health.backlog ? `${number(health.backlog)}, oldest ${duration(health.oldest_s)}` : "none";
    cells.push(`${health.store_percent}%`, backlog, number(health.neighbours), health.version, gauges.join(", "), note(ago(node.health_s_ago)));
  }
  const none = health ? null : element("td", { colSpan: 6 }, note("no figures have come"));
  return element("tr", {}, ...cells.map((cell) => element("td", {}, cell)), none);
}
