// Long or short, as a column of words or of signed numbers says it.

import { dateIn, isCurrency, isKindOfHolding } from "./contents.js";
import { besideFigure, signOf } from "./numbers.js";

/** As many words or codes as a column of sides has, with those for opening and closing. */
export const MOST_MARKS = 6;

/**
 * @param {string} text
 * @returns {number} 1 if it says long, -1 if it says short, and 0 if it says neither or both.
 */
export const sideIn = (text) =>
  Number(/long|^buy to |^(?:l|b|buy|bought|bot)$/i.test(text)) -
  Number(/short|\bsold\b|^sell to |^(?:s|sh|sell|sld|ss)$/i.test(text));

const SIDE_ALONE =
  /^(?:l|b|buy|bought|bot|s|sh|sell|sld|ss|sold|(?:buy )?long|(?:sell |sold )?short|short (?:sale|sell))(?: position)?s?$/i;

/**
 * Whether it is a side and nothing more, unlike "Short-term" or a fund's name.
 * @param {string} text
 */
export const isSideWord = (text) => SIDE_ALONE.test(text);

/**
 * @param {string} text
 * @returns {number | null} 1 for long, -1 for short, 0 if it is empty or 0, and otherwise null.
 */
export function sideOf(text) {
  if (!text) return 0;
  // Beside a number, "sh" is for shares, and a minus may gainsay the word.
  const words = besideFigure(text).match(/\p{L}+|[-−–]/gu) ?? [];
  const beside = words.length === 1 && !/^sh$/i.test(words[0]) ? words[0] : "";
  return sideIn(text) || sideIn(beside) || signOf(text.replace(/\s*%/, ""));
}

/**
 * Any few words or codes may be sides, unless all are known to be something else. An empty cell may
 * be the mark of longs.
 * @param {string[]} cells
 */
export function mayBeMarks(cells) {
  const marks = new Set(cells);
  if (marks.size < 2 || marks.size > MOST_MARKS) return false;
  const words = [...marks].filter(Boolean);
  // A code has one digit, or is a number of two that comes again.
  const isFigure = (/** @type {string} */ word) =>
    !/^\D*(0?\d([.,]0+)?\D*)?$/.test(word) && !(/^\d\d$/.test(word) && marks.size < cells.length);
  return (
    !words.some((word) => isFigure(word) || dateIn(word)) &&
    !words.every(isCurrency) &&
    !words.every(isKindOfHolding)
  );
}
