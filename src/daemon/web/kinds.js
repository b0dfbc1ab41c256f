// What the usual kinds of unit can be told, in the words that `emberline act` reads.

const BARRIER = { safe: "close", unsafe: "open" };
const ALARM = { safe: "stop", unsafe: "sound" };
const KINDS = new Map([["gate", BARRIER], ["barrier", BARRIER], ["door", BARRIER], ["siren", ALARM], ["horn", ALARM]]);
const PASSIVE_KINDS = ["relay", "sensor", "console"];
const STATE_WORDS = new Map([["close", "closed"], ["stop", "stopped"], ["sound", "sounded"]]);
const STATE_ACTIONS = new Map([...STATE_WORDS].map(([action, word]) => [word, action]));

export const takes = (actions, action) => Boolean(actions) && Object.values(actions).includes(action);
export const actionsWith = (action) => [BARRIER, ALARM].find((actions) => takes(actions, action));

// `emberline act` reports the last action as the state.
export const wordFor = (state) => STATE_WORDS.get(state) || state;

// The action that its state stands for. A unit with several topics names each, as in "gate close, light on".
export function positionOf({ state }) {
  const topics = (state || "").toLowerCase().split(", ").map((part) => part.split(" "));
  const usual = topics.filter(([topic]) => KINDS.has(topic));
  const lost = usual.find(([topic, position]) => KINDS.get(topic) === BARRIER && position === "unknown");
  const word = (lost || usual[0])?.[1] || state?.toLowerCase();
  return STATE_ACTIONS.get(word) || word;
}

// By the roster, or else by the state that it reports. Nothing if neither tells.
export const actionsOf = (unit) => KINDS.get(unit.kind) || actionsWith(positionOf(unit));

// A siren's action is an event, and leaves no state.
export const hasPosition = (unit) => actionsOf(unit) === BARRIER;

// "safe", "unsafe", or nothing if its state is neither.
export const sideOf = (unit) => Object.entries(actionsOf(unit) || {}).find(([, action]) => action === positionOf(unit))?.[0];

// The action that a command begins with, after its topic if it has one.
export function actionIn(text) {
  try {
    return JSON.parse(text).action.trim().toLowerCase();
  } catch {
    const [first, second] = text.trim().toLowerCase().split(/[\s:]+/).map((word) => word.replace(/[.,;!]+$/, ""));
    return KINDS.has(first) && second ? second : first;
  }
}

export const kindsOf = (units) => new Set(units.map(({ kind }) => KINDS.get(kind)));

function objectIn(text) {
  try {
    return JSON.parse(text);
  } catch {
    return null;
  }
}

function hasOtherTopic(text) {
  const topic = objectIn(text)?.topic ?? "";
  return typeof topic !== "string" || (topic.trim() !== "" && !KINDS.has(topic.trim().toLowerCase()));
}

// Whether the roster says that a zone's command is not for this member. The rule is that of bystanders.cpp,
// for commands that have no receipts here: those not yet sent, and other consoles'.
export function standsBy({ kind }, text, kindsInZone) {
  const action = actionIn(text);
  const meant = actionsWith(action);
  const others = meant === BARRIER ? ALARM : BARRIER;
  const isForBoth = action === "stop" || text.toLowerCase().split(objectIn(text) ? '"' : /[\s:.,;!"=&+/()]+/)
    .some((word) => takes(others, word) && (word !== "stop" || /siren|horn|alarm/i.test(text)));
  return Boolean(meant && (kindsInZone?.has(meant) || (isForBoth && kindsInZone?.has(others))))
    && !hasOtherTopic(text) && (PASSIVE_KINDS.includes(kind) || (KINDS.get(kind) === others && !isForBoth));
}

// Such as "9 gates".
export function countOf(units) {
  const noun = units.every(({ kind }) => KINDS.has(kind) && kind === units[0].kind) && units[0]?.kind || "unit";
  return `${units.length} ${noun}${units.length === 1 ? "" : "s"}`;
}
