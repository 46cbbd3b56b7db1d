import { reasonOf } from "../data/api.js";
import { part, setText } from "./dom.js";

/**
 * Runs one of a dialog's requests at a time, and shows in the dialog why it failed.
 * @param {HTMLDialogElement} dialog It opens again, if it has been closed before a failure.
 * @param {() => Promise<void>} work
 */
export async function attempt(dialog, work) {
  if (dialog.ariaBusy) return;
  dialog.ariaBusy = "true";
  setText(part(dialog, "error"), "");
  try {
    await work();
  } catch (error) {
    setText(part(dialog, "error"), `That failed: ${reasonOf(error)}.`);
    if (!dialog.open) dialog.showModal();
  }
  dialog.ariaBusy = null;
}

/**
 * It takes two presses. A double click or a key that is held counts as one.
 * @param {HTMLElement} button
 * @param {[string, string]} labels Before the first press, and after it.
 * @param {() => void} act
 * @param {() => void} [warn] Called at the first press.
 */
export function confirmBy(button, [label, question], act, warn) {
  setText(button, label);
  button.onkeydown = ({ repeat }) => !repeat;
  button.onclick = ({ detail }) => {
    if (detail > 1) return;
    if (button.textContent === question) return act();
    setText(button, question);
    warn?.();
  };
}

/** @type {(button: HTMLElement, drop: () => void, warn?: () => void) => void} */
export const offerDelete = (button, drop, warn) =>
  confirmBy(button, ["Delete", "Really delete"], drop, warn);
