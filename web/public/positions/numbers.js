// Numbers as spreadsheets and brokers write them.

import { CURRENCY_CODES } from "./headings.js";

/** @typedef {"." | ","} Mark The decimal mark. */

/** What a byte that is not UTF-8 is decoded to. Between digits it can only separate thousands. */
export const UNREADABLE = "\ufffd";

const CODE = `\\b(?:${CURRENCY_CODES.replaceAll(" ", "|")})\\b`;
const CURRENCY = new RegExp(`\\p{Sc}|${CODE}|(?<!\\d)${UNREADABLE}|${UNREADABLE}(?!\\d)`, "gu");
const MARKS = /** @type {Mark[]} */ ([".", ","]);
/** Thousands come in threes, or in India in twos before the last three. */
const PLAIN =
  /^(?:\d*|[1-9]\d{0,2}(?:,\d{3})+|[1-9]\d?(?:,\d{2})+,\d{3})(?:\.\d*)?(?:e[+-]?\d+)?$/i;
const GROUPED = /^[1-9]\d{0,2}[.,]\d{3}$/;

/**
 * @param {string} text
 * @returns {{negative: boolean, digits: string}} Without sign, currency, spaces or apostrophes.
 */
function strip(text) {
  const bare = text
    .replace(CURRENCY, "")
    .replace(/[\s'’\ufffd]/g, "")
    .replace(/[−–]/g, "-");
  const short = /^\((.*)\)$|^-(.*)$|^(.*)-$/.exec(bare);
  return { negative: !!short, digits: short ? short.slice(1).join("") : bare.replace(/^\+/, "") };
}

/**
 * The currency sign or code in an amount, or "".
 * @param {string} text
 */
export const currencyOf = (text) => text.match(CURRENCY)?.join("") ?? "";

/**
 * @param {string} text
 * @returns {number | null} Its sign under either decimal mark, or null if it is not a number.
 */
export function signOf(text) {
  const value = parseNumber(text, ".") ?? parseNumber(text, ",");
  return value === null ? null : Math.sign(value);
}

/** @param {string} text */
export const isNumber = (text) => signOf(text) !== null;

/**
 * Whether the two decimal marks give different numbers, as in 1,250.
 * @param {string} text
 */
export const isAmbiguous = (text) => GROUPED.test(strip(text).digits);

/**
 * @param {string} text
 * @returns {Mark | null} The only decimal mark under which it is a number, if there is just one.
 */
export function markOf(text) {
  const marks = MARKS.filter((mark) => parseNumber(text, mark) !== null);
  return marks.length === 1 ? marks[0] : null;
}

/**
 * Brackets, or a minus before or after, make it negative. A lone dash is 0, as in accounts.
 * @param {string} text
 * @param {Mark} mark
 * @returns {number | null} Null if it is not a number.
 */
export function parseNumber(text, mark) {
  const { negative, digits } = strip(text);
  if (negative && digits === "") return 0;
  const plain = mark === "." ? digits : digits.replace(/[.,]/g, (c) => (c === "." ? "," : "."));
  const size = PLAIN.test(plain) ? Number.parseFloat(plain.replaceAll(",", "")) : NaN;
  if (!Number.isFinite(size)) return null;
  return negative ? -size : size;
}
