// The parts that a sheet's columns play. Plain headings give a proposal, and the user decides.

import { MINOR_CURRENCY, PRICES, SYMBOLS, isAside, speaksOfUnit, unitsIn } from "./headings.js";
import { currencyOf, isAmbiguous, isNumber, markOf, parseNumber, signOf } from "./numbers.js";

/** @import { Heading, Kind } from "./headings.js" */
/** @import { Sheet } from "./sheet.js" */
/** @import { Row } from "./table.js" */

/**
 * @typedef {object} Choices Columns count from 0. Browsers store these names and numbers.
 * @property {number} symbol
 * @property {number} amount The column of money, or with a price, of shares.
 * @property {number} shorts The column that holds the amounts of shorts and no others, or NONE.
 * @property {number} price A column, or NONE.
 * @property {number} factor A column of contract sizes or exchange rates, or NONE.
 * @property {number} factor2 Another.
 * @property {number} factor3
 * @property {number} scale What the amounts are multiplied by.
 * @property {number} side A column of words or signed numbers, BY_SECTIONS, or NONE for the sign.
 * @property {number} currency A column that keeps currencies apart, BY_SIGNS, BY_SECTIONS, or NONE.
 * @property {number} book A column that keeps books apart, BY_SECTIONS, or NONE.
 * @property {number} only A column of which only one text counts, BY_SECTIONS, or NONE.
 * @property {number} fill Which empty cells are as the one above: NONE, LABELS or SYMBOLS_TOO.
 * @property {number} decimals POINT or COMMA.
 */

/** @typedef {keyof Choices} Role */

export const [NONE, BY_SIGNS, BY_SECTIONS] = [-1, -2, -3];
export const [POINT, COMMA] = [0, 1];
export const [LABELS, SYMBOLS_TOO] = [0, 1];

/** Each is offered once the one before it is taken. */
export const FACTORS = /** @type {const} */ (["factor", "factor2", "factor3"]);

export const SHORT = /\bshorts?\b(?![ -]term)|\bsold\b|\bsell\b/i;
const WEIGHT = /weight|allocation|(%|pct|percent).*(nav|aum|portfolio|fund|assets)|exposure *\(?%/i;
const SIGNED_ANYWAY = /p&l|pnl|active|relative|return|change|chg|gain|contrib|\bvs\b|drift/i;
const NO_STOCK =
  /\b(fees?|fx|forward|dollar|accrued|margin|loan|tax|expenses|payables?|liabilities|other|interest|commissions?|financing)\b/i;

/** @param {string} heading */
const isWeight = (heading) => WEIGHT.test(heading) && !SIGNED_ANYWAY.test(heading);

/**
 * @param {Sheet} sheet
 * @param {Partial<Choices>} picked What the user has chosen, which is never overruled.
 * @param {boolean} hasNews The file has something that no confirmed one of its layout had.
 * @returns {{choices: Choices, open: Map<Role, string>}} The open roles wait for the user, each with
 *   its question. Their choices only stand in, so that there are totals to choose by.
 */
export function propose({ headings, rows, titles, separator }, picked, hasNews = false) {
  const choices = /** @type {Choices} */ ({ ...picked });
  /** @type {Map<Role, string>} */
  const open = new Map();
  /** @type {(role: Role, choice: number, question?: string | false) => void} */
  const offer = (role, choice, question) => {
    if (picked[role] !== undefined) return;
    choices[role] = choice;
    if (question) open.set(role, question);
  };
  const of = (/** @type {Kind[]} */ ...kinds) =>
    [...headings.keys()].filter((at) => kinds.includes(headings[at].kind));
  /** @type {(kind: Kind, names: string[]) => number} */
  const best = (kind, names) =>
    of(kind).sort((a, b) => names.indexOf(headings[a].name) - names.indexOf(headings[b].name))[0] ??
    NONE;
  const cellsOf = (/** @type {number} */ at) => rows.flatMap(({ cells }) => cells[at] || []);
  const varies = (/** @type {string[]} */ texts) => new Set(texts.filter(Boolean)).size > 1;

  offer("symbol", best("symbol", SYMBOLS), of("symbol").length === 0 && "Which holds the symbols?");
  const inMoney = of("value or shares").filter((at) => headings[at].oneCurrency);
  const values = [...of("value", "loose value"), ...inMoney];
  const amounts = values.length > 0 ? values : of("shares", "value or shares");
  const isPlain = amounts.length === 1 && headings[amounts[0]].kind !== "loose value";
  offer("amount", isPlain ? amounts[0] : NONE, !isPlain && "Which holds each position's value?");
  const hasShorts = headings.some(({ text }) => /short/i.test(text) && !/long/i.test(text));
  offer("shorts", NONE, hasShorts && "Have the shorts a column of their own?");

  const { kind, oneCurrency } = headings[choices.amount] ?? {};
  const price = kind === "shares" ? best("price", PRICES) : NONE;
  const mayCount = kind === "value or shares" && !oneCurrency && headings.length > 2;
  const needsPrice = (kind === "shares" && of("price").length !== 1) || mayCount;
  offer("price", price, needsPrice && "Which price makes money of it, if any?");
  for (const [at, role] of FACTORS.entries()) {
    const isDue = at === 0 || choices[FACTORS[at - 1]] !== NONE;
    const asks =
      isDue && choices.price !== NONE && factorsIn({ headings, rows }, choices).length > at;
    offer(role, NONE, asks && "Does a multiplier or a rate apply?");
  }

  const money = [choices.amount, choices.price].filter((at) => at !== NONE);
  const scale = money.reduce((product, at) => product * (headings[at].scale ?? NaN), 1);
  const paid = money.at(-1) ?? NONE;
  const hasUnit =
    unitsIn({ titles, rows }).length > 0 || minorCurrenciesIn({ headings, rows }, paid).length > 0;
  offer("scale", scale || 1, (!scale || hasUnit) && "In what unit are the values?");

  const isMixed = of("currency").some((at) => varies(cellsOf(at))) && !headings[paid]?.oneCurrency;
  const asksCurrency = isMixed || varies(cellsOf(paid).map(currencyOf));
  offer("currency", NONE, asksCurrency && "Are the values in one currency?");
  offer("book", of("book")[0] ?? NONE, of("book").length > 1 && "Which names the books?");
  offer("only", NONE);
  offer("fill", NONE);

  const sheet = { headings, titles, rows };
  const isOpen = hasUnusedParts(sheet, choices) || mayHideShorts(sheet, { ...choices, side: NONE });
  const [side = NONE, another] = of("side");
  const asksSide = hasNews || (side === NONE && isOpen) || another !== undefined;
  offer("side", side, asksSide && "What marks a short? Check the totals.");

  const { mark, unclear } = decimalsOf({ rows, separator }, choices);
  const question = unclear && `Does ${unclear} hold thousands or decimals?`;
  offer("decimals", mark === "," ? COMMA : POINT, question);
  return { choices, open };
}

/**
 * Whether a new layout has anything that could mark the shorts.
 * @type {(sheet: Pick<Sheet, "headings" | "titles" | "rows">, choices: Choices) => boolean}
 */
function hasUnusedParts(sheet, choices) {
  const { symbol, book, amount, price, shorts } = choices;
  if (shorts !== NONE) return false;
  const remarks = remarksOf(sheet, choices);
  const isSigned = sheet.rows.some(({ cells }) => signOf(cells[amount] ?? "") === -1);
  return (
    sheet.headings.some((_, at) => ![symbol, book, amount, price].includes(at)) ||
    remarks.some((text) => !isSigned || SHORT.test(text))
  );
}

/**
 * Whether the value's sign may miss shorts, by the rule on which `comove books` refuses a file. Any
 * column or remark that is not used could mark them, in words that nobody foresaw.
 * @type {(sheet: Pick<Sheet, "headings" | "titles" | "rows">, choices: Choices) => boolean}
 */
export function mayHideShorts({ headings, titles, rows }, choices) {
  const { symbol, book, amount, price, shorts, side } = choices;
  if (side !== NONE || shorts !== NONE) return false;
  const used = [symbol, book, amount, price, ...FACTORS.map((role) => choices[role])];
  const others = [...headings.keys()].filter((at) => !used.includes(at));
  /** @type {(cell: string, heading: Heading) => boolean} */
  const marksShort = (cell, { kind, text }) =>
    /^(shorts?|sell|sold|ss)$/i.test(cell) ||
    ((kind === "shares" || isWeight(text)) && signOf(cell.replace("%", "")) === -1) ||
    (/short(?!.*term)/i.test(text) && (!!signOf(cell) || /^(y|yes|true|x)$/i.test(cell)));
  const signs = rows.map(({ cells }) => signOf(cells[amount] ?? ""));
  const isMarked = rows.some(
    ({ cells }, row) =>
      signs[row] === 1 && others.some((at) => marksShort(cells[at] ?? "", headings[at])),
  );
  const remarks = remarksOf({ titles: [], rows }, choices);
  if (isMarked || remarks.some((text) => SHORT.test(text))) return true;
  const isTitled = titles.some(({ cells }) => SHORT.test(cells.join(" ")));
  // A negative row of fees, say, does not show that the stocks have their signs.
  const symbols = rows.map(({ cells }, row) =>
    signs[row] && !isSummary(cells[symbol]) ? cells[symbol] : "",
  );
  const hasTickers = symbols.some(mayBeStock);
  const isSigned = symbols.some(
    (name, row) => signs[row] === -1 && (hasTickers ? mayBeStock(name) : name),
  );
  return !isSigned && (others.length > 0 || remarks.length > 0 || isTitled);
}

/** @param {string} symbol As RELIANCE and RDSa.L may be, and "Accrued fees" and CFDs are not. */
const mayBeStock = (symbol) =>
  /^([^a-z ]+|[A-Z]{2,}[a-c][^a-z ]*)( |$)/.test(symbol) && !NO_STOCK.test(symbol);

/** @param {string} [symbol] */
const isSummary = (symbol) => !symbol || /\b(cash|(sub)?totals?|sum)\b/i.test(symbol);

/**
 * Any column of numbers that its heading does not explain may be a multiplier or a rate.
 * @type {(sheet: Pick<Sheet, "headings" | "rows">, choices: Choices) => number[]}
 */
export function factorsIn({ headings, rows }, { symbol, amount, price }) {
  const scales = (/** @type {string} */ cell) => {
    const number = parseNumber(cell, ".") ?? parseNumber(cell, ",") ?? 1;
    return number > 0 && number !== 1;
  };
  return [...headings.keys()].filter((at) => {
    const { kind, text } = headings[at];
    if (kind === "factor") return true;
    const isUnexplained =
      ["other", "loose value", "value or shares"].includes(kind) && !isAside(text);
    return (
      isUnexplained &&
      ![symbol, amount, price].includes(at) &&
      rows.some(({ cells }) => scales(cells[at] ?? ""))
    );
  });
}

/** @type {(sheet: Pick<Sheet, "headings" | "rows">, paid: number) => string[]} Such as GBX or kEUR. */
export function minorCurrenciesIn({ headings, rows }, paid) {
  if (headings[paid]?.oneCurrency) return [];
  const columns = [...headings.keys()].filter((at) => headings[at].kind === "currency");
  return columns.flatMap((at) => {
    const named = [...new Set(rows.flatMap(({ cells }) => cells[at] || []))];
    // Several are a question of their own.
    const isUnit = named.length === 1 && (MINOR_CURRENCY.test(named[0]) || speaksOfUnit(named[0]));
    return isUnit ? named : [];
  });
}

/** @type {(sheet: Pick<Sheet, "titles" | "rows">, choices: Choices) => string[]} */
export const remarksOf = ({ titles, rows }, { amount }) =>
  [...titles, ...rows.filter(({ cells }) => !cells[amount])].map(({ cells }) => cells.join(" "));

/**
 * The first number that allows only one decimal mark decides for the whole file.
 * @param {Pick<Sheet, "rows" | "separator">} sheet
 * @param {Choices} choices
 */
export function decimalsOf({ rows, separator }, choices) {
  const columns = [choices.amount, choices.price, ...FACTORS.map((role) => choices[role])];
  const numbers = columns.flatMap((at) => rows.flatMap(({ cells }) => cells[at] || []));
  const telling = numbers.find(markOf);
  const unclear = !telling && separator !== "," && numbers.filter(isNumber).find(isAmbiguous);
  return { mark: telling ? markOf(telling) : null, unclear };
}
