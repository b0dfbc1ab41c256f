// The one line that is always in sight. It is green only if all was well when last heard.

import { CONDITIONS } from "./condition.js";
import { eventHeadline } from "./events.js";
import { knownLinks } from "./links.js";
import { crewRows, isUnseenLoss, outcomeOf } from "./recent.js";
import { byId, element, show, spanOf } from "./page.js";
import { nameOf } from "./roster.js";
import { isTableFresh, lastHeardS, tableFailure, tableThrough } from "./units.js";
import { warningHeadline } from "./warnings.js";

const LOSSES = {
  "not sent": "A command was not sent", failed: "A command has failed", overtaken: "A command was overtaken", unknown: "A command's outcome is unknown",
};

function ofNode(status) {
  return [
    status.halted && ["bad", "This node has halted"],
    status.disk_failing && ["bad", "This node's disk is failing"],
    status.cut_off && ["bad", "Cut off from the mesh"],
    status.pause && ["wait", "Paused: commands must wait"],
    status.signing_off && ["wait", "This console is signing off"],
    status.alarms.length > 0 && ["wait", "Alarm: see the details"],
  ];
}

function ofUnits(items) {
  const needy = items.filter(({ condition }) => condition.phrase);
  const worst = needy.find(({ condition }) => condition.tone === "bad") || needy[0];
  const [moving, unchecked, scheduled] = ["moving", "unchecked", "scheduled"]
    .map((name) => items.filter(({ condition }) => condition === CONDITIONS[name]).length);
  const points = knownLinks().cutsOff.size;
  return [
    worst && (needy.length > 1 ? [worst.condition.tone, `${needy.length} units need attention`]
      : [worst.condition.tone, element("bdi", "", nameOf(worst.unit.node)), ` ${worst.condition.phrase}`]),
    tableFailure() && ["wait", "The units cannot be read"],
    moving > 0 && ["wait", `Waiting for ${moving} report${moving === 1 ? "" : "s"}`],
    (!isTableFresh() || unchecked > 0) && ["plain", unchecked > 0 ? `Checking ${unchecked} of ${items.length} units…` : "Checking the units…"],
    scheduled > 0 && ["plain", `${scheduled} unit${scheduled === 1 ? " starts" : "s start"} later`],
    ["good", items.length > 1 ? `All ${items.length} units were well` : "This unit is well", points > 0 ? ` · ${points} single point${points === 1 ? "" : "s"} of failure` : ""],
  ];
}

function ofCommands() {
  const outcomes = crewRows().map((row) => [row, outcomeOf(row, true)[0]]);
  const [, loss] = outcomes.find(([row, word]) => isUnseenLoss(row, word)) || [];
  // Once the table has a command, its units tell of it.
  const isNew = ({ command }) => command.receipts.length > 0 && (command.index ?? Infinity) > tableThrough();
  return [
    loss && ["bad", LOSSES[loss]],
    outcomes.some(([row, word]) => word === "failed" && isNew(row)) && ["bad", LOSSES.failed],
    outcomes.some(([row, word]) => word === "sending" || (word === "sent" && isNew(row))) && ["wait", "A command is on its way"],
  ];
}

export function showBanner(tone, words, age = "") {
  byId("banner").className = tone;
  show("headline", ...[words].flat());
  show("census-age", age);
}

// A unit that has died since it was last heard looks like a quiet one, so the page says only how they were.
function ageOfCensus(items) {
  const ages = items.filter(({ unit }) => unit.heard).map(({ unit }) => lastHeardS(unit));
  return ages.length > 1 ? `Units as heard up to ${spanOf(Math.ceil(Math.max(...ages)))} ago` : "";
}

// A crew's warning, or else the gravest. A pause comes before all that it may have caused.
export function showStanding(status, items, failure) {
  const own = ofNode(status).filter(Boolean);
  const others = status.role === "console" ? [eventHeadline(), ...ofUnits(items), ...ofCommands()] : [["good", "This node is delivering"]];
  const all = [...own, ...others, failure && ["wait", "Some of this page may be out of date"]].filter(Boolean);
  const gravest = ["bad", "wait", "plain", "good"].map((tone) => all.find(([each]) => each === tone)).find(Boolean);
  const [tone, ...words] = warningHeadline() || [gravest[0], ...(status.pause ? own[0] : gravest).slice(1)];
  showBanner(tone, words, ageOfCensus(items));
}
