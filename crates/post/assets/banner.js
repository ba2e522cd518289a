// The banner: the alerts that wait for an operator. Only what is in sight can be acknowledged.

import { source, words } from "./alerts.js";
import { call } from "./api.js";
import { ask } from "./dialog.js";
import { ago, button, byId, count, element, fill, note, number, repeatMark, wherePlaced, who } from "./text.js";

/** A finger that is on its way to a button must not acknowledge an alert that has only just come under it. */
const SETTLE_MS = 700;
/** This much of a row, in pixels, has no words in it. */
const ROW_PADDING = 5;

const list = byId("banner-rows");
/** The banner's rows, those of them that are wholly in sight, and how many alerts wait in all. */
let [lineUp, inSight, waiting] = [[], [], 0];
/** For each row that can be read, where its button is and since when. */
let shown = new Map();
/** The rows whose beginnings have been in sight. */
let begun = new Set();
let settling;

export function showBanner({ banner, unacknowledged }) {
  [lineUp, waiting] = [arrange(banner), unacknowledged];
  byId("banner").hidden = !waiting;
  if (!waiting) byId("banner").classList.remove("tall");
  fill(list, lineUp.map(bannerRow));
  showWhatIsInSight();
}

/** Every button acknowledges through here. It goes by id, since a post that has been replaced has other numbers. */
export async function acknowledge(subject, question) {
  const ids = subject.split(" ");
  if (!areSeen(ids) || (question && !(await ask(question)))) return;
  await call("POST", "/v1/post/alerts/acknowledge", { ids, by: byId("operator").value.trim() || null });
}

function areSeen(ids) {
  const settled = [...shown.values()].filter(({ since }) => performance.now() - since >= SETTLE_MS);
  return ids.every((id) => settled.some((row) => row.ids.has(id)));
}

const acknowledger = (action, ids, label) => button(areSeen(ids) ? "" : "unseen", action, ids.join(" "), label);

/** A row's oldest alert names it, since more of the same can join it. */
const nameOf = (row) => row?.ids.at(-1);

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

function bannerRow({ latest, first, ids }) {
  const when = ids.length > 1 ? `${number(ids.length)} times, first ${ago(first.raised_s_ago)}, last ${ago(latest.raised_s_ago)}` : ago(latest.raised_s_ago);
  return element(
    "li",
    {},
    source(latest),
    element("div", {}, words(latest.body), " ", repeatMark(latest), note(`${when} · ${wherePlaced(latest)}`)),
    acknowledger("acknowledge", ids, "Acknowledge"),
  );
}

function look() {
  const [box, before, hadBegun] = [list.getBoundingClientRect(), shown, begun];
  const [upper, lower] = [Math.max(box.top, 0) - ROW_PADDING, Math.min(box.bottom, innerHeight) + ROW_PADDING];
  [inSight, shown, begun] = [[], new Map(), new Set()];
  lineUp.forEach((row, index) => {
    const [name, { top, bottom }] = [nameOf(row), list.children[index].getBoundingClientRect()];
    const isWhole = top >= upper && bottom <= lower;
    if (isWhole) inSight.push(row);
    if (hadBegun.has(name) || (top >= upper && top < (upper + lower) / 2)) begun.add(name);
    // A row that is too tall ever to be whole is read by scrolling to its end.
    const isReadOut = bottom - top > box.height && begun.has(name) && bottom <= lower && bottom > (upper + lower) / 2;
    const since = Math.abs(before.get(name)?.bottom - bottom) < 1 ? before.get(name).since : performance.now();
    if (isWhole || isReadOut) shown.set(name, { bottom, since, ids: new Set(row.ids) });
  });
  for (const it of byId("banner").querySelectorAll("[data-action^=acknowledge]")) it.className = areSeen(it.dataset.subject.split(" ")) ? "" : "unseen";
  clearTimeout(settling);
  if (shown.size) settling = setTimeout(look, SETTLE_MS / 4);
}

function showWhatIsInSight() {
  look();
  const ids = inSight.flatMap((row) => row.ids);
  const [hidden, nodes] = [waiting - ids.length, new Set(lineUp.map((row) => row.latest.node)).size];
  const these = acknowledger("acknowledgeSeveral", ids, hidden ? `Acknowledge these ${number(ids.length)}` : "Acknowledge all");
  const head = [element("h2", {}, count(waiting, "new alert")), note(nodes > 2 ? `from ${number(nodes)} nodes` : "")];
  fill(byId("banner-head"), inSight.length > 1 ? [...head, these] : head);

  // Nothing here knows which alert is the worst, so the newest one is at least named.
  const [newest] = lineUp.filter((row) => !inSight.includes(row)).map((row) => row.latest).sort((a, b) => b.number - a.number);
  const isTall = byId("banner").classList.contains("tall");
  const tally = hidden ? [element("b", {}, `${count(hidden, "alert")} out of sight`), ...(newest ? [`, the newest from ${who(newest)}: `, element("bdi", {}, words(newest.body).textContent)] : [])] : [];
  byId("banner-foot").hidden = !hidden && !isTall;
  fill(byId("banner-hidden"), [element("span", {}, ...tally)]);
  byId("banner-size").textContent = isTall ? "Show fewer" : "Show more";
}

list.onscroll = showWhatIsInSight;
byId("banner-size").onclick = () => (byId("banner").classList.toggle("tall"), showWhatIsInSight());
addEventListener("resize", showWhatIsInSight);
// The banner covers the top of the page, so whatever is brought into view must stop below it.
new ResizeObserver(() => document.documentElement.style.setProperty("--banner", `${byId("banner").offsetHeight}px`)).observe(byId("banner"));
