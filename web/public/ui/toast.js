// A sentence that shows for a few seconds.

import { formatPlace } from "../model/place.js";
import { byId, setText } from "./dom.js";

/** @import { Place } from "../model/place.js" */

const TOAST_MS = 8000;

/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;
/** The place that it is about, or "". */
let subject = "";

/** @param {Place} place */
const keyOf = ({ view, at, group }) => formatPlace({ view, at, group });

/**
 * @param {string} text
 * @param {Place} [place] It is true only there.
 */
export function toast(text, place) {
  subject = place ? keyOf(place) : "";
  setText(byId("toast"), text);
  clearTimeout(timer);
  timer = setTimeout(() => setText(byId("toast"), ""), TOAST_MS);
}

/** @param {Place} place The one on show. A toast about another ends. */
export function keepToastOf(place) {
  if (subject && subject !== keyOf(place)) toast("");
}
