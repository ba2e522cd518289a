// The forms: sending a task to a node or a group, and naming a group.

import { Refused, call } from "./api.js";
import { byId, element, fill, number } from "./text.js";

/** The last task that may not have gone through. Sending the same again reuses its key, so it cannot run twice. */
let unconfirmed = null;

export function showGroups({ groups }) {
  const option = ([value, size]) => element("option", { value, label: `${number(size)} members` });
  fill(byId("groups"), Object.entries(groups).map(option));
}

export function say(className, textContent) {
  Object.assign(byId("sent"), { className, textContent });
}

export async function sendTask() {
  const [to, text, lifetime_s] = [byId("to").value.trim(), byId("text").value, Number(byId("lifetime").value)];
  const what = JSON.stringify([to, text, lifetime_s]);
  if (unconfirmed?.what !== what) unconfirmed = { what, key: newKey() };
  const task = { key: unconfirmed.key, text, lifetime_s };
  byId("send").disabled = true;
  try {
    if (/^\d+$/.test(to)) {
      // The node would accept a task for a mistyped number, and carry it until it expired.
      await call("GET", `/v1/post/nodes/${to}`);
      await call("POST", "/v1/messages", { ...task, to: Number(to), class: "task" });
      say("good", `Accepted for node ${to}.`);
    } else {
      const { members } = await call("POST", "/v1/post/orders", { ...task, group: to });
      const refused = members.filter((member) => member.refused);
      if (refused.length) {
        return say("bad", `${refused.length} refused: ${refused[0].refused.message}. Send again to retry only those.`);
      }
      say("good", `Accepted for ${number(members.length)} members.`);
    }
    [unconfirmed, byId("text").value] = [null, ""];
  } catch (error) {
    const unsure = "No answer, so it may have been accepted. Sending the same again is safe.";
    say("bad", error instanceof Refused ? `Refused: ${error.message}.` : unsure);
  } finally {
    byId("send").disabled = false;
  }
}

export async function saveGroup(members) {
  const name = byId("group-name").value.trim();
  const isTaken = [...byId("groups").options].some((option) => option.value === name);
  if (isTaken && !confirm(`Replace the members of ${name}?`)) return;
  try {
    await call("PUT", `/v1/post/groups/${encodeURIComponent(name)}`, { members });
    [byId("to").value, byId("group-name").value, byId("selection").hidden] = [name, "", true];
    byId("text").focus();
  } catch (error) {
    byId("group-problem").textContent = error.message;
  }
}

// `crypto.randomUUID` exists only on HTTPS and localhost.
const newKey = () => `console-${crypto.getRandomValues(new BigUint64Array(1))[0].toString(16)}`;
