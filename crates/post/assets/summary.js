// The figures, warnings and lists around the map.

import { showSignals } from "./signals.js";
import { pathInWords } from "./health.js";
import { BANDS, bandOf } from "./paint.js";
import { ago, button, byId, duration, element, excerpt, fill, note, number, who } from "./text.js";

const RECENT_S = 600;
const UNREAD_S = 10;
/** A task's default lifetime. */
const SETBACK_S = 86400;
/** The share of the store that is still free shortly before messages are refused. */
const NEARLY_FULL = 0.25;

export function showSummary({ status, missed, nodes: all, history, overdue_tasks, setback_s_ago }, taskCounts) {
  const nodes = all.filter((node) => !node.isRetired);
  // Control messages wait in a healthy mesh too, and are nobody's work.
  const owed = status.owed.reduce((sum, backlog) => sum + (backlog.class === "control" ? 0 : backlog.messages), 0);
  const heard = nodes.filter((node) => node.heardS != null && node.heardS < RECENT_S).length;
  const tasks = (...states) => number(states.reduce((sum, state) => sum + (taskCounts[state] ?? 0), 0));
  const headlines = [
    [`${number(heard)} of ${number(nodes.length)}`, `heard within ${duration(RECENT_S)}`],
    [number(status.neighbours.length), "neighbours in touch"],
    [number(owed), owed ? `owed, the oldest for ${duration(status.oldest_owed_s ?? 0)}` : "owed by this post"],
    [tasks("accepted", "handed_on"), "tasks on their way"],
    [number(overdue_tasks), "tasks overdue or in doubt"],
    [`${number(100 * (1 - status.store_free_bytes / status.store_capacity_bytes))}%`, "of the store in use"],
  ];
  const headline = ([value, label]) =>
    element("div", { className: "card" }, element("dt", {}, label), element("dd", {}, value));
  fill(byId("headlines"), headlines.map(headline));
  fill(byId("warnings"), warnings(status, missed, history, setback_s_ago).map((text) => element("li", {}, text)));
  showSignals(status);
  const retired = all.length > nodes.length ? [element("li", { className: "retired" }, "retired ", element("b", {}, number(all.length - nodes.length)))] : [];
  fill(byId("legend"), [...BANDS.map(([, label], band) => legendEntry(label, band, nodes)), ...retired]);
}

function warnings(status, missed, history, setbackS) {
  const earlier = history.findLast(([ageS]) => ageS > UNREAD_S)?.[1];
  const isUnread = status.inbox_unread > 0 && earlier?.unread > 0 && earlier.delivered === status.counters.delivered;
  const suspects = status.neighbours.filter((neighbour) => neighbour.suspect).map((neighbour) => neighbour.node);
  const failing = ({ part, cause, for_s }) => `For ${duration(for_s)}, ${part} has been failing: ${cause}`;
  return [
    ...status.faults.map(failing),
    setbackS != null && setbackS < SETBACK_S &&
      `This post was restored, or lost a folder, ${ago(setbackS)}. A task from before then may have run or still be on its way, ` +
        "even if it is not listed. It appears under Tasks once a neighbour brings word of it.",
    status.store_free_bytes < NEARLY_FULL * status.store_capacity_bytes &&
      "The store is nearly full, so this post refuses messages, or soon will. They wait in the mesh.",
    isUnread &&
      "No application is taking messages from the inbox. They show here, but they fill the store and get no receipts.",
    missed > 0 && `The store was short of room, so ${number(missed)} delivered messages or reports may not show here.`,
    status.over_capacity && "The links cannot carry this post's queue in time.",
    status.unannounced.length > 0 &&
      `Messages from node ${status.unannounced.join(", ")} wait, because nobody has announced it. Use: embermesh publish`,
    status.in_doubt > 0 && `${number(status.in_doubt)} messages are in doubt here. Settle them with: embermesh doubt`,
    status.damaged_records > 0 && `${number(status.damaged_records)} records were damaged. The disk may be failing.`,
    status.time_is_guessed && "No neighbour has yet confirmed how long this post was off.",
    suspects.length > 0 && `No receipt comes back through node ${suspects.join(", ")}.`,
  ].filter(Boolean);
}

function legendEntry(label, band, nodes) {
  const count = nodes.filter((node) => bandOf(node.heardS) === band).length;
  const entry = element("li", {}, `${label} `, element("b", {}, number(count)));
  entry.style.setProperty("--tone", `var(--heard-${band})`);
  return entry;
}

/** `feature` is the node's GeoJSON, or null to show none. `health` is its row of the fleet's health. */
export function showNode(feature, health) {
  byId("node").hidden = !feature;
  if (!feature) return;
  const { geometry, properties: node } = feature;
  const place = geometry?.coordinates.toReversed().map((degrees) => degrees.toFixed(5)).join(", ");
  const placedBy = node.position_s_ago == null ? "at enrolment" : ago(node.position_s_ago);
  const fields = Object.entries(node).filter(([name]) => name.startsWith("field_")).map(([name, value]) => `${name.slice("field_".length)} ${value}`);
  const numbers = node.reading_text == null && fields.length ? `; the latest numbers are ${fields.join(", ")}` : null;
  const reading = node.reading_id && [
    element("div", { className: "body" }, excerpt({ bytes: node.reading_bytes, text: node.reading_text }), numbers),
    note(`${ago(node.reading_s_ago, node.reading_may_be_older)}, by ${node.reading_hops} ${node.reading_hops === 1 ? "hop" : "hops"}`),
  ];
  const facts = {
    Heard: [node.heard_s_ago == null ? "never" : ago(node.heard_s_ago)],
    Position: place ? [`${place} `, note(placedBy)] : ["not known"],
    Reading: reading ?? ["none"],
    ...(pathInWords(health) && { "Last path": pathInWords(health) }),
  };
  const rows = Object.entries(facts).flatMap(([name, parts]) => [element("dt", {}, name), element("dd", {}, ...parts)]);
  const heading = element("div", { className: "row" }, element("h2", {}, who(node)), button("control", "address", node.node, "Task this node"));
  fill(byId("node"), [heading, element("dl", {}, ...rows)]);
}
