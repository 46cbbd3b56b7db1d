// Long or short, as a column of words or of signed numbers says it.

import { signOf } from "./numbers.js";

const LONG = /^(?:l|long(?: position)?|b|buy|bought|bot)$/i;
const SHORT = /^(?:s|sh|short(?: position)?|sell|sold|sld|ss|sell short|short sell|short sale)$/i;

/** @param {string} text */
export const isSideWord = (text) => LONG.test(text) || SHORT.test(text);

/**
 * @param {string} text
 * @returns {number | null} 1 for long, -1 for short, 0 if it is empty or 0, and otherwise null.
 */
export function sideOf(text) {
  if (!text) return 0;
  if (isSideWord(text)) return LONG.test(text) ? 1 : -1;
  return signOf(text.replace(/\s*%/, ""));
}
