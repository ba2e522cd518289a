// Groups: the list, and naming the nodes that are selected.

import { call, inWords } from "./api.js";
import { nodesCalled } from "./compose.js";
import { ask } from "./dialog.js";
import { button, byId, count, element, fill, note } from "./text.js";

export const pathOf = (name) => `/v1/post/groups/${encodeURIComponent(name)}`;

export function showGroups(groups) {
  const entries = Object.entries(groups);
  const row = ([name, size]) =>
    element("li", { className: "row" }, button("link", "viewGroup", name, name), note(count(size, "member")), button("control", "removeGroup", name, "Delete"));
  fill(byId("groups"), entries.map(([value, size]) => element("option", { value, label: count(size, "member") })));
  fill(byId("group-list"), entries.length ? entries.map(row) : [element("li", {}, note("Select an area of the map to make one."))]);
}

/** Returns the group's name, if it was saved. */
export async function saveGroup(members) {
  const name = byId("group-name").value.trim();
  const isTaken = [...byId("groups").options].some((option) => option.value === name);
  if (isTaken && !(await ask(`Replace the members of ${name}?`))) return null;
  try {
    const [namesake] = isTaken ? [] : nodesCalled(name);
    if (namesake) throw new RangeError(`that name already means ${namesake.spelling}; choose another`);
    await call("POST", "/v1/post/groups", { groups: { [name]: members } });
    byId("group-name").value = "";
    return name;
  } catch (error) {
    byId("group-problem").textContent = inWords(error);
    return null;
  }
}
