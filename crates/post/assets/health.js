// The fleet's health, with the nodes that need attention first.

import { ago, button, byId, duration, element, fill, note, number, who } from "./text.js";

const STATES = { silent: "silent", revoked: "revoked", heard: "heard", never_heard: "never heard", retired: "retired" };

/** Every gauge that has been seen, so that its button stays while the list is narrowed. */
const gaugeNames = new Set();

/** `narrowed` has the `state` and the `lowest` gauge that the user has chosen, if any. */
export function showHealth({ counts, nodes, cut_off }, narrowed, hasMore) {
  const choice = (className, action, subject, isChosen, label) => Object.assign(button(className, action, subject, label), { ariaPressed: isChosen });
  const states = Object.keys(STATES).filter((state) => counts[state] || state === narrowed.state);
  const ofState = (state) => choice(`pill node-${state}`, "healthState", state, state === narrowed.state, `${number(counts[state])} ${STATES[state]}`);
  fill(byId("health-counts"), states.map(ofState));
  nodes.flatMap(({ health }) => Object.keys(health?.gauges ?? {})).forEach((name) => gaugeNames.add(name));
  fill(byId("health-gauges"), [...gaugeNames].map((name) => choice("pill", "lowest", name, name === narrowed.lowest, `lowest ${name}`)));
  const cause = (it) => element("li", {}, `${number(it.behind)} silent behind `, button("link bad", "locate", it.node, who(it)));
  fill(byId("health-causes"), cut_off.map(cause));
  fill(byId("health"), nodes.map(row));
  byId("more-health").hidden = !hasMore;
}

const linkTo = (hop) => button(hop.state === "heard" ? "link" : "link bad", "locate", hop.node, who(hop));

function explainSilence({ state, path, nearest_heard }) {
  if (state !== "silent" || !path.length) return null;
  const nearest = path.find((hop) => hop.node === nearest_heard);
  return element("div", { className: "note" }, ...(nearest ? ["nearest still heard: ", linkTo(nearest)] : ["none of its path is heard"]));
}

/** A node's last way to a post, if any of it is known. */
export function pathInWords(node) {
  if (!node?.path.length) return null;
  const rest = node.path.at(-1).role === "post" ? null : note(" → not known");
  return [...node.path.flatMap((hop) => [" → ", linkTo(hop)]), rest, explainSilence(node)];
}

function row(node) {
  const { health } = node;
  const stopped = node.readings_have_stopped ? element("div", { className: "note" }, `no reading for ${duration(node.reading_s_ago)}`) : null;
  const cells = [
    button("link", "locate", node.node, who(node)),
    element("div", {}, element("span", { className: `pill node-${node.state}` }, STATES[node.state]), explainSilence(node), stopped),
    node.heard_s_ago == null ? "" : ago(node.heard_s_ago),
  ];
  if (health) {
    const gauges = Object.entries(health.gauges).map(([name, value]) => `${name} ${value}`);
    const backlog = health.backlog ? `${number(health.backlog)}, oldest ${duration(health.oldest_s)}` : "none";
    cells.push(`${health.store_percent}%`, backlog, number(health.neighbours), `${health.awake_percent ?? 100}%`, health.version, gauges.join(", "), note(ago(node.health_s_ago)));
  }
  const none = health ? null : element("td", { colSpan: 7 }, note("no figures have come"));
  return element("tr", {}, ...cells.map((cell) => element("td", {}, cell)), none);
}
