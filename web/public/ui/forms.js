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

/** @type {(button: HTMLElement, drop: () => void) => void} It takes two clicks. */
export function offerDelete(button, drop) {
  setText(button, "Delete");
  button.onclick = () => {
    setText(button, "Really delete");
    button.onclick = drop;
  };
}
