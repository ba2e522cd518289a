// The files that have come. A picture is only ever the source of an <img>, where nothing can run.

import { fetchBlob } from "./api.js";
import { ago, button, byId, element, excerpt, fill, note, repeatMark, size, wherePlaced, who } from "./text.js";

export const MOST_ANNOUNCED = 50;
const THUMBNAIL_PIXELS = 360;
const NO_PICTURE = "no copy here: the post keeps only the newest JPEG, PNG, GIF and WebP pictures, of up to 32 MiB";

/** By file. A small copy, since a tablet cannot hold a dozen whole photographs. Null until it is made. */
const thumbnails = new Map();
let [queue, redraw, shown] = [Promise.resolve(), () => {}, []];
/** The latest files to come, newest first. */
let latest = [];

/** The tab remembers which of those the operator knows of, through a reload too. */
const known = () => JSON.parse(sessionStorage.getItem("known files"));
const unopened = (ids = known()) => latest.filter(({ id }) => !ids.includes(id));

function noteKnown(files) {
  const ids = [...(known() ?? []), ...files.map(({ id }) => id)];
  sessionStorage.setItem("known files", JSON.stringify(latest.map(({ id }) => id).filter((id) => ids.includes(id))));
}

/** The files may be far down the page, so those that come while the tab is open are announced at its top. */
export function announceFiles(files) {
  latest = files;
  if (!known()) noteKnown(files);
  const [file, ...others] = unopened();
  const more = others.length ? `, and ${others.length === MOST_ANNOUNCED - 1 ? "at least " : ""}${others.length} more` : "";
  byId("new-file").hidden = !file;
  if (file) byId("new-file").textContent = `New ${file.picture ? "picture" : "file"} from ${who(file)}${more}`;
}

/** Opens the file that was announced, if it is a picture. */
export async function openNewFile() {
  const [file] = unopened();
  if (!file) return;
  noteKnown(file.picture ? [file] : latest.filter(({ picture }) => !picture));
  if (file.picture) await viewPicture(file.id);
  else byId("files-card").scrollIntoView({ block: "nearest" });
}

export const closeViewer = () => (byId("viewer").hidden = true);

export function showFiles(files, { node, last, hasMore }) {
  shown = files;
  for (const [id, url] of thumbnails) {
    if (files.some((file) => file.id === id)) continue;
    URL.revokeObjectURL(url);
    thumbnails.delete(id);
  }
  for (const file of files.filter((file) => file.picture && !thumbnails.has(file.id))) {
    thumbnails.set(file.id, null);
    queue = queue.then(() => makeThumbnail(file)).then(() => redraw());
  }
  const isElsewhere = node && last && last.node !== node;
  byId("files-card").hidden = !files.length && !isElsewhere;
  fill(byId("last-file"), isElsewhere ? [button("link", "select", last.node, `The latest came from ${who(last)}, sent ${ago(last.sent_s_ago, last.may_be_older)}`)] : []);
  byId("files-title").textContent = node ? `Files from node ${node}` : "Files";
  byId("older-files").hidden = !hasMore;
  redraw = () => fill(byId("files"), files.map(tile));
  redraw();
}

async function makeThumbnail({ id, picture }) {
  if (!thumbnails.has(id)) return;
  const whole = await fetchBlob(`/v1/post/files/${id}`).catch(() => null);
  // The next refresh tries again.
  if (!whole) return thumbnails.delete(id);
  try {
    const small = await createImageBitmap(whole, { resizeWidth: Math.min(THUMBNAIL_PIXELS, picture.width), resizeQuality: "medium" });
    const canvas = new OffscreenCanvas(small.width, small.height);
    canvas.getContext("2d").drawImage(small, 0, 0);
    thumbnails.set(id, URL.createObjectURL(await canvas.convertToBlob()));
  } catch {
    thumbnails.set(id, "");
  }
}

function tile(file) {
  const [src, caption] = [thumbnails.get(file.id), `${who(file)}, ${size(file.body.bytes)}`];
  const words = file.picture ? note(src === "" ? "a damaged picture" : "loading") : file.body.text ? excerpt(file.body) : note(NO_PICTURE);
  const face = src && file.picture
    ? button("face", "view", file.id, element("img", { src, alt: `Picture from ${caption}` }))
    : element("div", { className: "face" }, words);
  const facts = note(`${ago(file.sent_s_ago, file.may_be_older)} · ${size(file.body.bytes)}`);
  return element("li", { title: file.id }, face, button("link", "select", file.node, who(file)), element("div", {}, facts, " ", repeatMark(file)));
}

export async function viewPicture(id) {
  const file = [...shown, ...latest].find((it) => it.id === id);
  const [whole, image] = [await fetchBlob(`/v1/post/files/${id}`), byId("viewed")];
  noteKnown([file]);
  URL.revokeObjectURL(image.src);
  image.src = URL.createObjectURL(whole);
  image.alt = `Picture from ${who(file)}, ${size(file.body.bytes)}`;
  byId("viewer-caption").textContent = `${image.alt} · sent ${ago(file.sent_s_ago, file.may_be_older)} · ${wherePlaced(file)}`;
  Object.assign(byId("viewer-save"), { href: image.src, download: `${id}.${whole.type.split("/")[1]}` });
  byId("viewer").hidden = false;
}

byId("viewer-close").onclick = closeViewer;
addEventListener("keydown", ({ key }) => key === "Escape" && closeViewer());
