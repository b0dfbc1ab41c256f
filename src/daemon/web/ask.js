// The questions that come before a command which may be a slip.

import { actionIn, actionsOf, actionsWith, countOf, kindsOf, standsBy } from "./kinds.js";
import { byId, capital, element, show } from "./page.js";

export const DOUBLE_TAP_MS = 600; // its button may appear under the finger

export function ask(question, yes) {
  const dialog = byId("asking");
  show("question", ...question);
  show("yes", yes);
  const holdBack = (isHeld) => ["yes", "no"].forEach((id) => byId(id).toggleAttribute("disabled", isHeld));
  holdBack(true);
  const timer = setTimeout(() => {
    holdBack(false);
    byId("no").focus();
  }, DOUBLE_TAP_MS);
  dialog.showModal();
  return new Promise((answer) => {
    byId("yes").onclick = () => answer(true);
    byId("no").onclick = dialog.oncancel = () => answer(false);
  }).finally(() => {
    clearTimeout(timer);
    dialog.close();
  });
}

// Gives a test of whether these buttons have stood still, and in the open, for long enough to be aimed at.
// `meaning` tells what they act on.
export function watchButtons(selector, meaning = () => null) {
  let [layout, since] = ["", 0];
  const isSteady = () => {
    const places = [...document.querySelectorAll(selector)].map((button) => [button.value, button.getBoundingClientRect()]);
    const present = JSON.stringify([meaning(), byId("asking").open, places]);
    if (present !== layout) {
      [layout, since] = [present, performance.now()];
    }
    return performance.now() - since >= DOUBLE_TAP_MS;
  };
  const watch = () => {
    isSteady();
    requestAnimationFrame(watch);
  };
  watch();
  return isSteady;
}

// `units` are its targets, as far as the page knows them. `slip` is the question for a tap that may have missed.
export async function isMeant(text, units, zone, slip) {
  if (slip) {
    return ask(slip, capital(text));
  }
  const action = actionIn(text);
  const actions = actionsWith(action);
  if (action === actions?.unsafe) {
    const kinds = kindsOf(units);
    const acting = units.filter((unit) => !zone || !standsBy(unit, text, kinds));
    const isMany = acting.length > 1 || (zone && units.length === 0);
    const whom = units.length > 0 ? countOf(acting) : "every unit";
    return !isMany || ask([`${capital(action)} ${whom}`, ...(zone ? [" in zone ", element("bdi", "", zone)] : []), "?"], capital(action));
  }
  const usual = new Set(units.map(actionsOf).filter(Boolean).flatMap(Object.values));
  return usual.size === 0 || usual.has(action)
    || ask(["“", element("bdi", "", text), `” is not ${[...usual].map((word) => `“${word}”`).join(" or ")}. Send it all the same?`], "Send");
}
