// The order that is being looked at: how far it has got, and who is missing.

import { bar, inWordsOf, pill, warnOfWaiting } from "./tasks.js";
import { ago, button, byId, element, fill, note, number, who } from "./text.js";

const MOST_LISTED = 200;
/** Each with its colour on the map, as in `BANDS`. The last is for the nodes that the order is not for. */
const KINDS = [
  { band: 0, label: "delivered or done", states: ["delivered", "done"] },
  { band: 1, label: "waiting", states: ["held", "accepted", "handed_on"] },
  { band: 2, label: "not known", states: ["overdue", "in_doubt", "unknown"] },
  { band: 3, label: "failed, expired or refused", states: ["failed", "expired", "refused"] },
  { band: 4, label: "no member", states: [undefined] },
];
const kindOf = (member) => KINDS.find((kind) => kind.states.includes(member?.state));
const why = (member) => member.why ?? (member.state === "failed" ? "it has reported failure" : "has it");
const toneOf = (kind) => `var(--heard-${kind.band})`;

/** Gives each node the colour and the words of its part in the order, if there is one. */
export function markMembers(nodes, order) {
  if (!order) return nodes;
  const members = new Map(order.members.map((member) => [member.node, member]));
  const remark = (member) => (member ? why(member) : "no member of this order");
  return nodes.map((node) => ({ ...node, band: kindOf(members.get(node.node)).band, remark: remark(members.get(node.node)) }));
}

export function showProgress(order, { orders }) {
  [byId("progress").hidden, byId("legend").hidden] = [!order, Boolean(order)];
  if (!order) return;
  const missing = order.members.filter((member) => kindOf(member) !== KINDS[0]).sort((a, b) => kindOf(b).band - kindOf(a).band);
  const [all, failed] = [order.members.length, missing.filter(({ state }) => state === "failed").length];
  const failures = failed ? `, and ${number(failed)} reported failure` : "";
  byId("progress-title").textContent = `${order.file ?? order.body.text ?? order.key}: ${number(all - missing.length + failed)} of ${number(all)} have it${failures}`;
  const shares = bar(order.counts);
  for (const part of shares.children) part.style.setProperty("--tone", toneOf(kindOf({ state: part.className })));
  fill(byId("progress-bar"), [shares]);
  fill(byId("progress-legend"), KINDS.map((kind) => legendEntry(kind, order.members)));
  const rest = missing.length > MOST_LISTED ? [element("li", {}, note(`The map shows ${number(missing.length - MOST_LISTED)} more.`))] : [];
  fill(byId("missing"), [...missing.slice(0, MOST_LISTED).map((member) => missingRow(member, order, orders)), ...rest]);
}

function legendEntry(kind, members) {
  const many = kind === KINDS.at(-1) ? "" : number(members.filter((member) => kindOf(member) === kind).length);
  const entry = element("li", {}, `${kind.label} `, element("b", {}, many));
  entry.style.setProperty("--tone", toneOf(kind));
  return entry;
}

function missingRow(member, order, orders) {
  const heard = member.heard_s_ago == null ? "never heard" : `heard ${ago(member.heard_s_ago)}`;
  const cancel = kindOf(member) === KINDS[1] ? warnOfWaiting(button("link control", "cancelMember", member.node, "Cancel"), order, orders) : null;
  const reason = why(member).replace(/(?<=the earlier order ).*(?= has its file)/, (key) => inWordsOf(orders.find((it) => it.key === key)) ?? key);
  return element("li", {}, button("link", "select", member.node, who(member)), " ", pill(member.state), " ", note(`${heard}; ${reason}`), " ", cancel);
}
