// The first screen: the map, the zones, the units, and what can be done with the one that is chosen.

import { confirmed } from "./ask.js";
import { actingIn, buttonFor, buttonsOf, countOf, isActuator, sideOf, wordFor } from "./buttons.js";
import { CONDITIONS, TONES, isLow } from "./condition.js";
import { drawJob, lostJobs } from "./jobs.js";
import { checkLinks, knownLinks, partnersOf, showLinks } from "./links.js";
import { bringIntoView, showMap, startMap } from "./map.js";
import { button, byId, capital, element, factsOf, onButton, show, spanOf } from "./page.js";
import { crewRows, crewWords, drawOutcome, isAwaitedWarning, isHead, isUnseenLoss, markSeen, outcomeOf } from "./recent.js";
import { nameOf, targetFor } from "./roster.js";
import { isInFlight, sendNew } from "./rows.js";
import { startTest } from "./runs.js";
import { onClickInList } from "./sent.js";
import { AIMING_MS, mayHaveMissed } from "./taps.js";
import { ageNow, allUnits, allZones, lastHeardS, membersOf, unitWith } from "./units.js";

const ROWS_SHOWN = 100;
const ZONES_SHOWN = 40;
const RECENT_SHOWN = 1;

let chosen = {}; // a `node`, a `zone` or neither, its `units` as last drawn, and the row that was last `sent` to it
let redraw = null;

export const chosenNode = () => chosen.node;

const chosenUnits = () => (chosen.zone ? membersOf(chosen.zone) : [unitWith(chosen.node)].filter(Boolean));
const chosenTarget = () => (chosen.zone ? `zone:${chosen.zone}` : targetFor(chosen.node));
const isHeldBack = ({ sent, justSent }, text) => isInFlight(sent) || justSent === text;

function ago(unit, age) {
  return age === null ? "" : `${spanOf(Math.ceil(ageNow(unit, age)))} ago`;
}

const lastHeard = (unit) => `${spanOf(Math.ceil(lastHeardS(unit)))} ago`;

function linkWarning(node) {
  const { cutsOff, apart } = knownLinks();
  if (cutsOff.has(node)) {
    return `Single point of failure for ${cutsOff.get(node)} other${cutsOff.get(node) === 1 ? "" : "s"}`;
  }
  return apart.has(node) ? "Hangs on weak links or a console" : "";
}

const cell = (name, value, otherwise, age) => element("span", `cell ${name}`, element("span", "facts", `${name} `),
  element("bdi", value ? "value" : "facts", value || otherwise), element("span", "facts", age && ` ${age}`));

function cellsOf(unit, { topic, condition, position, wanted, wanted_known: isKnown }) {
  const isAlone = unit.by_topic.length <= 1;
  const told = position || (isAlone ? unit.state : null);
  const isDone = !told && wanted?.receipt === "done";
  return [
    isAlone ? "" : element("span", "facts topic", ...factsOf([topic || "other", CONDITIONS[condition]?.word])),
    cell("wanted", wanted && ((topic === "gate" && wordFor(wanted.action)) || crewWords(wanted.text)), isKnown ? "nothing yet" : "not known",
      wanted ? ago(unit, wanted.age_max_s) : ""),
    cell("reported", isDone ? "done" : wordFor(told), unit.state_age_s === null ? "not known" : "nothing", isDone ? "" : ago(unit, unit.state_age_s)),
  ];
}

function standing(unit) {
  const topics = unit.by_topic.length === 0 && unit.state ? [{ wanted_known: true }] : unit.by_topic.filter(({ wanted }) => !isHead(wanted?.text));
  const notes = [
    ...topics.map(({ wanted }) => wanted?.reason),
    ...topics.map(({ topic, ready }) => ready === false && `no program is running for its ${topic}`),
    !unit.heard && unit.heard_age_s !== null && `last heard ${lastHeard(unit)}`,
    isLow(unit) && `battery ${unit.battery}%`,
  ];
  return [
    ...topics.flatMap((topic) => cellsOf(unit, topic)),
    element("span", "warning", ...factsOf(notes)),
    element("span", "point", linkWarning(unit.node)),
  ];
}

const wordOf = ({ unit, condition }) => condition.word || wordFor(unit.by_topic.find(({ position }) => position)?.position);

function badge(item) {
  const isActive = item.condition.tone === "good" && sideOf(item.unit) === "unsafe";
  const isReady = item.unit.ready && "ready";
  return element("span", `state ${isActive ? "active" : item.condition.tone}`, wordOf(item) || isReady || "heard");
}

function tally(items) {
  const counts = new Map();
  for (const word of items.map(wordOf)) {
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
    button("unit", item.unit.node, nameOf(item.unit.node), element("bdi", "name text", nameOf(item.unit.node)), badge(item), ...standing(item.unit))));
  show("unit-counts", ...factsOf([
    found.length === items.length ? `${items.length} units` : `${found.length} of ${items.length} units${chosen.zone ? ` in zone ${chosen.zone}` : ""}`,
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
    const chip = button(`zone ${tone}`, zone, zone === chosen.zone, { bad: "! ", wait: "… " }[tone] || "", element("bdi", "", zone));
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

function actionButton(units, { action, topic, side }) {
  const acting = actingIn(units, { topic });
  const made = button(side, action, [chosen.target, ...acting.map(({ node }) => node)], capital(action) + (chosen.zone ? ` ${countOf(acting)}` : ""));
  made.dataset.sends = "";
  return Object.assign(made, { disabled: isHeldBack(chosen, action) });
}

// What has been renamed or has gone is chosen no more, so it leaves neither its buttons nor its filter.
function dropStaleChoice() {
  const isRenamed = chosen.node && ![String(chosen.node), chosenTarget()].includes(chosen.target);
  if (isRenamed || (chosen.name && chosenUnits().length === 0)) {
    chosen = { notice: `${chosen.name} has been renamed, or is no longer on the roster. All units are listed.` };
  }
}

function showChosen(items, status, answers) {
  const units = chosen.units = chosenUnits();
  byId("chosen").hidden = units.length === 0;
  byId("unchosen").hidden = !chosen.notice;
  show("unchosen", chosen.notice || "", " ", element("span", "warning", byId("chosen-problem").textContent));
  if (units.length === 0) {
    return;
  }
  show("chosen-name", chosen.name);
  show("chosen-facts", ...factsOfChosen(items));
  show("chosen-sent", crewRows().includes(chosen.sent) ? drawOutcome(chosen.sent, answers) : "");
  byId("actions").hidden = byId("other").hidden = status.read_only;
  byId("test").hidden = !units.some(isActuator);
  show("actions", ...buttonsOf(units).map((each) => actionButton(units, each)));
}

function showRecent(answers) {
  const isShown = (row, place) => place < RECENT_SHOWN || isUnseenLoss(row, outcomeOf(row, answers)[0]);
  const rows = crewRows().filter((row, place) => isShown(row, place) && row !== chosen.sent && !isAwaitedWarning(row));
  const owed = [...lostJobs().map((job) => drawJob(job, answers)), ...crewRows().filter(isAwaitedWarning).map((row) => drawOutcome(row, answers))];
  byId("owed").hidden = owed.length === 0;
  show("owed-rows", ...owed);
  byId("sent").hidden = rows.length === 0;
  show("recent", ...rows.map((row) => drawOutcome(row, answers)));
}

// `items` are the units with their conditions.
export function showBoard(items, status, answers, doubt) {
  const rank = ({ unit, condition }) =>
    4 * TONES.indexOf(condition.tone) + (linkWarning(unit.node) ? 0 : 2) + (isActuator(unit) ? 0 : 1);
  const sorted = items.map((item) => ({ ...item, rank: rank(item) })).sort((one, other) => one.rank - other.rank);
  byId("units-doubt").hidden = !doubt;
  show("units-doubt", doubt);
  dropStaleChoice();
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
  chosen.target = chosen.target || chosenTarget();
  chosen.name = chosen.name || (chosen.zone ? `Zone ${chosen.zone}` : chosen.node && nameOf(chosen.node));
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
  }, AIMING_MS);
}

async function send(text, isSlip) {
  const mine = chosen;
  const shown = !isHeldBack(mine, text) && text.trim() && await confirmed(text, mine.units, mine, isSlip);
  if (!shown) {
    return;
  }
  show("chosen-problem");
  const answer = sendNew(new URLSearchParams({ targets: mine.target, urgent: buttonFor(text)?.side === "safe", ...shown }), text);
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
  const onOutcome = async (target, tap) => {
    const answer = target.matches(".seen") ? markSeen(target.value) : onClickInList(tap);
    redraw();
    await answer;
    redraw();
  };
  startMap((node) => choose({ node }));
  onButton("unit-rows", ({ value }) => choose({ node: Number(value) }));
  onButton("zones", ({ value }) => choose(value === chosen.zone ? {} : { zone: value }));
  onButton("unchoose", () => choose({}));
  byId("standing").addEventListener("click", () => choose({})); // the gravest are at the top of the list
  onButton("actions", ({ value }, tap) => send(value, mayHaveMissed(tap)));
  onButton("recent", onOutcome);
  onButton("chosen-sent", onOutcome);
  onButton("owed-rows", (target, tap) => target.matches(".seen") && onOutcome(target, tap));
  onButton("test", () => startTest(chosen.target));
  onButton("whole-field", () => bringIntoView(allUnits()));
  onButton("check-links", () => checkLinks().finally(redraw));
  byId("unit-filter").addEventListener("input", redraw);
  byId("other").addEventListener("submit", (event) => {
    event.preventDefault();
    send(byId("other-text").value);
  });
}
