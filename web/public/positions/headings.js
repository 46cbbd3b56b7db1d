// What a column's heading says: which part the column could play, and in what unit it is.

/**
 * Only a plain heading, which means one thing wherever it is seen, is proposed. A loose one might
 * mean a value, and an aside, as a profit is, never does.
 * @typedef {"symbol" | "value" | "loose value" | "shares" | "value or shares" | "price" | "factor"
 *   | "side" | "book" | "currency" | "aside" | "other"} Kind
 */

/**
 * @typedef {object} Heading
 * @property {string} text As in the file.
 * @property {string} name In lower case, without spaces, punctuation and unit.
 * @property {Kind} kind
 * @property {boolean} oneCurrency It names a currency, or says "base".
 * @property {number | undefined} scale What one unit is worth. Undefined if the unit is not known.
 */

/** Of two headings in one of these lists, the earlier is proposed. */
export const SYMBOLS = "symbol ticker tickersymbol sym instrument code security stock".split(" ");
export const PRICES =
  "lastprice marketprice currentprice markprice price last mark closeprice close px".split(" ");

/** @type {Kind[]} */
export const AMOUNTS = ["value", "loose value", "shares", "value or shares"];

/** @type {[Kind, RegExp][]} The first that fits a heading's name gives its kind. */
const KINDS = [
  ["symbol", new RegExp(`^(${SYMBOLS.join("|")})$`)],
  ["price", new RegExp(`^(${PRICES.join("|")})$`)],
  ["side", /^(side|longshort|shortlong|ls|dir|direction|buysell|bs|positionside)$/],
  ["factor", /multiplier|^mult$|^(contract|lot)size$|^(fx|exchange|ccy|currency)rate|^fx$/],
  ["aside", /cost|bookval|change|chg|gain|loss|profit|pn?l$|^pn?l|prev|prior|date|return/],
  ["value", /^((net)?exposure|(market|mkt|net|current|position)?value|mktval|mv|notional)$/],
  ["loose value", /value|exposure|notional|mktval|^[gn]?mv|mv$/],
  ["shares", /quantity|qty|shares|^units$/],
  ["value or shares", /^(position|netposition|pos|net|holdings?|(net)?amount|size)$/],
  ["book", /^(sub)?(book|portfolio|account|acct|fund|strategy|desk|trader)(name|id|no|number)?$/],
  ["currency", /currency|ccy|crncy|^curr?$/],
];

/** @type {[RegExp, number | undefined][]} "M" is a thousand to some, and a million to others. */
const SCALES = [
  [/^(000s?|k|thousands?)$/, 1e3],
  [/^(mm|mn|mln|mio|millions?)$/, 1e6],
  [/^(bn|billions?)$/, 1e9],
  [/^(m|b|cents?|pence|gbx|lakhs?|crores?|cr)$/, undefined],
];

export const CURRENCY_CODES = "USD EUR GBP JPY CHF CAD AUD HKD CNY INR SEK NOK DKK SGD NZD";
const CURRENCY = new RegExp(`^(\\p{Sc}|us|base|${CURRENCY_CODES.replaceAll(" ", "|")})$`, "iu");
/** A character that is not UTF-8 may be any letter, unless it stands as a sign does in "Value (£)". */
const UNDECODED_SIGN = /^[^\ufffd]*[\s([]\ufffd[^\p{L}\ufffd]*$/u;
const LOCAL = /^(local|lcl|lcy|native)$/;
const FILLER = /^(in|of|s|net|currency|ccy|market|value|quantity|shares|last|price)$/;
const UNIT =
  /(?<![\d,.])0{3}|(?<!\d)1[,.']?00+s?\b|\b(?:thousand|[mb]illi|lakh|crore|tausend|(?:pence|cents|gbx|ml?n|mio|bn|tsd)\b)|(?:\p{Sc}|usd|eur|gbp|chf) ?(?:[kmb]|mm)\b|\b[kmt](?:usd|eur|gbp|chf)\b|[千万萬億亿]/iu;

/** Hundredths of a currency, whose codes differ from its own in as little as a letter's case. */
export const MINOR_CURRENCY = /^(GB[Xxp]|gbx|ZA[Cc]|IL[Aa]|USX|USd|KWF|pence|p)$/;
const ASIDE =
  /^(cost|basis|book|avg|average|entry|prior|previous|prev|open|high|low|bid|ask|change|chg|gain|loss|profit|pnl|pl|p|return|yield|weight|pct|percent|date|time|id|no|number|cusip|sedol|isin|code|line|row|account|acct|long|short|column)$/;

/** @param {string} text Whether a heading says that its numbers multiply nothing. */
export const isAside = (text) =>
  wordsOf(text).some((word) => ASIDE.test(word)) && !/rate|fx|mult|factor|size/i.test(text);

/** @param {string} text Whether it may say that amounts are in thousands, pence or the like. */
export const speaksOfUnit = (text) => UNIT.test(text);

/** A remark may be prose, in which "p.m." and "$1 million" are no units. */
const REMARK_OF_UNIT =
  /(^|[^\d\s])\s*\b(thousand|[mb]illion|lakh|crore|tausend|pence\b|cents\b|ml?n\b|mio\b|tsd\b)|(^|[^\d,.])000s?\b|(\$|£|€|usd|eur|gbp|chf) ?(k|mm?|bn)\b|\b[kmt](usd|eur|gbp|chf)\b|\b(in|x) ?(1[,.' ]?000s?|mm(?![-/.]dd)|gbx)\b/i;
const PROSE = /(up to|than) (a|one|two|five|ten) \w+|\d{3} 000 \d{3}/gi;
const HUNDREDTHS = /\b(GBp|ZAc)\b/;

/**
 * The cells of its titles that do and are no mere figures, and such remarks among its rows.
 * @param {Record<"titles" | "rows", {cells: string[]}[]>} sheet
 */
export function unitsIn({ titles, rows }) {
  const remarks = rows
    .map(({ cells }) => cells.filter(Boolean))
    .filter((cells) => cells.length === 1);
  return [
    ...titles.flatMap(({ cells }) =>
      cells.filter((cell) => /[^\d\s.,()-]/.test(cell) && speaksOfUnit(cell)),
    ),
    ...remarks
      .flat()
      .filter((remark) => /\p{L}.*\s|000s/u.test(remark))
      .filter(
        (remark) => REMARK_OF_UNIT.test(remark.replace(PROSE, "")) || HUNDREDTHS.test(remark),
      ),
  ];
}

/**
 * @param {string} text
 * @returns {Heading}
 */
export function readHeading(text) {
  const bracketed = /\(.*\)|\[.*\]/g;
  const words = wordsOf(text);
  const isScale = (/** @type {string} */ word) => SCALES.some(([form]) => form.test(word));
  const isUnit = (/** @type {string} */ word) =>
    isScale(word) || CURRENCY.test(word) || LOCAL.test(word) || /^(in|\ufffd)$/.test(word);
  const outside = wordsOf(text.replace(bracketed, " "));
  // "B/S" is a side, and its B is no unit.
  const named = outside.join("") === "bs" ? outside : outside.filter((word) => !isUnit(word));
  const name = named.join("").replace(/[^a-z]/g, "");
  const isRatio = /%|percent|pct|weight|\bbps?\b/i.test(text);
  const kind = KINDS.find(([, form]) => form.test(name))?.[0] ?? "other";

  const scales = SCALES.filter(([form]) => words.some((word) => form.test(word)));
  const inside = wordsOf(text.match(bracketed)?.join(" ") ?? "");
  const strange = inside.some((word) => !isUnit(word) && !FILLER.test(word));
  const hasOtherUnit = scales.length === 0 && speaksOfUnit(text);
  const isUnclear = strange || hasOtherUnit || scales.length > 1 || /GBp|ZAc|000\D000/.test(text);
  return {
    text,
    name,
    kind: isRatio ? "aside" : kind,
    oneCurrency: words.some((word) => CURRENCY.test(word)) || UNDECODED_SIGN.test(text),
    scale: isUnclear ? undefined : scales.length > 0 ? scales[0][1] : 1,
  };
}

/**
 * "MarketValueUSD ($000s)" has the words market, value, usd, $ and 000s.
 * @param {string} text
 * @returns {string[]}
 */
function wordsOf(text) {
  const parted = text.replace(/USD|EUR|GBP|CHF|JPY/g, " $& ");
  const spaced = parted.replace(/(\p{Ll})(\p{Lu})|(\p{L})(\d)/gu, "$1$3 $2$4").toLowerCase();
  return spaced.match(/(?:[\p{L}\d]|(?<=\p{L})\ufffd+(?=\p{L}))+|[\p{Sc}\ufffd]/gu) ?? [];
}
