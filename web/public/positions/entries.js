// What each row says under the chosen columns, before anything is decided about it.

import { BY_SECTIONS, BY_SIGNS, FACTORS, NONE, POINT, SYMBOLS_TOO } from "./columns.js";
import { currencyOf, isNumber, markOf, parseNumber, signOf } from "./numbers.js";

/** @import { KeyOf } from "../model/spelling.js" */
/** @import { Choices } from "./columns.js" */
/** @import { Sheet } from "./sheet.js" */
/** @import { Row } from "./table.js" */

/**
 * @typedef {object} Said
 * @property {string} symbol As the file spells it.
 * @property {string} key The symbol's.
 * @property {number} amount In money, and 0 if there is a fault.
 * @property {string} fault Why the amount cannot be read, or "".
 * @property {boolean} isRemark It has no amount, as a note or a heading between the rows has none.
 * @property {string | undefined} side Its word, or + or − for a number. Undefined without a column.
 * @property {string} book
 * @property {string} currency
 * @property {string} only Its text in the column of which only one text counts.
 */

/** @typedef {Row & Said} Entry */

/**
 * @param {Sheet} sheet
 * @param {Choices} choices
 * @param {KeyOf} keyOf
 * @returns {Entry[]} A row with both a long and a short gives two.
 */
export function entriesOf(sheet, choices, keyOf) {
  const { headings, titles, rows } = sheet;
  const { symbol, amount, shorts, price, side, book, currency, only, fill } = choices;
  const textOf = (/** @type {Row | undefined} */ row) => row?.cells.filter(Boolean).join(" ") ?? "";
  // Numbers with no minus among them are codes, as 2 may be for a sale.
  const isCounted = side >= 0 && headings[side].kind === "shares";
  const isSigned = isCounted || rows.some(({ cells }) => signOf(cells[side] ?? "") === -1);
  /** @type {Map<number, string>} By column, the last text in it. */
  const above = new Map([[BY_SECTIONS, textOf(titles.at(-1))]]);
  return rows.flatMap((row) => {
    const { cells } = row;
    const isHead = cells[symbol] === headings[symbol].text && !isNumber(cells[amount] ?? "");
    const isLabel = cells[symbol]?.endsWith(":") ?? false;
    const isRemark = isHead || isLabel || (!cells[amount] && !cells[shorts]);
    if (isRemark && !isHead) above.set(BY_SECTIONS, textOf(row));
    const cell = (/** @type {number} */ at, fills = fill !== NONE) => {
      if (cells[at] && !isHead) above.set(at, cells[at]);
      return cells[at] || ((fills || at === BY_SECTIONS) && above.get(at)) || "";
    };
    const name = cell(symbol, fill === SYMBOLS_TOO);
    const label = currency === BY_SIGNS ? currencyOf(cells[price] ?? cells[amount] ?? "") : "";
    const said = {
      ...row,
      symbol: name,
      key: keyOf(name),
      isRemark,
      side: side === NONE ? undefined : sideWord(cell(side), isSigned),
      book: book === NONE ? "" : cell(book) || "No book",
      currency: currency === NONE ? "" : label || cell(currency) || "No currency",
      only: only === NONE ? "" : cell(only) || "Empty",
    };
    const long = moneyIn(sheet, row, amount, choices);
    if (shorts === NONE) return { ...said, ...long };
    const short = moneyIn(sheet, row, shorts, choices);
    short.amount = -Math.abs(short.amount);
    // Beside an amount on the other side, a mark such as "n/a" means that there is none.
    const isGiven = (/** @type {typeof long} */ money, /** @type {number} */ at) =>
      money.amount || (money.fault && /[\d#]/.test(cells[at] ?? ""));
    const hasLong = shorts !== amount && isGiven(long, amount);
    const hasShort = isGiven(short, shorts) || (!hasLong && !short.fault);
    const given = hasShort ? [...(hasLong ? [long] : []), short] : [long];
    return given.map((money) => ({ ...said, ...money }));
  });
}

/** @type {(text: string, isSigned: boolean) => string} "500 S" gives S. */
function sideWord(text, isSigned) {
  if (!isSigned) return text;
  const sign = signOf(text.replace("%", ""));
  if (sign === null) return text.replace(/\d[\d.,'’\s]*/g, "").trim();
  return sign < 0 ? "−" : "+";
}

/** @type {(sheet: Sheet, row: Row, column: number, choices: Choices) => {amount: number, fault: string}} */
function moneyIn({ headings }, { cells }, column, choices) {
  if (cells.length > headings.length) {
    const cause = `${cells.length} cells, but ${headings.length} columns`;
    return { amount: 0, fault: `${cause}; put quotes around a cell that holds the separator` };
  }
  const mark = choices.decimals === POINT ? "." : ",";
  let amount = choices.scale;
  for (const at of [column, choices.price, ...FACTORS.map((role) => choices[role])]) {
    if (at === NONE) continue;
    const text = cells[at] ?? "";
    const number = parseNumber(text, mark);
    if (number !== null && (at === column || number >= 0)) {
      amount *= number;
      continue;
    }
    let fault = `“${text}” ${markOf(text) ? `does not use “${mark}” for decimals` : "is not a number"}`;
    if (!text) fault = `“${headings[at].text}” is empty`;
    if (number !== null) fault = `“${headings[at].text}” is negative; put the sign on the shares`;
    return { amount: 0, fault };
  }
  return { amount, fault: "" };
}
