// What sensors have reported. An event stays in the banner until somebody at this browser has seen it.

import { byId, call, element, factsOf, show, spanOf } from "./page.js";
import { nameOf } from "./roster.js";
import { aimedAt } from "./taps.js";

const KEPT_MAX = 2048;
const SHOWN_MAX = 50;
const SEEN_SHOWN = 3;
const NEW_S = 5;

let events = []; // oldest first
let drawn = new Map(); // by their ids, since when
let source = null;

function unseenEvents() {
  const seen = new Set(localStorage.getItem("seen-events")?.split(","));
  return events.filter((event) => !seen.has(event.id) && !event.before_incident);
}

function unitOf({ node, name, former_name: former }) {
  const known = former || name;
  return known && known !== nameOf(node) ? `${nameOf(node)} (was ${known})` : nameOf(node);
}

function keep(lines) {
  const ids = new Set(lines.map(({ id }) => id));
  events = [...events.filter(({ id }) => !ids.has(id)), ...lines.map((line) => ({ ...line, at: Date.now() }))].slice(-KEPT_MAX);
}

export async function refreshEvents(status) {
  if (source !== `${status.mesh} ${status.node} ${status.incident_began_at}`) {
    [source, events] = [`${status.mesh} ${status.node} ${status.incident_began_at}`, []];
  }
  const lines = status.role === "console" ? await call(`v1/events${events.length > 0 ? `?after=${events.at(-1).cursor}` : ""}`) : [];
  keep(lines);
}

// Nobody has seen one that came while a finger was on its way.
export function markEventsSeen(tap) {
  const shownBy = tap.detail > 0 ? aimedAt(tap) : tap.timeStamp;
  const hidden = new Set(unseenEvents().filter(({ id }) => (drawn.get(id) ?? Infinity) > shownBy));
  localStorage.setItem("seen-events", events.filter((event) => !hidden.has(event)).map(({ id }) => id).join());
}

export function eventHeadline() {
  const unseen = unseenEvents();
  const last = unseen.at(-1);
  return last && ["bad", ...factsOf([unseen.length > 1 && `${unseen.length} events`, unitOf(last), last.text])];
}

// It may have waited on its way for a time that nobody knows.
function ageOf(event) {
  const seconds = Math.floor(event.age_min_s + (Date.now() - event.at) / 1000);
  return seconds < NEW_S ? "just in" : `at least ${spanOf(seconds)} ago`;
}

export function showEvents() {
  const unseen = unseenEvents();
  const shown = unseen.length > 0 ? unseen.slice(-SHOWN_MAX) : events.filter((event) => !event.before_incident).slice(-SEEN_SHOWN);
  drawn = new Map(shown.map(({ id }) => [id, drawn.get(id) ?? performance.now()]));
  byId("events").hidden = shown.length === 0;
  byId("events-seen").hidden = unseen.length === 0;
  show("event-rows", ...shown.reverse().map((event) => element("li", "",
    element("bdi", "name text", unitOf(event)), element("span", "facts", ageOf(event)), element("div", "detail text", event.text))),
    ...(unseen.length > SHOWN_MAX ? [element("li", "", `and ${unseen.length - SHOWN_MAX} earlier ones`)] : []));
}
