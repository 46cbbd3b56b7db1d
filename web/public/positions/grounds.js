// What a file has shown of its layout. A confirmation covers that, and nothing that comes later.

import { anyCase } from "../model/spelling.js";
import { BY_SECTIONS, FACTORS, NONE, SHORT, SYMBOLS_TOO } from "./columns.js";
import { decimalsOf, factorsIn, minorCurrenciesIn, remarksOf } from "./columns.js";
import { entriesOf } from "./entries.js";
import { currencyOf, isNumber, parseNumber, signOf } from "./numbers.js";

/** @import { Choices, Role } from "./columns.js" */
/** @import { Sheet } from "./sheet.js" */
/** @import { Row } from "./table.js" */

const ONE = /^1([.,]0*)?$/;
const DATE_WORD =
  /^(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sept?|oct|nov|dec|(?:septem|octo|novem|decem)ber|(?:mon|tues|wednes|thurs|fri|satur|sun)day|[ap]m)$/;

/**
 * How the positions use each column, and what the column of sides holds, in clauses for the user. Any
 * column could mark the shorts. Browsers store these clauses, so other words make users confirm again.
 * @param {Sheet} sheet
 * @param {Choices} choices
 * @returns {{uses: string[], sides: string[]}}
 */
export function usesOf(sheet, choices) {
  const held = entriesOf(sheet, { ...choices, fill: NONE }, anyCase).filter(
    ({ symbol, amount }) => amount && (symbol || choices.fill === SYMBOLS_TOO),
  );
  const all = sheet.headings.flatMap(({ text, kind }, at) => {
    if ([choices.symbol, choices.amount, choices.price].includes(at)) return [];
    const values = new Set(
      held.map(({ cells }) => parseNumber(cells[at] ?? "", ".") ?? cells[at] ?? ""),
    );
    const filled = [...values].filter(Boolean);
    if (filled.length === 0) return [];
    // Several values in these are no news, or are a ground of their own choice.
    const isChosen =
      at === choices.book || at === choices.side || ["factor", "currency"].includes(kind);
    const uses = ["is filled"];
    if (!isChosen && filled.length > 1) uses.push("varies");
    if (!isChosen && filled.length < values.size) uses.push("has gaps");
    return uses.map((use) => `“${text}” ${use}`);
  });
  if (choices.side === NONE) return { uses: all, sides: [] };

  const name = choices.side === BY_SECTIONS ? "the side" : `“${sheet.headings[choices.side].text}”`;
  let above = "";
  const sides = held.map(({ side }) => {
    above = side || above;
    // A gap may mean long, or as the row above.
    return side ? `${name} is “${side}”` : `${name} is empty${above && ` below “${above}”`}`;
  });
  return { uses: all, sides: [...new Set(sides)] };
}

/**
 * What the rows hold that bears on each choice.
 * @param {Sheet} sheet
 * @param {Choices} choices
 * @returns {Partial<Record<Role, string[]>>}
 */
export function groundsOf(sheet, choices) {
  const { headings, rows } = sheet;
  const cellsOf = (/** @type {number} */ at) => rows.flatMap(({ cells }) => cells[at] || []);
  const { mark, unclear } = decimalsOf(sheet, choices);
  const paid = choices.price === NONE ? choices.amount : choices.price;
  // Currencies that were seen apart are news together, so a column's whole set is one ground.
  const currencies = [...headings.keys()].map((at) => {
    const cells = at === paid || headings[at].kind === "currency" ? cellsOf(at) : [];
    const named = at === paid ? cells.map(currencyOf).filter(Boolean) : cells;
    return [...new Set(named)].sort().join();
  });
  const used = [choices.symbol, choices.book, choices.amount, choices.price];
  const labels = [...headings.keys()].flatMap((at) => {
    if (used.includes(at)) return [];
    const isLoneMinus = (/** @type {Row} */ { cells }) =>
      signOf(cells[at] ?? "") === -1 && signOf(cells[choices.amount] ?? "") === 1;
    const minus = rows.some(isLoneMinus) ? ["−"] : [];
    // A column of names has a new word with each new holding, and one of kinds has not.
    const isCode = (/** @type {string} */ cell) =>
      headings[at].kind === "other" && /^\d$/.test(cell);
    const words = cellsOf(at).flatMap((cell) =>
      isCode(cell) ? cell : (!isNumber(cell) && wordsIn(cell)) || [],
    );
    const areKinds = new Set(words).size <= Math.max(2, words.length / 2);
    const marks = words.filter((word) => areKinds || SHORT.test(word));
    return [...minus, ...marks].map((mark) => `${at} ${mark}`);
  });
  const remarks = remarksOf(sheet, choices).flatMap((text) => wordsIn(text) || []);
  const scaling = factorsIn(sheet, choices).filter((at) =>
    cellsOf(at).some((cell) => !ONE.test(cell)),
  );
  const unused = FACTORS.filter((role) => choices.price !== NONE && choices[role] === NONE);
  const leftOut = scaling.filter((at) => FACTORS.every((role) => choices[role] !== at));
  return {
    ...Object.fromEntries(unused.map((role) => [role, leftOut.map(String)])),
    decimals: [mark ?? (unclear ? "unclear" : "")].filter(Boolean),
    // One currency in place of another may change the unit, either way.
    scale: headings.some(({ kind }) => kind === "currency")
      ? [minorCurrenciesIn(sheet, paid).join() || "whole"]
      : [],
    currency: choices.currency === NONE ? currencies.filter(Boolean) : [],
    side: choices.side === NONE && choices.shorts === NONE ? [...remarks, ...labels] : [],
  };
}

/** @type {(text: string) => string} Without the figures and dates that each day's file has anew. */
const wordsIn = (text) =>
  (text.toLowerCase().match(/\p{L}+/gu) ?? []).filter((word) => !DATE_WORD.test(word)).join(" ");
