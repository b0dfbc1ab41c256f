// Units' names and zones.

import { call, show } from "./page.js";

let names = new Map();
let loading = null;
let loadedFor = null;
let hasLoaded = false;

export const nameOf = (node) => names.get(node) || `node ${node}`;

// A receipt or an event keeps the name of its time, which may be another unit's by now.
export const nameThen = ({ name, target, node }) => name || nameOf(target ?? node);

export const folded = (name) => name.normalize("NFKC").toLowerCase().split(/[\s_-]/).filter(Boolean).join("-");
export const mayBeName = (text) => !hasLoaded || [...names.values()].some((name) => folded(name) === folded(text));

// The name that the page shows, since the console may know that it has passed to another unit. The id stands in
// for one that the console would read as something else.
export function targetFor(node) {
  const name = names.get(node);
  const isClear = name && !/^\d+$|^zone:|,/i.test(name)
    && [...names.values()].filter((each) => folded(each) === folded(name)).length === 1;
  return isClear ? name : String(node);
}

async function fetchRoster() {
  const units = await call("v1/roster");
  names = new Map(units.filter((unit) => unit.name).map((unit) => [unit.node, unit.name]));
  hasLoaded = true;
  const zones = [...new Set(units.flatMap((unit) => unit.zones))].sort().map((zone) => `zone:${zone}`);
  show("known-targets", ...[...zones, ...new Set(names.values())].map((target) => new Option("", target)));
}

export function loadRoster(revision) {
  loading = (revision === loadedFor && loading) || fetchRoster();
  loadedFor = revision;
  return loading;
}

export function forgetRoster() {
  loading = null;
}

// Of a command or an entry.
export function addressOf({ zone, subject, zone_except: except = [], receipts, targets }) {
  const but = except.length > 0 ? ` except ${except.map(nameOf).join(", ")}` : "";
  const named = targets?.map((target) => receipts?.find((each) => each.target === target) || { target }) || receipts;
  const units = zone ? `zone:${zone}${but}` : named.map(nameThen).join(", ");
  return [units && `to ${units}`, subject && `about ${subject}`];
}
