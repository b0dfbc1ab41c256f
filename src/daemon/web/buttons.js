// The commands that have buttons. The page reads no other words: the console says what a command means.

// A safe one goes as urgent, and an unsafe one asks before it goes to several units.
export const BUTTONS = [
  { action: "close", topic: "gate", side: "safe", result: "closed" },
  { action: "open", topic: "gate", side: "unsafe", result: "open" },
  { action: "stop", topic: "siren", side: "safe", result: "stopped" },
  { action: "sound", topic: "siren", side: "unsafe", result: "sounded" },
];

// A remark may follow a colon.
export const buttonFor = (text) => BUTTONS.find(({ action }) => action === text?.split(":")[0].trim().toLowerCase());

// `emberline act` reports the last action as the state.
export const wordFor = (state) => buttonFor(state)?.result || state;

// By its kind, or else by what it has reported or been told.
const isFor = (unit, topic) => (!unit.any_topic && unit.topics.includes(topic)) || unit.by_topic.some((each) => each.topic === topic);
export const buttonsOf = (units) => BUTTONS.filter(({ topic }) => units.some((unit) => isFor(unit, topic)));
export const isActuator = (unit) => buttonsOf([unit]).length > 0;

// Those that would owe a report.
export const actingIn = (units, { topic }) => units.filter((unit) => unit.any_topic || unit.topics.includes(topic));

// "safe" or "unsafe" for a gate that is closed or open.
export const sideOf = (unit) => buttonFor(unit.by_topic.find(({ side }) => side)?.side)?.side;

// Such as "9 gates".
export function countOf(units) {
  const isAlike = units.every(({ kind, any_topic: isVague }) => /^\w+$/.test(kind || "") && !isVague && kind === units[0].kind);
  return `${units.length} ${(isAlike && units[0]?.kind) || "unit"}${units.length === 1 ? "" : "s"}`;
}
