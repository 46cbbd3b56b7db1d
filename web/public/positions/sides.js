// Long or short, as a column of words or of signed numbers says it.

import { signOf } from "./numbers.js";

/**
 * @param {string} text
 * @returns {number} 1 if it says long, -1 if it says short, and 0 if it says neither or both.
 */
export const sideIn = (text) =>
  Number(/long|^(?:l|b|buy|bought|bot)$/i.test(text)) -
  Number(/short|\bsold\b|^(?:s|sh|sell|sld|ss)$/i.test(text));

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
export const sideOf = (text) => (text ? sideIn(text) || signOf(text.replace(/\s*%/, "")) : 0);
