// What a cell or a title says by itself, under whatever heading: a currency, a date or a unit.

const CODES = new Set([...Intl.supportedValuesOf("currency"), "CNH", "RMB", "NIS", "NTD"]);
const CURRENCY_NAME =
  /\p{Sc}|[円元]|\b(?:dollars?|euros?|yen|pounds?|sterling|francs?|franken|kron[aeo]r?|yuan|renminbi|rupees?|pesos?)\b/iu;

/** Exchanges quote in hundredths of these currencies. Letter case tells GBp from GBP. */
const HUNDREDTHS = Object.entries({
  GBP: /^(?:GB[pXx]|gbx|p|[Pp]ence|PENCE|GBP? ?\(?(?:p|[Pp]ence)\)?)$/,
  ZAR: /^(?:ZA[cCX]|zac)$/,
  ILS: /^(?:IL[aAsX]|ila)$/,
  USD: /^(?:US[cCdX]|usx|US [Cc]ents?)$/,
  EUR: /^EU[cXr]$/,
});

/**
 * @param {string} text
 * @returns {string | undefined} The currency of which it names the hundredth.
 */
export const hundredthOf = (text) => HUNDREDTHS.find(([, form]) => form.test(text))?.[0];

/**
 * One name for all spellings of a currency and for its hundredth.
 * @param {string} text
 */
export const currencyNamed = (text) => hundredthOf(text) ?? text.toUpperCase();

/** @param {string} text */
export const isCurrency = (text) =>
  !/\d/.test(text) && (CODES.has(currencyNamed(text)) || currencyIn(text) !== "");

/**
 * @param {string} text Such as "Holdings in JPY".
 * @returns {string} Its currency's code, or all of it if it has a currency's name, or "".
 */
export function currencyIn(text) {
  // ALL is Albania's, but not in ALL ACCOUNTS.
  const isCode = (/** @type {string} */ word) =>
    word !== "ALL" && (CODES.has(word) || hundredthOf(word));
  return text.match(/\b[A-Za-z]{3}\b/g)?.find(isCode) ?? (CURRENCY_NAME.test(text) ? text : "");
}

const MONTH = "(?:jan|feb|m[aä]r|apr|ma[yi]|jun|jul|aug|sep|o[ck]t|nov|de[cz])\\p{L}{0,6}\\.?";
const DATE = new RegExp(
  [
    "\\b\\d{4}([-/.])\\d\\d?\\1\\d\\d?",
    "\\b\\d\\d?([-/.]) ?\\d\\d?\\2 ?\\d{2,4}\\b",
    "^(?:\\d\\d?/\\d{1,4}|\\d{4}-\\d\\d)$",
    "\\b(?:19|20)\\d\\d(?:0[1-9]|1[0-2])[0-3]\\d(?![\\d.,])",
    `\\b\\d\\d?(?:st|nd|rd|th|\\.)?[ -]?${MONTH}(?:[ ,-]*\\d{2,4})?`,
    `\\b${MONTH}[ -]\\d{1,4}\\b(?:, ?\\d{4})?`,
    "(?:\\d+年)?\\d+月\\d+日",
    "\\b\\d\\d?:\\d\\d(?::\\d\\d)?",
  ].join("|"),
  "giu",
);

/**
 * @param {string} text
 * @returns {string} The date and time in it, as written, or "".
 */
export const dateIn = (text) => text.match(DATE)?.join(" ") ?? "";

/** @param {string} text Its date alone. */
export const dayIn = (text) => dateIn(text).replace(/\d\d?:\d\d(?::\d\d)?/g, "");

const KIND_OF_HOLDING =
  /^(?:cash|margin|equity|equities|fixedincome|commodity|commodities|(?:stock|share|etf|adr|reit|bond|fund|option|future|lot|position)s?)$/i;
/** Words that narrow a kind and cannot tell a side. */
const QUALIFIER =
  /^(?:common|preferred|ordinary|mutual|tax|us|uk|eu|european|asian|emerging|intl|international|foreign|domestic|global|listed|index|corporate|government|municipal|treasury|money|markets?|accounts?|acct|and|equivalents?)$/i;

/**
 * Whether it is a kind of account, asset or row and no more, unlike "Options written".
 * @param {string} text
 */
export function isKindOfHolding(text) {
  // Any other mark, as in "Equity (-)", may be a side.
  const plain = text.replace(/^\d\W*|\.|(?<=fixed)[ -]/gi, "");
  const words = plain.split(/(?<=\p{L})(?: ?[-&/,] ?| +)(?=\p{L})/u);
  const own = words.filter((word) => !QUALIFIER.test(word));
  return own.length > 0 && own.every((word) => KIND_OF_HOLDING.test(word));
}

const MONEY = `(?:\\p{Sc}|${[...CODES].join("|")})`;
const SHORT_UNIT = "(?:[kK]|[mM]{1,2}|[bB]|[cC]r)";
const POWER = "(?:1(?:[,.'’ ]?000)+|100|1[eE]\\+?\\d|10\\^\\d)s?(?![\\d,.]?\\d)";
const UNIT_WORDS =
  /(?<!\p{L})(?:thousands?|[mb]illi(?:on|ard)\p{L}{0,2}|trillions?|lakhs?|lacs?|crores?|pence|cents|gbx|mn|mm(?![/.-]|dd)|ml[nd]|mio|mill?|mr?d|bn|bln|tsd|thsd?|ths?d|tausend|mill?(?:ier|are)s|miles|millones|migliaia|mili[oa]\p{L}+|[tm]kr|тыс|млн|млрд)(?!\p{L})|[千万萬億亿천억]|백만/iu;
const UNIT_SIGNS = new RegExp(
  [
    "(?<![\\d.,' ]{2})\\b000s?\\b",
    `(?<!\\p{L})(?:${MONEY}[ '’]?${SHORT_UNIT}|(?:${SHORT_UNIT} ?|T)${MONEY})(?![\\p{L}\\d])`,
    `(?:[(\\[]|\\b[iI]n )${SHORT_UNIT}(?:[)\\]]|$)`,
    `(?:\\b(?:[iI]n|IN|en|of|per|[xX])|[×*/(]|${MONEY}) ?['’]?(?:${POWER}|000)`,
    `(?<![\\d,.])${POWER} ?${MONEY}`,
    "\\b1[,.'’]?000s\\b|\\bGBp\\b",
  ].join("|"),
  "u",
);

/**
 * Whether the words may say that amounts are in thousands, millions, pence or the like.
 * @param {string} text
 */
export const speaksOfUnit = (text) => UNIT_WORDS.test(text) || UNIT_SIGNS.test(text);
