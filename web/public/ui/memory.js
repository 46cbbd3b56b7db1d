// What the browser keeps of the user's interests, if asked to. None of it is ever sent.

/** @import { Holdings } from "./positions-dialog.js" */

/**
 * @typedef {object} Kept
 * @property {Holdings | null} holdings
 * @property {string[]} watched
 * @property {number | null} share A group that holds more than this of a book raises an alert.
 * @property {boolean} desktop Whether alerts go to the desktop too.
 */

/** The number is the version of the format. */
const KEY = "comove-interests-1";

/** @returns {Kept | null} */
export function recall() {
  try {
    return JSON.parse(localStorage.getItem(KEY) ?? "null");
  } catch {
    return null;
  }
}

export function forget() {
  localStorage.removeItem(KEY);
}

/**
 * @param {Kept} kept
 * @returns {boolean} False if there is no room. What was kept before is then gone too.
 */
export function remember(kept) {
  forget();
  try {
    localStorage.setItem(KEY, JSON.stringify(kept));
    return true;
  } catch {
    return false;
  }
}
