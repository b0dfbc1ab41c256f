// How each condition of a unit looks. The console judges which one it is in.

const BATTERY_LOW_PERCENT = 20;
export const TONES = ["bad", "wait", "plain", "good"]; // gravest first

export const isLow = ({ battery }) => battery !== null && battery < BATTERY_LOW_PERCENT;

// `phrase` follows the unit's name, and `sign` stands for it on the map.
const look = (tone, sign, word, phrase) => ({ tone, sign, word, phrase });
export const CONDITIONS = {
  silent: look("bad", "✕", "silent", "is silent"),
  failed: look("bad", "!", "failed", "has failed"),
  disputed: look("bad", "!", "two units", "shares its id with another unit"),
  not_ready: look("bad", "!", "not ready", "is not ready to act"),
  astray: look("bad", "!", "not as wanted", "is not as wanted"),
  moving: look("wait", "…", "not done yet", ""),
  not_done: look("wait", "…", "not done yet", "has not reported done"),
  no_position: look("wait", "?", "no position", "does not know its position"),
  low_battery: look("wait", "!", "low battery", "is low on battery"),
  wanted_unknown: look("wait", "?", "wanted unknown", "may have a command"),
  no_state: look("wait", "?", "no state", "reports no state"),
  scheduled: look("plain", "…", "starts later", ""),
  unchecked: look("plain", "?", "not checked", ""),
  well: look("good", "", "", ""),
};

// Only the page knows whether its copy is current.
export const conditionOf = ({ condition }, isCurrent) =>
  ((isCurrent || condition !== "well") && CONDITIONS[condition]) || CONDITIONS.unchecked;
