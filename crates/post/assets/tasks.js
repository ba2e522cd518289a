// The tables of tasks and orders.

import { ago, body, button, byId, count, duration, element, excerpt, fill, note, number, size, who } from "./text.js";

const MEANINGS = {
  held: "It runs once the device has its file. Later tasks for that device wait behind it.",
  accepted: "On this post's disk. No other node is known to have taken it on.",
  handed_on: "Another node has confirmed that it took it on.",
  overdue: "It may have run. Wait for the outcome before sending it again.",
  in_doubt: "It may have run: the device lost its disk.",
  unknown: "The node does not hold it, and the post did not see its report. It may have run, or may yet.",
  delivered: "The device's application has it.",
  done: "The device reported success.",
  failed: "The device reported failure.",
  expired: "It did not run, and never will.",
  refused: "This post did not accept it.",
};

const words = (state) => state.replace("_", " ");
export const pill = (state) => element("span", { className: `pill ${state}`, title: MEANINGS[state] ?? "" }, words(state));
/** No row shows a task's id or an order's key, so one is named by its words if the page has them. */
export const inWordsOf = (task) => task?.body?.text && `“${task.body.text}”`;
const isFile = (task) => task.id.includes("-bulk-");
const row = (...cells) => element("tr", {}, ...cells.map((cell) => element("td", {}, cell)));

/** `names` has each node's name, by its number. `me` is this post's. */
export function showTasks({ tasks, counts, orders }, filter, hasMore, names, me) {
  const called = (node) => who({ node, name: names.get(Number(node)) });
  const chip = (className, action, subject, label, isOn) =>
    Object.assign(button(`pill ${className}`, action, subject, label), { ariaPressed: isOn });
  const states = Object.keys(MEANINGS).filter((state) => counts[state] || state === filter.state);
  fill(byId("filters"), [
    ...states.map((it) => chip(it, "state", it, `${words(it)} ${number(counts[it] ?? 0)}`, it === filter.state)),
    ...(filter.to ? [chip("", "to", filter.to, `only to ${called(filter.to)} ×`, true)] : []),
    ...(filter.order ? [chip("", "order", filter.order, "only one order ×", true)] : []),
  ]);
  fill(byId("tasks"), tasks.map((task) => taskRow(task, called(task.to), task.from === (me ?? task.from), tasks)));
  const remark = tasks.length ? "" : "There are none.";
  fill(byId("tasks-note"), [...(hasMore ? [button("link", "olderTasks", "", "Older")] : []), ...(remark ? [note(` ${remark}`)] : [])]);
}

function taskRow(task, device, isOwn, tasks) {
  const isAlive = ["accepted", "handed_on"].includes(task.state);
  // One in doubt holds up its device's later tasks until it is cancelled.
  const canCancel = isAlive || task.blocks || ["in_doubt", "unknown"].includes(task.state);
  return row(
    task.sent_s_ago == null ? "not known" : ago(task.sent_s_ago),
    button("link", "select", task.to, device),
    element("span", { title: task.id }, !task.body ? note("not seen") : isFile(task) ? note(`a file of ${size(task.body.bytes)}`) : excerpt(task.body)),
    pill(task.state),
    detail(task, isAlive, tasks),
    !isOwn ? note(`by post ${task.from}`) : canCancel ? button("", "cancelTask", task.id, "Cancel") : null,
  );
}

function detail(task, isAlive, tasks) {
  if (task.result) return body(task.result);
  if (task.blocks && !isAlive) return note(`Later tasks for this device wait until this one comes, ends or is cancelled.`);
  if (isAlive) {
    const left = task.lifetime_s == null ? "" : `${duration(Math.max(0, task.lifetime_s - task.sent_s_ago))} left. `;
    const reason = task.waiting_for?.replace(/\d+-\d+-task-[\w-]+/g, (id) => inWordsOf(tasks.find((it) => it.id === id)) ?? id);
    return note(left + (reason ? `Waits for ${reason}.` : ""));
  }
  const wasTooLate = ["delivered", "done", "failed"].includes(task.state);
  return note((task.cancelled ? (wasTooLate ? "Cancelled too late. " : "Cancelled. ") : "") + (isFile(task) ? MEANINGS[task.state].replace("have run", "have arrived").replace("not run", "not arrive") : MEANINGS[task.state]));
}

export function showOrders({ orders, has_older }, names) {
  byId("older-orders").hidden = !has_older;
  byId("orders-card").hidden = !orders.length;
  fill(byId("orders"), orders.map((order) => orderRow(order, orders, names)));
}

function afterCancel({ overdue, delivered, done, failed }) {
  if (delivered || done || failed) return "It came too late for those that have it.";
  return overdue ? "Those that are overdue may have run it." : "";
}

export function bar(counts) {
  const share = ([state, many]) => {
    const part = element("i", { className: state });
    part.style.flexGrow = many;
    return part;
  };
  return element("div", { className: "bar" }, ...Object.entries(counts).map(share));
}

/** A corrected file often has the name of the one that it replaces. */
export function nameFile(order, orders) {
  const namesakes = orders.filter(({ file }) => file === order.file).sort((a, b) => b.sent_s_ago - a.sent_s_ago);
  return namesakes.length > 1 ? `${order.file} (${namesakes.indexOf(order) + 1} of ${namesakes.length}, sent ${ago(order.sent_s_ago)})` : order.file;
}

/** Gives a button that cancels the order a warning of the tasks that wait for its file. */
export function warnOfWaiting(made, order, orders) {
  const waiting = orders.filter(({ after, counts }) => after === order.key && counts.held).map(({ body }) => body.text ?? "a task");
  if (waiting.length) made.dataset.warning = `\n\nFor those that lack the file, this also cancels what waits for it: ${waiting.join("; ")}`;
  return made;
}

function orderRow(order, orders, names) {
  const awaited = orders.find(({ key }) => key === order.after);
  const counts = Object.entries(order.counts);
  const legend = counts.map(([state, many]) => `${number(many)} ${words(state)}`).concat(order.retired ? `${number(order.retired)} retired` : []).join(", ");
  return row(
    ago(order.sent_s_ago),
    button("link", "order", order.key, order.group || (order.only_member ? who({ node: order.only_member, name: names.get(order.only_member) }) : count(counts.reduce((sum, [, many]) => sum + many, 0), "node"))),
    order.file ? element("span", {}, body(nameFile(order, orders)), " ", note(size(order.body.bytes))) : element("span", {}, excerpt(order.body), awaited && note(` after ${nameFile(awaited, orders)}`)),
    order.cancelled && !["delivered", "done"].includes(order.state) ? element("span", { className: "pill cancelled" }, "cancelled") : pill(order.state),
    element("div", {}, bar(order.counts), note(order.cancelled ? `${legend}. ${afterCancel(order.counts)}` : legend), " ", button("link", "mapOrder", order.key, "Map")),
    order.counts.held || order.counts.accepted || order.counts.handed_on ? warnOfWaiting(button("", "cancelOrder", order.key, "Cancel"), order, orders) : null,
  );
}
