// What the last census of links found.

import { ask } from "./ask.js";
import { byId, call, factsOf, show, spanOf } from "./page.js";
import { allUnits } from "./units.js";

const UNASKED_UNITS_MAX = 100; // a larger mesh's census of links holds its states up for minutes
const GAP_UNDER_WAY_MS = 3000;
const GAP_MS = 60000;
const NONE = { age_s: null, under_way: false, sound: [], weak: [], apart: new Set(), cutsOff: new Map() };

let links = NONE;
let hasAsked = false;

export const knownLinks = () => links;
export const partnersOf = (node, pairs) => pairs.filter((pair) => pair.includes(node)).map(([one, other]) => one + other - node);

const silentUnits = () => String(allUnits().filter(({ heard }) => heard === false).map(({ node }) => node));

async function read(method) {
  const silent = silentUnits();
  const askedAt = Date.now();
  const [answer] = await call("v1/links", { method });
  links = { ...answer, askedAt, silent, cutsOff: new Map(answer.single_points), apart: new Set(answer.apart) };
}

export async function checkLinks() {
  const question = "Checking the links takes minutes, and a unit that dies meanwhile shows later. Check them now?";
  hasAsked = true;
  show("link-problem");
  if (allUnits().length <= UNASKED_UNITS_MAX || await ask([question], "Check")) {
    await read("POST").catch((error) => show("link-problem", `Not checked: ${error.message}`));
  }
}

export async function refreshLinks(mayAsk) {
  const units = allUnits();
  if (silentUnits() !== links.silent || Date.now() - links.askedAt > (links.under_way ? GAP_UNDER_WAY_MS : GAP_MS)) {
    await read("GET");
  }
  if (mayAsk && !hasAsked && links.age_s === null && units.length > 2 && units.length <= UNASKED_UNITS_MAX) {
    await checkLinks();
  }
}

export function showLinks(mayAsk) {
  const count = (number, one, many) => `${number || "no"} ${number === 1 ? one : many}`;
  const found = links.age_s === null ? [links.under_way ? "" : "Not checked"] : [
    `Checked ${spanOf(Math.ceil(links.age_s + (Date.now() - links.askedAt) / 1000))} ago`,
    count(links.cutsOff.size, "single point of failure", "single points of failure"),
    count(links.weak.length, "weak link", "weak links"),
    links.apart.size > 0 && `${count(links.apart.size, "unit hangs", "units hang")} on weak links or a console`,
  ];
  show("link-facts", ...factsOf([...found, links.under_way && "Checking…"]));
  byId("check-links").hidden = !mayAsk || links.under_way;
}
