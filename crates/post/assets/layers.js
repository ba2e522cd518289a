// The operators' GeoJSON layers: adding them, and turning them into lines and labels for the map.

import { call, get, inWords, isSure } from "./api.js";
import { button, byId, element, fill } from "./text.js";

const TONES = ["#6cb6ff", "#ff8f3f", "#c78bff", "#ffd166", "#5fd7e0", "#f58fc2"];

/** By digest. */
const shapes = new Map();

export const pathOf = (name) => `/v1/post/layers/${encodeURIComponent(name)}`;

/** Returns the layers that have been fetched so far, each with its colour and shapes. */
export function showLayers(digests, onFetched) {
  const layers = Object.entries(digests).map(([name, digest], index) => ({ name, digest, tone: TONES[index % TONES.length] }));
  for (const digest of shapes.keys()) if (!layers.some((layer) => layer.digest === digest)) shapes.delete(digest);
  for (const { name, digest } of layers.filter((layer) => !shapes.has(layer.digest))) {
    shapes.set(digest, []);
    const keep = (geojson) => (shapes.set(digest, shapesOf(geojson)), onFetched());
    get(pathOf(name)).then(keep, () => shapes.delete(digest));
  }
  fill(byId("layers"), layers.map(legendEntry));
  return layers.map(({ tone, digest }) => ({ tone, shapes: shapes.get(digest) }));
}

function legendEntry({ name, tone }) {
  const remove = Object.assign(button("link control", "removeLayer", name, "×"), { ariaLabel: `Remove the layer ${name}` });
  const entry = element("li", {}, `${name} `, remove);
  entry.style.setProperty("--tone", tone);
  return entry;
}

/** A shape is lines of [latitude, longitude]. A line of one place is a point. */
function shapesOf(object, label) {
  const { type, coordinates, properties } = object ?? {};
  if (!type) return [];
  if (type === "Feature") {
    const named = Object.entries(properties ?? {}).find(([key]) => /^(name|title|label)$/i.test(key));
    return shapesOf(object.geometry, named?.[1]);
  }
  if (type.endsWith("Collection")) return (type === "FeatureCollection" ? object.features : object.geometries).flatMap((part) => shapesOf(part, label));
  const lines = {
    Point: () => [[coordinates]],
    MultiPoint: () => coordinates.map((point) => [point]),
    LineString: () => [coordinates],
    MultiPolygon: () => coordinates.flat(),
  }[type]?.() ?? coordinates;
  return [{ label, isArea: type.endsWith("Polygon"), lines: lines.map((line) => line.map(([east, north]) => [north, east])) }];
}

export async function addLayer(file) {
  try {
    await call("PUT", pathOf(file.name.replace(/\.(geo)?json$/i, "").slice(0, 64)), parse(await file.text()));
  } catch (error) {
    byId("map-problem").textContent += `${file.name} ${isSure(error) ? "was not" : "may not have been"} added. ${inWords(error)} `;
  }
}

function parse(text) {
  try {
    return JSON.parse(text);
  } catch {
    throw new RangeError("it is not GeoJSON; export it as that from your mapping program");
  }
}
