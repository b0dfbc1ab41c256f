// What is always in sight. It is green only if all was well when last heard, and no bad news hides other bad news.

import { CONDITIONS } from "./condition.js";
import { eventHeadline } from "./events.js";
import { jobHeadline } from "./jobs.js";
import { knownLinks } from "./links.js";
import { crewRows, isUnseenLoss, outcomeOf, unseenHeadline } from "./recent.js";
import { byId, element, show, spanOf } from "./page.js";
import { nameOf } from "./roster.js";
import { sectorHeadline } from "./sectors.js";
import { isTableFresh, lastHeardS, tableFailure, tableThrough } from "./units.js";
import { warningDoubt, warningHeadline } from "./warnings.js";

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

function lossHeadline() {
  const loss = crewRows().map((row) => [row, outcomeOf(row, true)[0]]).find(([row, word]) => isUnseenLoss(row, word));
  return loss && ["bad", LOSSES[loss[1]]];
}

function ofCommands() {
  const outcomes = crewRows().map((row) => [row, outcomeOf(row, true)[0]]);
  // Once the table has a command, its units tell of it.
  const isNew = ({ command }) => command.receipts.length > 0 && (command.index ?? Infinity) > tableThrough();
  return [
    outcomes.some(([row, word]) => word === "failed" && isNew(row)) && ["bad", LOSSES.failed],
    outcomes.some(([row, word]) => word === "sending" || (word === "sent" && row.command.topic !== "message" && isNew(row))) && ["wait", "A command is on its way"],
  ];
}

const gravestOf = (lines) => ["bad", "wait", "plain", "good"].map((tone) => lines.find((line) => line && line[0] === tone)).find(Boolean);

// Each line is a tone and its words.
export function showBanner(lines, age = "") {
  const [first, ...others] = lines.filter(Boolean);
  byId("banner").className = gravestOf(lines)[0];
  byId("banner").toggleAttribute("data-full", others.length > 0);
  document.documentElement.style.setProperty("--more-lines", Math.max(others.length - 1, 0));
  show("headline", ...first.slice(1));
  show("also", ...others.map(([, ...words]) => element("div", "", ...words)));
  show("census-age", others.length > 0 ? "" : age);
}

// A unit that has died since it was last heard looks like a quiet one, so the page says only how they were.
function ageOfCensus(items) {
  const ages = items.filter(({ unit }) => unit.heard).map(({ unit }) => lastHeardS(unit));
  return ages.length > 1 ? `Units as heard up to ${spanOf(Math.ceil(Math.max(...ages)))} ago` : "";
}

// What the page knew still holds while it has no news.
export const showSilence = (first) => showBanner([first, warningHeadline(), sectorHeadline(), lossHeadline(), jobHeadline(), unseenHeadline()]);

// A pause comes first, and stands for all that it may have caused.
export function showStanding(status, items, failure) {
  const own = ofNode(status).filter(Boolean);
  const isConsole = status.role === "console";
  const rest = gravestOf([...own.filter(([tone]) => tone !== "bad"), ...(isConsole ? [...ofUnits(items), ...ofCommands()] : [["good", "This node is delivering"]]),
    failure && ["wait", "Some of this page may be out of date"]]);
  const grave = [
    status.pause ? [gravestOf([...own, rest])[0], ...own[0].slice(1)] : own.find(([tone]) => tone === "bad"),
    warningHeadline(),
    status.pause && sectorHeadline(),
    eventHeadline(),
    !status.pause && rest[0] === "bad" && rest,
    lossHeadline(),
    jobHeadline(),
  ].filter(Boolean);
  const doubts = [unseenHeadline(), !status.pause && warningDoubt()].filter(Boolean);
  const isRestTold = grave.length > 0 || (doubts.length > 0 && rest[0] === "good");
  showBanner([...grave, !isRestTold && rest, ...doubts], ageOfCensus(items));
}
