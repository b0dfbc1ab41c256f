// How a unit stands, in a word and a tone. Only one that is heard, and has done what is wanted, is good.

import { actionIn, actionsOf, actionsWith, hasPosition, positionOf, takes } from "./kinds.js";
import { ageNow, isFromElsewhere, wantedOf } from "./units.js";

const BATTERY_LOW_PERCENT = 20;
const REPORT_DUE_S = 15; // times the radio's slow-down
export const TONES = ["bad", "wait", "plain", "good"]; // gravest first

export const isLow = ({ battery }) => battery !== null && battery < BATTERY_LOW_PERCENT;

// `phrase` follows the unit's name, and `sign` stands for it on the map.
const condition = (tone, sign, word, phrase) => ({ tone, sign, word, phrase });
const SILENT = condition("bad", "✕", "silent", "is silent");
const FAILED = condition("bad", "!", "failed", "has failed");
const DISPUTED = condition("bad", "!", "two units", "shares its id with another unit");
const LOST = condition("wait", "?", "no position", "does not know its position");
const ASTRAY = condition("bad", "!", "not as wanted", "is not as wanted");
export const MOVING = condition("wait", "…", "not done yet", "");
const AWAITED = condition("wait", "…", "not done yet", "has not reported done");
const UNTOLD = condition("wait", "?", "no outcome", "may not have obeyed");
const LOW = condition("wait", "!", "low battery", "is low on battery");
const MUTE = condition("wait", "?", "no state", "reports no state");
const IN_DOUBT = condition("wait", "?", "wanted unknown", "may have a command");
const UNCHECKED = condition("plain", "?", "not checked", "");
const SOUND = condition("good", "", "", "");

export function conditionOf(unit, isCurrent, slowdown = 1) {
  const wanted = wantedOf(unit);
  const action = wanted && actionIn(wanted.text);
  const position = positionOf(unit);
  const isOpposite = position !== action && takes(actionsWith(action), position);
  // Receipts go to the sender. Others learn of a unit's last one from the next census, and of no earlier one.
  const isUntold = ["unknown", "delivered"].includes(wanted?.receipt) && isFromElsewhere(wanted);
  const awaitsCensus = isUntold && (unit.state_age_s ?? Infinity) > (wanted.age_max_s ?? Infinity) - REPORT_DUE_S * slowdown;
  const isOpen = wanted && wanted.receipt !== "done" && !(isUntold && wanted.index !== unit.last_command?.index);
  const cases = [
    [unit.heard === false, SILENT],
    [wanted?.receipt === "failed", FAILED],
    [wanted?.receipt === "disputed", DISPUTED],
    [isOpen && ageNow(unit, wanted.age_max_s ?? Infinity) < REPORT_DUE_S * slowdown, MOVING],
    [awaitsCensus, isLow(unit) ? LOW : UNCHECKED],
    [isOpen, AWAITED],
    [isOpposite, ASTRAY],
    [isUntold && position !== action, UNTOLD],
    [position === "unknown" && (hasPosition(unit) || !actionsOf(unit)), LOST],
    [isLow(unit), LOW],
    [actionsOf(unit) && wanted === undefined, IN_DOUBT],
    [unit.heard === null || !isCurrent || (hasPosition(unit) && unit.state_age_s === null), UNCHECKED],
    [hasPosition(unit) && !unit.state && wanted?.receipt !== "done", MUTE],
    [true, SOUND],
  ];
  return cases.find(([holds]) => holds)[1];
}
