// The map. Every unit is a dot on a canvas, and those that matter most in the view get a pin with their name.

import { isActuator, sideOf, wordFor } from "./buttons.js";
import * as L from "./leaflet.js";
import { byId, element } from "./page.js";
import { nameOf } from "./roster.js";

const PINS_MAX = 80;
const PIN_PX = 24;
const LETTER_PX = 8.4;
const TAP_PX = 28;
const LINES_MAX = 1500;
const WEAK_LINES_MAX = 150;
const CLOSEST_FIT = 17;
const FEW_UNITS = 300;

let map = null;
let lines = null;
let scene = null;
let drawnLinks = [];
let hasFitted = false;
const dots = new Map();
const pins = new Map();

const colours = new Map();
function colourOf(name) {
  colours.set(name, colours.get(name) || getComputedStyle(byId("map")).getPropertyValue(`--${name}`));
  return colours.get(name);
}

const isPlaced = (unit) => unit.latitude !== null;

// A field may straddle the date line.
let meridian = null;
function placeOf({ latitude, longitude }) {
  meridian = meridian ?? longitude;
  return L.latLng(latitude, longitude + 360 * Math.round((meridian - longitude) / 360));
}

function lookOf({ unit, condition: { tone } }) {
  return tone === "good" ? { safe: "good", unsafe: "active" }[sideOf(unit)] || "relay" : tone;
}

export function startMap(onTap) {
  map = L.map("map", { preferCanvas: true, attributionControl: false, zoomSnap: 0.25, minZoom: 2, maxZoom: 21, tap: false });
  L.gridLayer({ tileSize: 128, className: "grid", maxZoom: 21 }).addTo(map); // something that moves, where no unit is
  L.control.scale().addTo(map);
  map.on("moveend", () => scene && drawPins());
  map.on("click", ({ containerPoint }) => {
    const near = [...dots].map(([node, dot]) => [node, map.latLngToContainerPoint(dot.getLatLng()).distanceTo(containerPoint)]);
    // A finger that is on a pin means that pin, and not a dot beneath it.
    const miss = ([node, distance]) => distance - (pins.has(node) ? PIN_PX / 2 : 0);
    onTap(near.filter(([, distance]) => distance <= TAP_PX).sort((one, other) => miss(one) - miss(other))[0]?.[0]);
  });
  new ResizeObserver(() => byId("map").clientWidth > 0 && map.invalidateSize()).observe(byId("map"));
}

export function bringIntoView(units) {
  const places = units.filter(isPlaced).map(placeOf);
  const before = hasFitted ? map.getCenter() : null;
  map.invalidateSize();
  if (places.length === 1 && hasFitted) {
    map.panInside(places[0], { padding: [60, 40], animate: false });
  } else if (places.length > 0) {
    map.fitBounds(L.latLngBounds(places), { padding: [30, 26], maxZoom: CLOSEST_FIT, animate: false });
    hasFitted = true;
  }
  if (hasFitted && !before?.equals(map.getCenter())) {
    byId("map").dataset.means = map.getCenter();
  }
}

function drawDots() {
  const scale = scene.items.length > FEW_UNITS ? 0.6 : 1;
  const present = new Set();
  for (const item of [...scene.items].reverse()) { // the gravest on top
    const { node } = item.unit;
    const look = lookOf(item);
    const [isPoint, isDimmed] = [scene.links.cutsOff.has(node), scene.isDimmed(item.unit)];
    const dot = dots.get(node) || L.circleMarker(placeOf(item.unit), { interactive: false }).addTo(map);
    const key = look + isPoint + isDimmed;
    if (dot.options.key !== key) {
      const radius = { bad: 6, wait: 5, relay: 4 * scale, plain: 4 * scale }[look] || 6 * scale;
      const fill = { fillColor: colourOf(`${look}-mark`), fillOpacity: isDimmed ? 0.2 : 1 };
      dot.setStyle({ key, radius, ...fill, stroke: isPoint, color: colourOf("point-mark") }).bringToFront();
    }
    if (!dot.getLatLng().equals(placeOf(item.unit))) {
      dot.setLatLng(placeOf(item.unit));
    }
    dots.set(node, dot);
    present.add(node);
  }
  removeAllBut(present, dots);
}

function removeAllBut(kept, layers) {
  for (const [node, layer] of layers) {
    if (!kept.has(node)) {
      layer.remove();
      layers.delete(node);
    }
  }
}

function pinOf(item, label, side) {
  const { unit, condition } = item;
  const look = lookOf(item);
  const marks = [look, side, unit.node === scene.chosen && "chosen", scene.links.cutsOff.has(unit.node) && "point"];
  const sign = condition.sign || { good: "▬", active: "○" }[look] || "";
  const pin = element("div", `pin ${marks.filter(Boolean).map((mark) => `is-${mark}`).join(" ")}`, sign,
    side ? element("span", "label", element("bdi", "name", label[0]), element("bdi", "", label[1])) : "");
  pin.dataset.node = unit.node;
  return pin;
}

function drawPin(item, at, take) {
  const { unit, condition } = item;
  const label = [nameOf(unit.node), condition.word || wordFor(unit.state) || ""].map((text) => [...text].slice(0, 18).join(""));
  const width = LETTER_PX * Math.max(...label.map((text) => text.length));
  const [near, half] = [PIN_PX / 2 + 1, width / 2];
  const boxes = {
    right: [[near, -13], [near + width, 13]],
    left: [[-near - width, -13], [-near, 13]],
    below: [[-half, near], [half, near + 26]],
    above: [[-half, -near - 26], [half, -near]],
  };
  const side = Object.keys(boxes).find((name) => take(L.bounds(boxes[name].map((corner) => at.add(corner)))));
  const html = pinOf(item, label, side);
  const old = pins.get(unit.node);
  if (!old?.options.icon.options.html.isEqualNode(html) || !old.getLatLng().equals(placeOf(unit))) {
    old?.remove();
    const icon = L.divIcon({ html, className: "", iconSize: [PIN_PX, PIN_PX] });
    pins.set(unit.node, L.marker(placeOf(unit), { icon, interactive: false, keyboard: false }).addTo(map));
  }
}

function boxesOfControls() {
  const { x, y } = byId("map").getBoundingClientRect();
  return [...byId("field").querySelectorAll(".leaflet-control, button")].map((control) => control.getBoundingClientRect())
    .map(({ left, top, right, bottom }) => L.bounds([left - x, top - y], [right - x, bottom - y]));
}

// The gravest get their room first. A pin with none stays a dot, and a label with none is left out.
function drawPins() {
  const view = L.bounds([0, 0], map.getSize());
  const controls = boxesOfControls();
  const taken = [];
  const take = (box) => !taken.some((other) => other.overlaps(box)) && taken.push(box);
  const takeForLabel = (box) => view.contains(box) && !controls.some((control) => control.overlaps(box)) && take(box);
  const isGrave = ({ unit, condition }) => unit.node === scene.chosen || condition.tone === "bad";
  const matters = (item) => isGrave(item) || item.condition.phrase || scene.links.cutsOff.has(item.unit.node);
  const inView = [...scene.items.filter(({ unit }) => unit.node === scene.chosen), ...scene.items]
    .filter((item) => (matters(item) || isActuator(item.unit)) && !scene.isDimmed(item.unit))
    .map((item) => ({ item, at: map.latLngToContainerPoint(placeOf(item.unit)) })).filter(({ at }) => view.contains(at));
  const wanted = inView.filter(({ item }) => inView.length <= PINS_MAX || matters(item));
  const placed = new Set();
  const half = [PIN_PX / 2, PIN_PX / 2];
  for (const group of [true, false].map((grave) => wanted.filter(({ item }) => isGrave(item) === grave))) {
    group.filter(({ item, at }) => placed.size < PINS_MAX && take(L.bounds(at.subtract(half), at.add(half))) && placed.add(item.unit.node))
      .forEach(({ item, at }) => drawPin(item, at, takeForLabel));
  }
  removeAllBut(placed, pins);
}

// Where there are too many to read, only those that something depends on.
function drawLinks() {
  const { links, chosen } = scene;
  if (drawnLinks[0] === links && drawnLinks[1] === chosen) {
    return;
  }
  drawnLinks = [links, chosen];
  const matters = (node) => node === chosen || links.cutsOff.has(node) || links.apart.has(node);
  const ends = (pairs, most) => pairs
    .filter((pair) => pair.every((node) => dots.has(node)) && (pairs.length <= most || pair.some(matters)))
    .map((pair) => pair.map((node) => dots.get(node).getLatLng()));
  const line = (places, style) => L.polyline(places, { ...style, interactive: false }).addTo(map).bringToBack();
  lines?.forEach((each) => each.remove());
  lines = [
    line(ends(links.weak, WEAK_LINES_MAX), { color: colourOf("wait-mark"), weight: 2, dashArray: "5 6" }),
    line(ends(links.sound.filter((pair) => pair.includes(chosen)), Infinity), { color: colourOf("relay-mark"), weight: 2 }),
    line(ends(links.sound, LINES_MAX), { color: colourOf("relay-mark"), weight: 1, opacity: 0.25 }),
  ];
}

// `items` are units with their conditions, gravest first. Gives false if none has a place.
export function showMap(items, links, chosen, isDimmed) {
  scene = { items: items.filter(({ unit }) => isPlaced(unit)), links, chosen, isDimmed };
  byId("field").hidden = scene.items.length === 0;
  if (scene.items.length > 0) {
    if (!hasFitted) {
      bringIntoView(scene.items.map(({ unit }) => unit));
    }
    drawDots();
    drawLinks();
    drawPins();
  }
  return scene.items.length > 0;
}
