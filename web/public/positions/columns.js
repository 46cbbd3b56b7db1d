// The parts that a sheet's columns play. Plain headings give a proposal, and the user decides.

import { PRICES, SYMBOLS, unitsIn } from "./headings.js";
import { currencyOf, isAmbiguous, isNumber, markOf, signOf } from "./numbers.js";

/** @import { Kind } from "./headings.js" */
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
  const isSigned = (/** @type {number} */ at) => cellsOf(at).some((cell) => signOf(cell) === -1);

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
    const asks = isDue && choices.price !== NONE && of("factor").length > at;
    offer(role, NONE, asks && "Does a multiplier or a rate apply?");
  }

  const money = [choices.amount, choices.price].filter((at) => at !== NONE);
  const scale = money.reduce((product, at) => product * (headings[at].scale ?? NaN), 1);
  const isTitled = unitsIn(titles).length > 0;
  offer("scale", scale || 1, (!scale || isTitled) && "In what unit are the values?");

  const paid = money.at(-1) ?? NONE;
  const isMixed = of("currency").some((at) => varies(cellsOf(at))) && !headings[paid]?.oneCurrency;
  const asksCurrency = isMixed || varies(cellsOf(paid).map(currencyOf));
  offer("currency", NONE, asksCurrency && "Are the values in one currency?");
  offer("book", of("book")[0] ?? NONE, of("book").length > 1 && "Which names the books?");
  offer("only", NONE);
  offer("fill", NONE);

  // Any column or remark that is not used could mark the shorts, in words that nobody foresaw.
  const used = [choices.symbol, choices.book, choices.shorts, ...money];
  const hasRemarks = titles.length > 0 || rows.some(({ cells }) => !cells[choices.amount]);
  const hasMore = headings.some((_, at) => !used.includes(at));
  const namesShorts = remarksOf({ titles, rows }, choices).some((text) => SHORT.test(text));
  const isOpen =
    choices.shorts === NONE &&
    (hasMore || namesShorts || (hasRemarks && !isSigned(choices.amount)));
  const [side = NONE, another] = of("side");
  const asksSide = hasNews || (side === NONE && isOpen) || another !== undefined;
  offer("side", side, asksSide && "What marks a short? Check the totals.");

  const { mark, unclear } = decimalsOf({ rows, separator }, choices);
  const question = unclear && `Does ${unclear} hold thousands or decimals?`;
  offer("decimals", mark === "," ? COMMA : POINT, question);
  return { choices, open };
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
