// Logging in, polling the post, and what the user has chosen.

import { Refused, call, get, token } from "./api.js";
import { drawCharts } from "./chart.js";
import { saveGroup, say, sendTask, showGroups } from "./compose.js";
import { FleetMap } from "./map.js";
import { showNode, showSummary } from "./summary.js";
import { TASKS_SHOWN, showOrders, showTasks } from "./tasks.js";
import { ago, byId, number } from "./text.js";

const POLL_MS = 2000;
const ALERT_SHOWS_FOR_S = 3600;

const map = new FleetMap(select);
/** Narrows the table of tasks, by `state`, `to` and `order`. */
const filter = {};
let selected = [];
let [timer, round, answeredAt] = [null, 0, Date.now()];

async function refresh() {
  clearTimeout(timer);
  const thisRound = ++round;
  if (!token.get()) return showLogin("");
  try {
    const spanS = Number(byId("span").value);
    const [overview, tasks, orders, groups, node] = await Promise.all([
      get("/console/overview", { history_s: spanS }),
      get("/v1/post/tasks", { ...filter, max: TASKS_SHOWN }),
      get("/v1/post/orders"),
      get("/v1/post/groups"),
      selected.length === 1 ? get(`/v1/post/nodes/${selected[0]}`) : null,
    ]);
    if (thisRound !== round) return;
    [byId("login").hidden, byId("console").hidden, answeredAt] = [true, false, Date.now()];
    showOverview(overview, tasks.counts, spanS);
    showTasks(tasks, filter);
    showOrders(orders);
    showGroups(groups);
    showNode(node);
    showPulse(true, "live");
  } catch (error) {
    if (thisRound !== round) return;
    if (error.cause === "unauthorized") return showLogin("That is not this post's token.");
    if (error.cause === "unknown_order") delete filter.order;
    if (error.cause === "unknown_node") {
      say("bad", `Not found: ${error.message}.`);
      return select([]);
    }
    const trouble = error instanceof Refused ? error.message : "no answer from the post";
    byId("login-problem").textContent = trouble;
    byId("login").hidden = !byId("console").hidden;
    showPulse(false, `${trouble}; this view is from ${ago((Date.now() - answeredAt) / 1000)}`);
  }
  timer = setTimeout(refresh, POLL_MS);
}

function showOverview({ hide_controls, troubles, status, nodes: dots, alerts, history }, taskCounts, spanS) {
  document.body.classList.toggle("without-controls", hide_controls);
  const nodes = dots.map(([id, role, heardS, place]) => ({ id, role, heardS, place }));
  if (status) showSummary({ status, troubles, nodes, alerts }, taskCounts);
  const alerting = alerts.filter((alert) => alert.s_ago < ALERT_SHOWS_FOR_S).map((alert) => alert.node);
  map.show(nodes, status?.node, new Set(alerting));
  drawCharts(history, spanS);
}

function showPulse(isLive, textContent) {
  Object.assign(byId("pulse"), { className: isLive ? "good" : "bad", textContent });
  document.body.classList.toggle("out-of-touch", !isLive);
}

function showLogin(problem) {
  token.forget();
  [byId("login").hidden, byId("console").hidden, byId("login-problem").textContent] = [false, true, problem];
  byId("token").focus();
}

function select(ids) {
  selected = ids;
  map.select(ids);
  delete filter.to;
  if (ids.length === 1) byId("to").value = filter.to = String(ids[0]);
  byId("selection").hidden = ids.length < 2;
  byId("selected").textContent = `${number(ids.length)} nodes selected`;
  byId("group-problem").textContent = "";
  refresh();
}

function toggle(name, value) {
  if (filter[name] === value) delete filter[name];
  else filter[name] = value;
}

async function cancel(path, { cells: [, to, task] }) {
  // New tasks push the rows down, perhaps just before the click.
  if (!confirm(`Cancel this for ${to.textContent}?\n\n${task.textContent}`)) return;
  try {
    await call("POST", `${path}/cancel`);
  } catch (error) {
    const isSettled = error.cause === "unknown_message";
    alert(isSettled ? "It already has its outcome." : `It may not have been cancelled: ${error.message}`);
  }
}

const ACTIONS = {
  select: (node) => select([Number(node)]),
  state: (state) => toggle("state", state),
  to: (node) => toggle("to", node),
  order: (key) => toggle("order", key),
  cancelTask: (id, row) => cancel(`/v1/messages/${id}`, row),
  cancelOrder: (key, row) => cancel(`/v1/post/orders/${encodeURIComponent(key)}`, row),
};

document.onclick = async ({ target }) => {
  const { action, subject } = target.closest("[data-action]")?.dataset ?? {};
  if (!action) return;
  await ACTIONS[action](subject, target.closest("tr"));
  refresh();
};

function onSubmit(id, act) {
  byId(id).onsubmit = async (event) => {
    event.preventDefault();
    await act();
    refresh();
  };
}

onSubmit("compose", sendTask);
onSubmit("selection", () => saveGroup(selected));
onSubmit("login", () => {
  token.set(byId("token").value.trim());
  byId("login").reset();
});
byId("logout").onclick = () => (token.forget(), location.reload());
byId("span").onchange = refresh;
byId("find").onchange = ({ target }) => select([Number(target.value)].filter((id) => id > 0 && id === id >>> 0));

// A link can carry the token after `#`, which a browser never sends. It is taken out of the address at once.
function start() {
  if (location.hash.startsWith("#token=")) {
    token.set(decodeURIComponent(location.hash.slice("#token=".length)));
    history.replaceState(null, "", location.pathname);
  }
  refresh();
}
window.onhashchange = start;
start();
