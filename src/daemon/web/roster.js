// Units' names and zones.

import { call, show } from "./page.js";

let names = new Map();
let loading = null;
let loadedFor = null;
let hasLoaded = false;

export const nameOf = (node) => names.get(node) || `node ${node}`;

// A receipt keeps the name of its time, which may be another unit's by now.
export const nameThen = ({ name, target }) => name || nameOf(target);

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

// An entry has the names of its time too.
export const nameIn = (entry, node) => entry.names?.[node] || `node ${node}`;

// Of a command or an entry. Only units that it is superseded at are missing from an entry's `targets`.
export function addressOf(it) {
  const but = it.zone_except?.length > 0 ? ` except ${it.zone_except.map((node) => nameIn(it, node)).join(", ")}` : "";
  const named = it.targets ? [...it.targets, ...it.superseded_at || []].map((node) => nameIn(it, node)) : it.receipts.map(nameThen);
  const units = it.zone ? `zone:${it.zone}${but}` : named.join(", ");
  return [units && `to ${units}`, it.subject && `about ${it.subject}`];
}
