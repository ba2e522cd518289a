// The file that is to be sent in place of a task.

import { byId, number } from "./text.js";

const MOST_BYTES = 16 << 20;

export const chosenFile = () => byId("file").files[0];

/** Words that differ for any other version of it, as far as a browser can tell without reading it. */
export const describeFile = (file) => `${file.name}, ${file.size} bytes, changed ${new Date(file.lastModified).toISOString()}`;

export function inBase64(file) {
  return new Promise((resolve, reject) => {
    if (file.size > MOST_BYTES) throw new RangeError(`a file for a group may have ${number(MOST_BYTES)} bytes, and this one has ${number(file.size)}`);
    const reader = new FileReader();
    reader.onload = () => resolve(reader.result.split(";base64,")[1] ?? "");
    reader.onerror = () => reject(new RangeError("the file cannot be read; choose it again"));
    reader.readAsDataURL(file);
  });
}

export function dropFile() {
  byId("file").value = "";
  byId("file").dispatchEvent(new Event("change"));
}

byId("file").addEventListener("change", () => {
  const hasFile = Boolean(chosenFile());
  [byId("text").hidden, byId("text").required, byId("after").disabled, byId("drop-file").hidden] = [hasFile, !hasFile, hasFile, !hasFile];
  byId("choose-file").textContent = chosenFile()?.name ?? "or a file";
});
byId("choose-file").onclick = () => byId("file").click();
byId("drop-file").onclick = dropFile;
