// Sending a task or a file. It goes to what the To field says and to nothing else, and the button says so too.

import { Refused, call, inWords, isSure } from "./api.js";
import { chosenFile, describeFile, dropFile, inBase64 } from "./attachment.js";
import { attemptAt, earlierTry, keepForNextSend, similarTry } from "./attempts.js";
import { NOTICE_MS } from "./sight.js";
import { nameFile } from "./tasks.js";
import { ago, byId, count, duration, element, fill, number, who } from "./text.js";

const ENDED = ["overdue", "expired"];
/** A try that is older than this may be one that the operator has forgotten. */
const RECENT_S = 60;
const NO_ANSWER = "No answer, so it may have been accepted. Sending the same again is safe.";

let [nodes, groups] = [[], {}];
/** The task that was last held back for being like an unanswered one. The next Send of it goes through. */
let warnedOf = null;
/** The words that the post was last asked to count the nodes of, and its answer. */
let counted = {};

/** Ranges, roles and areas are for the post to work out. */
const isSelector = (words) => /^(role|area) ?:|&/.test(words) || /^[\d ,;]+-[\d ,;-]+$/.test(words);
const membersOf = async (group) => (await call("GET", `/v1/post/groups/${encodeURIComponent(group)}`)).members;

/** What is to be sent. A file has words too, by which its earlier tries are known. */
function contents() {
  const [file, after] = [chosenFile(), byId("after").value];
  return file ? { text: describeFile(file), file: file.name } : { text: byId("text").value, ...(after && { after }) };
}

/** Lists the files that a task can wait for. The one that is chosen stays, or the task would go at once. */
export function offerFiles({ orders }) {
  const [list, offered] = [byId("after"), orders.filter((order) => order.file && !order.cancelled)];
  const [files, chosen] = [new Map(offered.map((order) => [order.key, nameFile(order, orders)])), list.value];
  if (chosen && !files.has(chosen)) files.set(chosen, list.selectedOptions[0].textContent);
  fill(list, [["", "none; send it now"], ...files].map(([value, name]) => element("option", { value }, name)));
  [list.value, byId("after-choice").hidden] = [chosen, !files.size];
}

export function knowRecipients(allNodes, allGroups) {
  [nodes, groups] = [allNodes, allGroups];
  labelButton();
}

export const isTyping = () => contents().text.trim() !== "" && byId("to").value.trim() !== "";

export function address(to) {
  byId("to").value = to;
  labelButton();
}

const fold = (text) => text.normalize("NFKC").toLowerCase().trim().replace(/\s+/g, " ");

/** The nodes that some numbers mean, if the words are a list of them. */
function nodesNumbered(words) {
  const [, role, list] = words.match(/^(?:(?:node|(sensor|drone|truck|post))s? ?)?#?(\d[\d ,;]*)$/) ?? [];
  if (!list) return null;
  // The console itself writes 1,040 for a count, and that must not task nodes 1 and 40.
  if (/(^|[ ;])\d{1,3},\d{3},?([ ;]|$)/.test(list)) return { problem: `${list} could be one node or two; leave out the comma, or put a space after it` };
  const [byNumber, found] = [new Map(nodes.map((node) => [node.node, node])), []];
  for (const id of new Set(list.match(/\d+/g).map(Number))) {
    const node = byNumber.get(id);
    if (!node) return { problem: `this post knows no node ${id}` };
    if (role && node.role !== role) return { problem: `node ${id} is not a ${role}` };
    found.push(node);
  }
  return { found };
}

/** Each way in which some words could mean nodes, with a spelling that means only that. */
export function nodesCalled(typed) {
  const words = fold(typed);
  const numbered = nodesNumbered(words);
  const isNumbered = (node) => numbered?.found?.length === 1 && numbered.found[0] === node;
  const named = nodes.filter((node) => node.name && [fold(node.name), fold(who(node))].includes(words) && !isNumbered(node));
  return [
    ...named.map((node) => ({ found: [node], spelling: who(node) })),
    ...(numbered?.found ? [{ ...numbered, spelling: `#${numbered.found.map((node) => node.node).join(", ")}` }] : []),
  ];
}

/** The `group` or the nodes `found` that some words mean. It throws a RangeError unless they can mean only one thing. */
export function findRecipients(typed) {
  const words = fold(typed);
  const alike = Object.keys(groups).filter((name) => [fold(name), `group ${fold(name)}`].includes(words));
  const exact = alike.filter((name) => name === typed.trim());
  const meanings = [...(exact.length ? exact : alike).map((group) => ({ group, spelling: `group ${group}` })), ...nodesCalled(typed)];
  if (meanings.length === 1) return meanings[0];
  if (meanings.length) throw new RangeError(`that name is ambiguous; write ${meanings.slice(0, 5).map((it) => it.spelling).join(" or ")}`);
  if (isSelector(words)) return { group: typed.trim() };
  throw new RangeError(nodesNumbered(words)?.problem ?? `this post knows no node or group called ${typed.trim()}`);
}

/** A group's name, spelt so that To takes it for the group. */
export const spellGroup = (name) => (nodesCalled(name).length ? `group ${name}` : name);

/** Nobody remembers 4,000 names whole, so a part of one offers those that have it. */
export function suggestNames({ target }) {
  const words = fold(target.value);
  const alike = nodes.filter((node) => words && node.name && fold(node.name).includes(words)).slice(0, 30);
  fill(byId("names"), alike.map((node) => element("option", { value: who(node) })));
}

function recipients() {
  const { group, found } = findRecipients(byId("to").value);
  const size = Object.hasOwn(groups, group) ? groups[group] : group && countMembers(group);
  if (group) return { to: { group }, words: size ? `${group}, ${count(size, "member")}` : group };
  if (found.length === 1) return { to: isOrder(contents()) ? { members: [found[0].node] } : { to: found[0].node }, words: who(found[0]) };
  return { to: { members: found.map((node) => node.node) }, words: count(found.length, "node") };
}

const isOrder = ({ file, after }) => file || after;

/** It is undefined until the post has answered. */
function countMembers(group) {
  if (counted.group !== group) {
    const asked = (counted = { group });
    membersOf(group).then((members) => ((asked.size = members.length), labelButton()), () => {});
  }
  return counted.size;
}

function labelButton() {
  try {
    const { to, words } = recipients();
    // An order's members are fixed once the post has it, so the group's present size may not be theirs.
    const isRepeat = earlierTry({ ...to, ...contents() });
    byId("send").textContent = isRepeat ? `Send again to ${to.group ?? words}` : `Send to ${words}`;
  } catch {
    byId("send").textContent = "Send";
  }
}

function say(className, textContent) {
  Object.assign(byId("sent"), { className, textContent });
}

export function notePostIsBack() {
  if (byId("sent").textContent === NO_ANSWER) say("bad", "The post is back, and the last task may have been accepted. Send it again to be sure; it goes only once.");
}

/** Throws, once, if the task could be meant as a repeat and would not be one. */
function warnOfSimilarTry(task) {
  const similar = !earlierTry(task) && warnedOf !== JSON.stringify(task) && similarTry(task);
  warnedOf = similar ? JSON.stringify(task) : null;
  if (!similar) return;
  const { group, members, to, text } = similar.task;
  const earlier = `“${text.trim()}” to ${group ?? members?.join(", ") ?? to}, tried ${ago((Date.now() - similar.state.at) / 1000)}`;
  throw new RangeError(`this differs a little from ${earlier}, which may have been accepted. Put that back to repeat it safely, or send again for a second task`);
}

/** Says how an order's members differ from those that its group has now. */
function changesTo(group, members) {
  const [now, then] = [new Set(group), new Set(members)];
  const [added, removed] = [group.filter((node) => !then.has(node)), members.filter((node) => !now.has(node))];
  return [
    added.length ? ` It does not go to those added to the group since: ${added.join(", ")}.` : "",
    removed.length ? ` It still goes to those taken out of the group since: ${removed.join(", ")}.` : "",
  ].join("");
}

/** Returns whether the post has taken it. */
export async function sendTask() {
  const [typed, file] = [contents(), chosenFile()];
  const { text } = typed;
  let attempt;
  byId("send").disabled = true;
  say("", "Sending…");
  try {
    if (!text.trim()) throw new RangeError("the task is empty");
    const { to, words: named } = recipients();
    const base64 = file && (await inBase64(file));
    warnOfSimilarTry({ ...to, ...typed });
    attempt = attemptAt({ ...to, ...typed }, Number(byId("lifetime").value));
    attempt.body = file ? { text: undefined, base64 } : {};
    const group = to.group && attempt.wasTried && (await membersOf(to.group));
    const { members, refused = [], isRepeat, hasEnded } = await (to.to ? sendToOne : sendToMany)(attempt);
    attempt.forget();
    const words = to.group ? `${to.group}, ${count(members.length, "member")}` : named;
    const spacing = attempt.task.text.trim() === text.trim() ? "" : " Its text is spaced as in the first try.";
    const changes = (group ? changesTo(group, members) : "") + spacing;
    if (hasEnded && !isRepeat) return say("bad", "It has already ended. Its lifetime is over, or its file was cancelled or has run out of time.");
    if (hasEnded) {
      return say("bad", "Nothing new was sent. An earlier try got through, and was cancelled or has run out of time. Send again for a new task.");
    }
    const passing = refused.find((member) => member.refused.retry);
    const refusals = refused.length ? `${number(refused.length)} refused: ${(passing ?? refused[0]).refused.message}.` : "";
    if (passing) {
      keepForNextSend(attempt);
      return say("bad", `${refusals} Send again now to retry only those. After another task or a reload, it goes to all again.${changes}`);
    }
    const ageS = (Date.now() - attempt.state.at) / 1000;
    const reminder = ageS > RECENT_S ? ` That try was ${ago(ageS)}. If you meant a new task, send it again.` : "";
    // An order keeps its first lifetime even if the post had only written it down.
    const lifetimes = !to.to ? [attempt.state.lifetime_s] : isRepeat ? attempt.earlierLifetimes : [];
    const kept = lifetimes.every((it) => it === attempt.lifetime_s) ? "" : ` It has that try's lifetime of ${lifetimes.map(duration).join(" or ")}.`;
    // A post that has been replaced cannot know of an earlier try, so this says only what holds either way.
    const accepted = attempt.wasTried && !to.to ? `Accepted. It goes only once to ${words}, even if an earlier try got through.` : `Accepted for ${words}.`;
    const news = isRepeat ? `This repeats an earlier try, so it goes only once to ${words}.${changes}${kept}${reminder}` : `${accepted}${changes}${kept}`;
    const unsent = file && byId("text").value.trim() ? " Only the file was sent, and not the task that you had typed. Press Send again for that." : "";
    const outcome = refusals ? `${refusals} ${isRepeat ? news : `It is accepted for any others of ${words}.`}` : news;
    say(refusals || changes || kept || unsent || (isRepeat && reminder) ? "bad" : "good", outcome + unsent);
    if (byId("text").value === text) byId("text").value = byId("after").value = "";
    if (file && file === chosenFile()) dropFile();
    return true;
  } catch (error) {
    if (!isSure(error)) return say("bad", NO_ANSWER);
    // A booking from another fleet's post at this address would be refused for ever.
    if (error.cause === "wrong_booking" || !attempt?.wasTried) attempt?.forget();
    say("bad", `${attempt?.wasTried ? "An earlier try may have been accepted. This one was refused." : "Not sent."} ${inWords(error)}`);
  } finally {
    // After a warning the next Send may make a second task, so it must not be the second half of a double click.
    if (byId("sent").className === "bad") setTimeout(() => (byId("send").disabled = false), NOTICE_MS);
    else byId("send").disabled = false;
    labelButton();
  }
}

/** Under a booking, a retry is the same task even if the post has lost its disk. */
async function sendToOne(attempt) {
  const { task, lifetime_s, state } = attempt;
  const first_try = !state.booking;
  if (first_try) {
    const { results: [booked] } = await call("POST", "/v1/bookings", { messages: [{ ...task, class: "task" }] });
    if (booked.refused) throw new Refused(booked.refused);
    Object.assign(state, { booking: booked.booking, lifetimes: [] });
  }
  // Any one of the earlier tries may be the one that got through.
  attempt.earlierLifetimes = state.lifetimes ?? [state.lifetime_s];
  state.lifetimes = [...new Set([...attempt.earlierLifetimes, lifetime_s])];
  attempt.save();
  try {
    const { id, repeat } = await call("POST", "/v1/messages", { ...task, class: "task", lifetime_s, booking: state.booking, first_try });
    return { isRepeat: repeat, hasEnded: repeat && ENDED.includes((await call("GET", `/v1/messages/${id}`)).state) };
  } catch (error) {
    if (error.cause !== "booking_lapsed") throw error;
    [state.booking, attempt.wasTried] = [null, false];
    return sendToOne(attempt);
  }
}

/** The same for an order, even if the whole post is replaced. */
async function sendToMany(attempt) {
  const { task, state } = attempt;
  // An order's key stands for its lifetime too, once the post has it.
  if (state.lifetime_s !== attempt.lifetime_s && !(await hasOrder(state.key))) state.lifetime_s = attempt.lifetime_s;
  const order = () => ({ ...task, ...attempt.body, key: state.key, lifetime_s: state.lifetime_s, bookings: state.bookings });
  state.bookings = (await call("POST", "/v1/post/bookings", order())).bookings;
  attempt.save();
  const { members, cancelled, repeat: isRepeat } = await call("POST", "/v1/post/orders", order());
  const refused = members.filter((member) => member.refused);
  const lapsed = new Set(refused.filter((member) => member.refused.cause === "booking_lapsed").map((member) => member.node));
  // A booking begins with its source and its destination.
  state.bookings = state.bookings.filter((booking) => !lapsed.has(Number(booking.split("-")[1])));
  if (lapsed.size && !cancelled) return { ...(await sendToMany(attempt)), isRepeat };
  const possible = members.filter((member) => !member.refused || member.refused.retry);
  const isOver = possible.length > 0 && possible.every((member) => ENDED.includes(member.state));
  return { members: members.map((member) => member.node), refused, isRepeat, hasEnded: cancelled || isOver };
}

async function hasOrder(key) {
  try {
    return Boolean(await call("GET", `/v1/post/orders/${key}`));
  } catch (error) {
    if (error.cause === "unknown_order") return false;
    throw error;
  }
}

// Nor may it be a key that is held down, or a double click that is slower than most.
byId("compose").onkeydown = ({ key, repeat, target }) => !(repeat && key === "Enter" && target !== byId("text"));
byId("send").onclick = ({ detail }) => detail < 2;
byId("to").oninput = byId("text").oninput = byId("file").onchange = byId("after").onchange = labelButton;
