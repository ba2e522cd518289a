// Sending a task. It goes to what the To field says and to nothing else, and the button says so too.

import { Refused, call, inWords } from "./api.js";
import { byId, count, element, fill, number, who } from "./text.js";

/** The last task that may not have gone through. Sending the same again reuses its key or its booking, so it cannot run twice. */
let unconfirmed = null;
let [nodes, groups] = [[], {}];

export function knowRecipients(allNodes, allGroups) {
  [nodes, groups] = [allNodes, allGroups];
  labelButton();
}

export const isTyping = () => byId("text").value.trim() !== "" && byId("to").value.trim() !== "";

export function address(to) {
  byId("to").value = to;
  labelButton();
}

const fold = (text) => text.normalize("NFKC").toLowerCase().trim().replace(/\s+/g, " ");

/** The nodes that some words mean: numbers, or one node's name. It throws a RangeError that says why there are none. */
export function findNodes(typed) {
  const words = fold(typed);
  const named = nodes.filter((node) => node.name && [fold(node.name), fold(who(node))].includes(words));
  const list = words.match(/^(?:(?:node|sensor|drone|truck|post)s? ?)?#?(\d[\d ,;]*)$/)?.[1];
  if (list) {
    // The console itself writes 1,040 for a count, and that must not task nodes 1 and 40.
    if (/^\d{1,3},\d{3}$/.test(list)) throw new RangeError(`${list} could be one node or two; leave out the comma, or put a space after it`);
    const byNumber = new Map(nodes.map((node) => [node.node, node]));
    return [...new Set(list.match(/\d+/g).map(Number))].map((id) => {
      if (!byNumber.has(id)) throw new RangeError(`this post knows no node ${id}`);
      return byNumber.get(id);
    });
  }
  if (named.length === 1) return named;
  if (named.length) throw new RangeError(`${named.length} nodes have that name; use a number`);
  throw new RangeError(`this post knows no node or group called ${typed.trim()}`);
}

/** Nobody remembers 4,000 names whole, so a part of one offers those that have it. */
export function suggestNames({ target }) {
  const words = fold(target.value);
  const alike = nodes.filter((node) => words && node.name && fold(node.name).includes(words)).slice(0, 30);
  fill(byId("names"), alike.map((node) => element("option", { value: who(node) })));
}

function recipients() {
  const typed = byId("to").value;
  const alike = Object.keys(groups).filter((name) => fold(name) === fold(typed));
  const group = alike.length === 1 ? alike[0] : alike.find((name) => name === typed.trim());
  if (group) return { to: { group }, words: `${group}, ${count(groups[group], "member")}` };
  const found = findNodes(typed);
  if (found.length === 1) return { to: { to: found[0].node }, words: who(found[0]) };
  return { to: { members: found.map((node) => node.node) }, words: count(found.length, "node") };
}

function labelButton() {
  try {
    byId("send").textContent = `Send to ${recipients().words}`;
  } catch {
    byId("send").textContent = "Send";
  }
}

function say(className, textContent) {
  Object.assign(byId("sent"), { className, textContent });
}

export async function sendTask() {
  byId("send").disabled = true;
  try {
    const { to, words } = recipients();
    const task = { ...to, text: byId("text").value, lifetime_s: Number(byId("lifetime").value) };
    if (unconfirmed?.what !== JSON.stringify(task)) unconfirmed = { what: JSON.stringify(task), key: newKey() };
    if (task.to) {
      await sendToOne(task, unconfirmed);
    } else {
      const refused = await sendToMany(task, unconfirmed);
      if (refused.length) {
        return say("bad", `${number(refused.length)} refused: ${refused[0].refused.message}. Send again to retry only those.`);
      }
    }
    say("good", `Accepted for ${words}.`);
    [unconfirmed, byId("text").value] = [null, ""];
  } catch (error) {
    const isSure = error instanceof Refused || error instanceof RangeError;
    say("bad", isSure ? `Not sent. ${inWords(error)}` : "No answer, so it may have been accepted. Sending the same again is safe.");
  } finally {
    byId("send").disabled = false;
  }
}

/** Under a booking, a retry is the same task even if the post has lost its disk. */
async function sendToOne({ to, text, lifetime_s }, attempt) {
  const first_try = !attempt.booking;
  if (first_try) {
    const { results: [booked] } = await call("POST", "/v1/bookings", { messages: [{ to, text, class: "task" }] });
    if (booked.refused) throw new Refused(booked.refused);
    attempt.booking = booked.booking;
  }
  try {
    await call("POST", "/v1/messages", { to, text, lifetime_s, class: "task", booking: attempt.booking, first_try });
  } catch (error) {
    if (error.cause !== "booking_lapsed") throw error;
    attempt.booking = null;
    await sendToOne({ to, text, lifetime_s }, attempt);
  }
}

/** The same for an order, even if the whole post is replaced. It returns the members that were refused. */
async function sendToMany(task, attempt) {
  const order = () => ({ ...task, key: attempt.key, bookings: attempt.bookings });
  attempt.bookings = (await call("POST", "/v1/post/bookings", order())).bookings;
  const { members, cancelled } = await call("POST", "/v1/post/orders", order());
  const refused = members.filter((member) => member.refused);
  const lapsed = new Set(refused.filter((member) => member.refused.cause === "booking_lapsed").map((member) => member.node));
  // A booking begins with its source and its destination.
  attempt.bookings = attempt.bookings.filter((booking) => !lapsed.has(Number(booking.split("-")[1])));
  return lapsed.size && !cancelled ? sendToMany(task, attempt) : refused;
}

byId("to").oninput = labelButton;

// `crypto.randomUUID` exists only on HTTPS and localhost.
const newKey = () => `console-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(16)}`;
