// A tap counts for what it was aimed at, or not at all.
//
// The page redraws by itself, and a first tap moves things before a second. So it remembers where each control
// has lately been, and what it meant. `data-means` holds whatever a control acts on, beyond its value.

import { byId, show } from "./page.js";

export const AIMING_MS = 600; // from the look to the tap, or between the halves of a double tap
const MEMORY_MS = 5000; // a busy phone handles a tap late
const NOTE_MS = 2500;
const CONTROLS = "a, button, input, select, label, #standing, #map";

let scenes = []; // oldest first: the controls' places, each from its `since` until the next one's
let pressedAt = Infinity;
let lastTapAt = -Infinity;
let noteTimer = null;
const doubtful = new WeakSet();

function placesNow() {
  const controls = [...(document.querySelector("dialog[open]") || document).querySelectorAll(CONTROLS)].filter((each) => !each.parentElement.closest("#map"));
  return new Map(controls.map((control) => [control, {
    box: control.getBoundingClientRect(),
    frame: control.closest("#side")?.getBoundingClientRect(),
    scroller: control.closest("#zones, #side, #details"),
    meaning: JSON.stringify([control.closest("[id]")?.id, control.matches("button") && control.value, control.dataset.means]),
  }]));
}

const scenesAfter = (time) => scenes.filter((_, place) => (scenes[place + 1]?.since ?? Infinity) > time);

// A finger may rest on a control for long, and hides it meanwhile.
export const aimedAt = ({ timeStamp }) => Math.min(timeStamp, pressedAt) - AIMING_MS;

function look() {
  const now = performance.now();
  scenes = [...scenesAfter(now - MEMORY_MS), { since: now, places: placesNow() }];
}

// Whoever scrolls sees where things go. A scroll by the page itself is in the last scene already.
function followScroll() {
  const last = scenes.at(-1).places;
  const shifts = new Map([...placesNow()].filter(([control, { box }]) => last.has(control) && box.width > 0)
    .map(([control, { box, scroller }]) => [scroller, [box.x - last.get(control).box.x, box.y - last.get(control).box.y]]));
  for (const place of scenes.flatMap(({ places }) => [...places.values()])) {
    const [dx, dy] = (place.scroller && shifts.get(place.scroller)) || [0, 0];
    place.box = new DOMRect(place.box.x + dx, place.box.y + dy, place.box.width, place.box.height);
  }
}

function meaningAt({ places }, { clientX: x, clientY: y }) {
  const holds = (box) => !box || (box.width > 0 && x >= box.left - 1 && x <= box.right && y >= box.top - 1 && y <= box.bottom);
  return [...places.values()].findLast(({ box, frame }) => holds(box) && holds(frame))?.meaning;
}

// A key's click has no `detail`, and goes to what has the focus. A command's button asks, so that none is lost unseen.
function judge(tap) {
  if (tap.detail === 0 || tap.target.closest("dialog")) {
    return;
  }
  setTimeout(() => { pressedAt = Infinity; }); // a screen reader's tap has no press
  look();
  const meant = scenesAfter(aimedAt(tap)).map((scene) => meaningAt(scene, tap));
  const others = meant.filter((meaning) => meaning !== meant.at(-1));
  const isSecondHalf = tap.timeStamp - lastTapAt < AIMING_MS;
  lastTapAt = tap.timeStamp;
  if (others.length > 0 && tap.target.closest("[data-sends]")) {
    doubtful.add(tap);
  } else if (others.some(Boolean) || (others.length > 0 && isSecondHalf && !tap.target.closest("form"))) {
    tap.preventDefault();
    tap.stopPropagation();
    show("moved", isSecondHalf ? "" : "That has just moved. Tap again.");
    clearTimeout(noteTimer);
    noteTimer = setTimeout(show, NOTE_MS, "moved");
  }
}

export const mayHaveMissed = (tap) => doubtful.has(tap);

export function watchTaps() {
  const matters = ({ target, attributeName }) => attributeName === "data-means" || !byId("map").contains(target);
  new MutationObserver((changes) => changes.some(matters) && look())
    .observe(document.body, { subtree: true, childList: true, attributes: true });
  window.addEventListener("resize", look);
  document.addEventListener("scroll", followScroll, { capture: true, passive: true });
  document.addEventListener("pointerdown", ({ isPrimary, timeStamp }) => { pressedAt = isPrimary ? timeStamp : pressedAt; }, { capture: true });
  document.addEventListener("click", judge, { capture: true });
  look();
}
