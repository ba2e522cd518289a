// Logging in, polling the post, and what the user has chosen.

import { knowAlerts, raiseAlarm } from "./alarm.js";
import { showAlerts } from "./alerts.js";
import { Refused, call, get, inWords, token } from "./api.js";
import { acknowledge, showBanner } from "./banner.js";
import { drawCharts } from "./chart.js";
import { address, findRecipients, isTyping, knowRecipients, notePostIsBack, offerFiles, sendTask, spellGroup, suggestNames } from "./compose.js";
import { ask, tell } from "./dialog.js";
import { addRule, colourByField, fetchFields, rulePath, showFields } from "./fields.js";
import { MOST_ANNOUNCED, announceFiles, closeViewer, openNewFile, showFiles, viewPicture } from "./files.js";
import * as groups from "./groups.js";
import { showHealth } from "./health.js";
import * as layers from "./layers.js";
import { FleetMap } from "./map.js";
import { markMembers, showProgress } from "./progress.js";
import { showNode, showSummary } from "./summary.js";
import { showOrders, showTasks } from "./tasks.js";
import { ago, byId, count, doubtAgesBeyond, who } from "./text.js";

const POLL_MS = 1500;
/** A view that is older than this says so, even while a call is still waiting. */
const STALE_MS = 4000;
/** The post asks its node every 2 s. */
const HUNG_S = 10;
const [ALERTS_SHOWN, FILES_SHOWN, HEALTH_SHOWN, ORDERS_SHOWN, TASKS_SHOWN] = [50, 12, 8, 20, 50];

const map = new FleetMap(pickOnMap);
/** Narrows the table of tasks, by `state`, `to` and `order`. */
const filter = {};
/** Narrows the table of health, by `state` and the `lowest` of a gauge. */
const healthFilter = {};
let selected = [];
/** The key of the order whose progress the map shows, if any. */
let mapped = "";
const orderPath = (key) => `/v1/post/orders/${encodeURIComponent(key)}`;
let [everyAlert, mostAlerts, mostFiles, mostHealth, mostTasks] = [false, ALERTS_SHOWN, FILES_SHOWN, HEALTH_SHOWN, TASKS_SHOWN];
let mostOrders = ORDERS_SHOWN;
let [round, dueAt, answeredAt, trouble] = [0, Infinity, Date.now(), null];
/** Whether an operator may be counting on this page for alerts. */
let hasBeenLive = false;
/** Where a change takes effect. Only posts share theirs. */
let reach = "";
/** Whom the post cannot hear, in words. The page is then in touch with the post, but what it shows is not live. */
let cutOff = "";

async function refresh() {
  const thisRound = ++round;
  dueAt = Infinity;
  if (!token.get()) return showLogin("");
  try {
    const [spanS, only] = [Number(byId("span").value), selected.length === 1 ? { node: selected[0] } : {}];
    const [overview, tasks, orders, { groups: sizes }, { files }, health, listed, node, lastFile, order, fields] = await Promise.all([
      get("/console/overview", { history_s: spanS }),
      get("/v1/post/tasks", { ...filter, max: mostTasks }),
      get("/v1/post/orders", { max: mostOrders }),
      get("/v1/post/groups"),
      get("/v1/post/files", { ...only, max: mostFiles }),
      get("/v1/post/health", { ...(only.node ? only : healthFilter), max: mostHealth }),
      only.node || everyAlert ? get("/v1/post/alerts", { ...only, max: mostAlerts }) : null,
      only.node && get(`/v1/post/nodes/${only.node}`),
      get("/v1/post/files", { max: MOST_ANNOUNCED }),
      mapped && get(orderPath(mapped)).catch(() => null),
      fetchFields(only.node),
    ]);
    if (thisRound !== round) return;
    if (document.body.classList.contains("out-of-touch")) notePostIsBack();
    [byId("login").hidden, byId("console").hidden, hasBeenLive] = [true, false, true];
    // A node whose disk hangs or is away still gives its status, but takes in no alerts.
    const disklessS = overview.status?.faults.find((fault) => fault.part === "disk")?.for_s ?? 0;
    const deafS = Math.max(overview.status_s_ago, disklessS);
    trouble = deafS <= HUNG_S ? null : disklessS ? "the post's disk is failing, so no alerts come in" : "the post's node has stopped answering";
    answeredAt = Date.now() - (trouble ? deafS * 1000 : 0);
    const chosen = only.node && health.nodes[0];
    showOverview(overview, tasks.counts, sizes, spanS, { order, fields, path: chosen ? [chosen, ...chosen.path] : [] });
    showFields(fields, node && who(node.properties));
    showAlerts(overview.alarms, listed?.alerts, { ...only, hasMore: listed?.alerts.length === mostAlerts });
    showFiles(files, { ...only, last: lastFile.files[0], hasMore: files.length === mostFiles });
    announceFiles(lastFile.files);
    showHealth(health, only.node ? {} : healthFilter, health.nodes.length === mostHealth);
    const names = new Map(overview.nodes.map(([node, , , , name]) => [node, name]));
    showTasks({ ...tasks, ...orders }, filter, tasks.tasks.length === mostTasks, names, overview.status?.node);
    showOrders(orders, names);
    offerFiles(orders);
    showProgress(order, orders);
    showNode(node, chosen);
  } catch (error) {
    if (thisRound !== round) return;
    if (error.cause === "unauthorized") return showLogin("That is not this post's token.");
    if (error.cause === "unknown_order") delete filter.order;
    if (error.cause === "unknown_node") return select([]);
    byId("login-problem").textContent = trouble = error instanceof Refused ? error.message : "no answer from the post";
    byId("login").hidden = !byId("console").hidden;
  }
  dueAt = performance.now() + POLL_MS;
  showPulse();
}

function showOverview(overview, taskCounts, groupSizes, spanS, { order, fields, path }) {
  const { status } = overview;
  doubtAgesBeyond(overview.unsure_beyond_s);
  const nodes = overview.nodes.map(([node, role, heardS, place, name, isRetired]) => ({ node, role, heardS, place, name, isRetired }));
  document.body.classList.toggle("without-controls", overview.hide_controls);
  byId("name").textContent = status ? `${status.role} ${status.node}` : "";
  reach = status && status.role !== "post" ? `on this ${status.role} only` : "at every post";
  cutOff = whoIsCutOff(status, overview.unreached_posts.filter((post) => !nodes.some(({ node, isRetired }) => node === post && isRetired)));
  byId("rules-reach").textContent = reach;
  byId("history-partial").hidden = !nodes.some(({ node, role }) => role === "post" && node !== status?.node);
  showBanner(overview);
  knowAlerts(overview, byId("name").textContent);
  if (status) showSummary({ ...overview, nodes }, taskCounts);
  map.show(markMembers(colourByField(nodes, order ? {} : fields), order), status?.node, overview.rings, layers.showLayers(overview.layers, refresh), path);
  knowRecipients(nodes, groupSizes);
  groups.showGroups(groupSizes);
  drawCharts(overview.history, spanS);
}

function whoIsCutOff(status, unreachedPosts) {
  if (status?.neighbours.length === 0) return "cut off: no neighbour is in touch";
  if (status && status.role !== "post" && !status.reachable_posts.length) return "cut off: no path to any post";
  return unreachedPosts.length ? `cut off from post ${unreachedPosts.join(", ")}` : "";
}

function showPulse() {
  const silentMs = Date.now() - answeredAt;
  const fault = trouble ?? (silentMs > STALE_MS ? "no answer from the post" : null);
  const textContent = fault ? `${fault}; this view is from ${ago(silentMs / 1000)}` : cutOff || "live";
  if (byId("pulse").textContent !== textContent) Object.assign(byId("pulse"), { className: fault || cutOff ? "bad" : "good", textContent });
  document.body.classList.toggle("out-of-touch", fault != null);
  // A page that has been sent back to the login hears nothing either. One failed call is not yet worth an alarm.
  raiseAlarm(hasBeenLive && Math.abs(silentMs) > STALE_MS);
}

function showLogin(problem) {
  token.forget();
  [byId("login").hidden, byId("console").hidden, byId("login-problem").textContent] = [false, true, problem];
  byId("token").focus();
}

/** Looks at some nodes. It never changes whom a task is for. */
function select(ids, { group, pin } = {}) {
  [selected, mostAlerts, mostFiles] = [ids, ALERTS_SHOWN, FILES_SHOWN];
  map.select(ids, pin);
  delete filter.to;
  if (ids.length === 1) filter.to = String(ids[0]);
  byId("selection").hidden = ids.length < 2 && !group;
  byId("selected").textContent = group ? `${group}: ${count(ids.length, "member")}` : `${count(ids.length, "node")} selected`;
  byId("members").textContent = ids.join(", ");
  byId("group-problem").textContent = byId("map-problem").textContent = "";
  refresh();
}

/** An area is drawn in order to task it. A click may be only a look, so it leaves a task that is being written alone. */
function pickOnMap(ids, isArea, pin) {
  if (isArea || !isTyping()) address(ids.join(", "));
  select(ids, { pin });
}

function showOnMap(node, pin) {
  closeViewer();
  byId("map-card").scrollIntoView({ block: "nearest" });
  select([node], { pin });
  if (pin && !pin.place) byId("map-problem").textContent = "It is not known where that alert was raised.";
}

function toggle(name, value, among = filter) {
  if (among[name] === value) delete among[name];
  else among[name] = value;
}

function narrowHealth(name, value) {
  toggle(name, value, healthFilter);
  if (selected.length === 1) select([]);
}

async function cancel(path, opener) {
  const [, to, task] = opener.closest("tr").cells;
  // New tasks push the rows down, perhaps just before the click.
  if (!(await ask(`Cancel this for ${to.textContent}?\n\n${task.textContent}${opener.dataset.warning ?? ""}`))) return;
  try {
    await call("POST", `${path}/cancel`);
  } catch (error) {
    const isSettled = error.cause === "unknown_message";
    tell(isSettled ? "It already has its outcome." : `It may not have been cancelled. ${inWords(error)}`);
  }
}

const ACTIONS = {
  select: (node) => select([Number(node)]),
  locate: (node) => showOnMap(Number(node)),
  locateAlert(subject) {
    const [node, ...place] = JSON.parse(subject);
    showOnMap(node, { node, place: place[0] == null ? null : place });
  },
  address: (node) => (address(node), byId("text").focus()),
  acknowledge: (ids) => acknowledge(ids),
  acknowledgeSeveral: (ids) => acknowledge(ids, `Acknowledge the ${count(ids.split(" ").length, "alert")} that you have just seen, ${reach}?`),
  alertsMode() {
    everyAlert = !everyAlert && selected.length !== 1;
    if (selected.length === 1) select([]);
  },
  olderAlerts: () => (mostAlerts *= 4),
  olderFiles: () => (mostFiles += FILES_SHOWN),
  olderOrders: () => (mostOrders *= 4),
  olderTasks: () => (mostTasks *= 4),
  moreHealth: () => (mostHealth *= 4),
  healthState: (state) => narrowHealth("state", state),
  lowest: (gauge) => narrowHealth("lowest", gauge),
  view: viewPicture,
  newFile: openNewFile,
  async viewGroup(name) {
    select((await get(groups.pathOf(name))).members, { group: name });
    if (!isTyping()) address(spellGroup(name));
    byId("map-card").scrollIntoView({ block: "nearest" });
  },
  removeGroup: async (name) => (await ask(`Delete the group ${name} ${reach}? Its orders go on.`)) && call("DELETE", groups.pathOf(name)),
  removeRule: async (rule) => (await ask(`Remove the rule ${rule} ${reach}?`)) && call("DELETE", rulePath(rule)),
  addLayer: () => byId("layer-file").click(),
  removeLayer: async (name) => (await ask(`Remove the layer ${name} ${reach}?`)) && call("DELETE", layers.pathOf(name)),
  state: (state) => toggle("state", state),
  to: (node) => toggle("to", node),
  order: (key) => toggle("order", key),
  mapOrder(key) {
    mapped = key;
    byId("map-card").scrollIntoView({ block: "nearest" });
  },
  async cancelMember(node, opener) {
    // Another order can be put on the map while the question is open.
    const path = `${orderPath(mapped)}/cancel?node=${node}`;
    if (await ask(`Cancel this order for node ${node}?${opener.dataset.warning ?? ""}`)) await call("POST", path);
  },
  cancelTask: (id, opener) => cancel(`/v1/messages/${id}`, opener),
  cancelOrder: (key, opener) => cancel(orderPath(key), opener),
};

document.onclick = async ({ target, detail }) => {
  const opener = target.closest("[data-action]");
  // By the second click of a double click, another alert may be under the pointer.
  if (!opener || (detail > 1 && opener.dataset.action === "acknowledge")) return;
  try {
    await ACTIONS[opener.dataset.action](opener.dataset.subject, opener);
  } catch (error) {
    tell(inWords(error));
  }
  refresh();
};

function onSubmit(id, act) {
  byId(id).onsubmit = async (event) => {
    event.preventDefault();
    await act();
    refresh();
  };
}

onSubmit("compose", async () => {
  // The table may be narrowed to another node, state or order, and must show what has just been sent.
  if (await sendTask()) for (const name of Object.keys(filter)) delete filter[name];
});
onSubmit("selection", async () => {
  const name = await groups.saveGroup(selected);
  if (!name) return;
  if (byId("to").value === selected.join(", ")) address(spellGroup(name));
  select(selected, { group: name });
  byId("text").focus();
});
onSubmit("rules-card", addRule);
onSubmit("login", () => {
  token.set(byId("token").value.trim());
  byId("login").reset();
});
byId("operator").value = sessionStorage.getItem("operator");
byId("operator").oninput = ({ target }) => sessionStorage.setItem("operator", target.value);
byId("logout").onclick = () => (token.forget(), sessionStorage.removeItem("operator"), location.reload());
byId("span").onchange = byId("history-span").onchange = byId("colour-by").onchange = refresh;
byId("layer-file").onchange = async ({ target }) => {
  byId("map-problem").textContent = "";
  for (const file of [...target.files]) await layers.addLayer(file);
  target.value = "";
  refresh();
};
byId("find").oninput = suggestNames;
byId("find").onchange = async ({ target }) => {
  try {
    const { group, found } = target.value.trim() ? findRecipients(target.value) : { found: [] };
    if (group) await ACTIONS.viewGroup(group);
    else pickOnMap(found.map((it) => it.node), false);
  } catch (error) {
    byId("map-problem").textContent = inWords(error);
  }
};

new Worker("/console/tick.js").onmessage = () => {
  if (performance.now() >= dueAt) refresh();
  showPulse();
};

// A link can carry the token after `#`, which a browser never sends. It is taken out of the address at once.
function start() {
  if (location.hash.startsWith("#token=")) {
    // This forgives a stray `%`, and would take `+` for a space and `&` for the end.
    token.set(new URLSearchParams(location.hash.slice(1).replace(/[+&]/g, encodeURIComponent)).get("token"));
    history.replaceState(null, "", location.pathname);
  }
  refresh();
}
window.onhashchange = start;
start();
