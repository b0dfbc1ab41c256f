// What sensors have reported. An event stays in the banner until somebody at this browser has seen it.

import { byId, call, element, factsOf, show, spanOf } from "./page.js";
import { nameThen } from "./roster.js";

const KEPT_MAX = 2048;
const SHOWN_MAX = 50;
const SEEN_SHOWN = 3;
const NEW_S = 5;

let events = []; // oldest first
let drawn = new Set(); // their ids
let source = null;

function unseenEvents() {
  const seen = new Set(localStorage.getItem("seen-events")?.split(","));
  return events.filter(({ id }) => !seen.has(id));
}

function keep(lines) {
  const ids = new Set(lines.map(({ id }) => id));
  events = [...events.filter(({ id }) => !ids.has(id)), ...lines.map((line) => ({ ...line, at: Date.now() }))].slice(-KEPT_MAX);
}

export async function refreshEvents(status) {
  if (source !== `${status.mesh} ${status.node}`) {
    [source, events] = [`${status.mesh} ${status.node}`, []];
  }
  const lines = status.role === "console" ? await call(`v1/events${events.length > 0 ? `?after=${events.at(-1).cursor}` : ""}`) : [];
  keep(lines);
}

export function markEventsSeen() {
  const hidden = new Set(unseenEvents().filter(({ id }) => !drawn.has(id)));
  localStorage.setItem("seen-events", events.filter((event) => !hidden.has(event)).map(({ id }) => id).join());
}

export function eventHeadline() {
  const unseen = unseenEvents();
  const last = unseen.at(-1);
  return last && ["bad", ...factsOf([unseen.length > 1 && `${unseen.length} events`, nameThen(last), last.text])];
}

// It may have waited on its way for a time that nobody knows.
function ageOf(event) {
  const seconds = Math.floor(event.age_min_s + (Date.now() - event.at) / 1000);
  return seconds < NEW_S ? "just in" : `at least ${spanOf(seconds)} ago`;
}

export function showEvents() {
  const unseen = unseenEvents();
  const shown = unseen.length > 0 ? unseen.slice(-SHOWN_MAX) : events.slice(-SEEN_SHOWN);
  drawn = new Set(shown.map(({ id }) => id));
  byId("events").hidden = events.length === 0;
  byId("events-seen").hidden = unseen.length === 0;
  show("event-rows", ...shown.reverse().map((event) => element("li", "",
    element("bdi", "name text", nameThen(event)), element("span", "facts", ageOf(event)), element("div", "detail text", event.text))),
    ...(unseen.length > SHOWN_MAX ? [element("li", "", `and ${unseen.length - SHOWN_MAX} earlier ones`)] : []));
}
