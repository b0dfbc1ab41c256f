// The first screen: the map, the zones, the units, and what can be done with the one that is chosen.

import { DOUBLE_TAP_MS, isMeant, watchButtons } from "./ask.js";
import { TONES, isLow } from "./condition.js";
import { actionsOf, countOf, hasPosition, sideOf, wordFor } from "./kinds.js";
import { checkLinks, knownLinks, partnersOf, showLinks } from "./links.js";
import { bringIntoView, showMap, startMap } from "./map.js";
import { crewRows, drawOutcome, isUnseenLoss, markSeen, outcomeOf } from "./outcome.js";
import { byId, capital, element, factsOf, show, spanOf } from "./page.js";
import { nameOf, targetFor } from "./roster.js";
import { isInFlight, sendNew } from "./rows.js";
import { onClickInList } from "./sent.js";
import { ageNow, allUnits, allZones, membersOf, unitWith, wantedOf } from "./units.js";

const ROWS_SHOWN = 100;
const ZONES_SHOWN = 40;
const RECENT_SHOWN = 1;

let chosen = {}; // a `node`, a `zone` or neither, and the row that was last `sent` to it
let redraw = null;

export const chosenNode = () => chosen.node;

const button = (className, value, ...children) => Object.assign(element("button", className, ...children), { value });
const chosenUnits = () => (chosen.zone ? membersOf(chosen.zone) : [unitWith(chosen.node)].filter(Boolean));
const chosenTarget = () => (chosen.zone ? `zone:${chosen.zone}` : targetFor(chosen.node));
const isHeldBack = ({ sent, justSent }, text) => isInFlight(sent) || justSent === text;

function ago(unit, age) {
  return age === null ? "" : `${spanOf(Math.ceil(ageNow(unit, age)))} ago`;
}

// A receipt may be newer than its answer to the census.
const lastHeard = (unit) => ago(unit, Math.min(unit.heard_age_s, unit.state_age_s ?? Infinity));

function linkWarning(node) {
  const { cutsOff, apart } = knownLinks();
  if (cutsOff.has(node)) {
    return `Single point of failure for ${cutsOff.get(node)} other${cutsOff.get(node) === 1 ? "" : "s"}`;
  }
  return apart.has(node) ? "Hangs on weak links or a console" : "";
}

function standing(unit) {
  const wanted = wantedOf(unit);
  const cell = (name, className, value, age) =>
    element("span", `cell ${name}`, element("span", "facts", `${name} `), element("bdi", className, value), element("span", "facts", age && ` ${age}`));
  const isKnown = unit.state_age_s !== null;
  const cells = [
    wanted ? cell("wanted", "value", hasPosition(unit) ? wordFor(wanted.text) : wanted.text, ago(unit, wanted.age_max_s))
      : cell("wanted", "facts", wanted === null ? "nothing yet" : "not known", ""),
    !unit.state && wanted?.receipt === "done" ? cell("reported", "value", "done", "")
      : cell("reported", unit.state ? "value" : "facts", wordFor(unit.state) || (isKnown ? "nothing" : "not known"), ago(unit, unit.state_age_s)),
  ];
  const notes = [
    wanted?.reason,
    !unit.heard && unit.heard_age_s !== null && `last heard ${lastHeard(unit)}`,
    isLow(unit) && `battery ${unit.battery}%`,
  ];
  return [
    ...(wanted || unit.state || actionsOf(unit) ? cells : []),
    element("span", "warning", ...factsOf(notes)),
    element("span", "point", linkWarning(unit.node)),
  ];
}

function badge({ unit, condition }) {
  const isActive = condition.tone === "good" && sideOf(unit) === "unsafe";
  return element("span", `state ${isActive ? "active" : condition.tone}`, condition.word || (actionsOf(unit) && wordFor(unit.state)) || "heard");
}

function tally(items) {
  const counts = new Map();
  for (const { unit, condition } of items) {
    const word = condition.word || (actionsOf(unit) && wordFor(unit.state));
    counts.set(word, (counts.get(word) || 0) + 1);
  }
  return [...counts].filter(([word]) => word).map(([word, count]) => `${count} ${word}`);
}

function showRows(items) {
  const wanted = byId("unit-filter").value.trim().toLowerCase();
  const matches = ({ unit, condition }) => (!chosen.zone || unit.zones.includes(chosen.zone)) && (!wanted
    || [`node ${unit.node}`, unit.name, unit.kind, wordFor(unit.state), condition.word, ...unit.zones.map((zone) => `zone:${zone}`)]
      .some((word) => word?.toLowerCase().includes(wanted)));
  const found = items.filter(matches);
  show("unit-rows", ...found.slice(0, ROWS_SHOWN).map((item) =>
    button("unit", item.unit.node, element("bdi", "name text", nameOf(item.unit.node)), badge(item), ...standing(item.unit))));
  show("unit-counts", ...factsOf([
    found.length === items.length ? `${items.length} units` : `${found.length} of ${items.length} units`,
    ...tally(found).slice(0, 8),
    found.length > ROWS_SHOWN && `the first ${ROWS_SHOWN} are listed`,
  ]));
}

// They keep their order, so that none moves under a finger.
function showZones(items) {
  const tones = new Map([...items].reverse().flatMap(({ unit, condition }) => unit.zones.map((zone) => [zone, condition.tone])));
  const wanted = byId("unit-filter").value.trim().toLowerCase().replace(/^zone:/, "");
  const zones = [...allZones().keys()].filter((zone) => allZones().size <= ZONES_SHOWN || zone.includes(wanted))
    .sort(new Intl.Collator([], { numeric: true }).compare);
  show("zones", ...zones.slice(0, ZONES_SHOWN).map((zone) => {
    const tone = tones.get(zone);
    const chip = button(`zone ${tone}`, zone, { bad: "! ", wait: "… " }[tone] || "", element("bdi", "", zone));
    chip.setAttribute("aria-pressed", zone === chosen.zone);
    return chip;
  }), zones.length > ZONES_SHOWN ? element("span", "facts", "Find the others by name") : "");
}

function factsOfChosen(items) {
  if (chosen.zone) {
    const members = items.filter(({ unit }) => unit.zones.includes(chosen.zone));
    return [element("span", "tally", ...factsOf([countOf(chosenUnits()), ...tally(members)]))];
  }
  const item = items.find(({ unit }) => unit.node === chosen.node);
  const { unit } = item;
  const weak = partnersOf(unit.node, knownLinks().weak);
  return [badge(item), ...standing(unit), element("span", "facts tally", ...factsOf([
    unit.name && `id ${unit.node}`,
    ...unit.zones,
    unit.heard && `heard ${lastHeard(unit)}`,
    unit.battery !== null && !isLow(unit) && `battery ${unit.battery}%`,
    weak.length > 0 && `weak link to ${weak.map(nameOf).join(", ")}`,
  ]))];
}

function showChosen(items, status, answers) {
  if (chosen.node && ![String(chosen.node), chosenTarget()].includes(chosen.target)) {
    chosen = {}; // renamed, so its buttons must not stay under a finger
  }
  const units = chosenUnits();
  byId("chosen").hidden = units.length === 0;
  if (units.length === 0) {
    return;
  }
  show("chosen-name", chosen.zone ? `Zone ${chosen.zone}` : nameOf(chosen.node));
  show("chosen-facts", ...factsOfChosen(items));
  show("chosen-sent", crewRows().includes(chosen.sent) ? drawOutcome(chosen.sent, answers) : "");
  byId("actions").hidden = byId("other").hidden = status.read_only;
  show("actions", ...[...new Set(units.map(actionsOf))].filter(Boolean).sort((one, other) => one.safe.localeCompare(other.safe))
    .flatMap((actions) => Object.entries(actions).map(([side, action]) => {
      const whom = chosen.zone ? ` ${countOf(units.filter((unit) => actionsOf(unit) === actions))}` : "";
      return Object.assign(button(side, action, capital(action) + whom), { disabled: isHeldBack(chosen, action) });
    })));
}

function showRecent(answers) {
  const isShown = (row, place) => place < RECENT_SHOWN || isUnseenLoss(row, outcomeOf(row, answers)[0]);
  const rows = crewRows().filter((row, place) => isShown(row, place) && row !== chosen.sent);
  byId("sent").hidden = rows.length === 0;
  show("recent", ...rows.map((row) => drawOutcome(row, answers)));
}

// `items` are the units with their conditions.
export function showBoard(items, status, answers, doubt) {
  const rank = ({ unit, condition }) =>
    4 * TONES.indexOf(condition.tone) + (linkWarning(unit.node) ? 0 : 2) + (actionsOf(unit) ? 0 : 1);
  const sorted = items.map((item) => ({ ...item, rank: rank(item) })).sort((one, other) => one.rank - other.rank);
  byId("units-doubt").hidden = !doubt;
  show("units-doubt", doubt);
  showZones(sorted);
  showChosen(sorted, status, answers);
  showRecent(answers);
  showRows(sorted);
  showLinks(!status.read_only);
  const hasMap = showMap(sorted, knownLinks(), chosen.node, (unit) => Boolean(chosen.zone) && !unit.zones.includes(chosen.zone));
  byId("no-places").hidden = hasMap || items.length === 0;
  byId("legend").hidden = !hasMap;
}

function choose(next) {
  chosen = next;
  chosen.target = chosenTarget();
  show("chosen-problem");
  byId("other").reset();
  redraw();
  byId("side").scrollTo(0, 0);
  bringIntoView(chosenUnits());
}

// The console may answer between the two halves of a double tap.
function holdBack(card, text) {
  card.justSent = text;
  clearTimeout(card.timer);
  card.timer = setTimeout(() => {
    card.justSent = null;
    redraw();
  }, DOUBLE_TAP_MS);
}

function questionFor({ textContent }) {
  return [textContent, chosen.zone ? " in zone " : " ", element("bdi", "", chosen.zone || nameOf(chosen.node)), "?"];
}

async function send(text, slip) {
  const [mine, targets] = [chosen, chosenTarget()];
  if (isHeldBack(mine, text) || !text.trim() || !await isMeant(text, chosenUnits(), chosen.zone, slip)) {
    return;
  }
  show("chosen-problem");
  const answer = sendNew(new URLSearchParams({ targets }), text);
  [mine.sent] = crewRows();
  holdBack(mine, text);
  const typed = byId("other-text").value;
  byId("other").reset();
  redraw();
  const refusal = await answer;
  if (refusal) {
    if (chosen !== mine) {
      choose(mine);
    }
    show("chosen-problem", `Not sent: ${refusal}`);
    byId("other-text").value = byId("other-text").value || typed;
  }
  redraw();
}

export function startBoard(draw) {
  redraw = draw;
  const onButton = (id, act) => byId(id).addEventListener("click", ({ target, detail }) => {
    const pressed = target.closest("button");
    return pressed && act(pressed, detail > 0);
  });
  const onOutcome = async (target, isTap) => {
    const answer = target.matches(".seen") ? markSeen(target.value) : onClickInList(target, isTap);
    redraw();
    await answer;
    redraw();
  };
  startMap((node) => choose({ node }));
  onButton("unit-rows", ({ value }) => choose({ node: Number(value) }));
  onButton("zones", ({ value }) => choose(value === chosen.zone ? {} : { zone: value }));
  onButton("unchoose", () => choose({}));
  byId("headline").addEventListener("click", () => choose({})); // the gravest are at the top of the list
  const isSteady = watchButtons("#actions button", () => chosen.target);
  onButton("actions", (pressed, isTap) => send(pressed.value, isTap && !isSteady() && questionFor(pressed)));
  onButton("recent", onOutcome);
  onButton("chosen-sent", onOutcome);
  onButton("whole-field", () => bringIntoView(allUnits()));
  onButton("check-links", () => checkLinks().finally(redraw));
  byId("unit-filter").addEventListener("input", redraw);
  byId("other").addEventListener("submit", (event) => {
    event.preventDefault();
    send(byId("other-text").value);
  });
}
