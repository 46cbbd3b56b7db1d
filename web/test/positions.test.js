import assert from "node:assert/strict";
import { test } from "node:test";

import { Book } from "../public/positions/book.js";
import { parseNumber } from "../public/positions/numbers.js";

const read = (content) => new Book(Buffer.from(content));
const values = (content) => Object.fromEntries(read(content).values);

const CLEAN = "symbol,value\nXOM,1250000.5\nBRK.B,-3000\nNA,40\n";
const SAME_AS_CLEAN = {
  "a byte order mark and CRLF": `\ufeff${CLEAN.replaceAll("\n", "\r\n")}`,
  "CR alone, and no last one": CLEAN.trim().replaceAll("\n", "\r"),
  "UTF-16 and tabs": Buffer.from(`\ufeff${CLEAN.replaceAll(",", "\t")}`, "utf16le"),
  "Windows-1252": Buffer.from("Symbol;Value\nXOM;£1250000.5\nBRK.B;-£3000\nNA;£40", "latin1"),
  "semicolons and decimal commas": "Ticker;Value\nXOM;1.250.000,50\nBRK.B;-3.000\nNA;40,00",
  "quoted decimal commas": 'Ticker,Value\nXOM,"1250000,50"\nBRK.B,"-3.000"\nNA,40',
  "spaces in thousands": "sep=;\nCode;Exposure\nXOM;1\u202f250\u00a0000,5 €\nBRK.B;−3 000\nNA;40",
  apostrophes: "Symbol;Value CHF\nXOM;1'250'000.50\nBRK.B;3'000-\nNA;40",
  "brackets and currency": 'Symbol,MV\nXOM,"$1,250,000.50"\nBRK.B,"($3,000)"\nNA," $40 "',
  "letter case and spaces": ' SYMBOL , Market Value (USD)\n xom ,1250000.5\nbrk.b,-3e3\n="na",+40',
  "titles, blanks, totals and notes":
    'Positions, close of 4 Jan\n\nDesk:,"Risk"\n,,\nName,Ticker,Value\n"Exxon, ""X""\nCorp",XOM,1250000.5\n' +
    ",,\nB,BRK.B,-3000\nN,NA,40,,\nTotal,,1247040.5\nPrices are indicative only\n",
  "repeated symbols": "Symbol,Value\nXOM,1250000\nBRK.B,1000\nxom,0.5\nBRK.B,-4000\nNA,40",
  "shares and a price": "Symbol,Qty,Last Price\nXOM,1,1250000.5\nBRK.B,(10),300\nNA,80,0.5",
  "a value beside shares":
    "Symbol,Shares,Price,Value\nXOM,1,1,1250000.5\nBRK.B,1,1,-3000\nNA,1,1,40",
  "a side": "Symbol,Long/Short,Value\nXOM,Long,1250000.5\nBRK.B,SHORT,3000\nNA,,40",
  "no headings": "XOM|1250000.5\nBRK.B|-3000\nNA|40",
};
for (const [name, content] of Object.entries(SAME_AS_CLEAN)) {
  test(`a file with ${name} reads like a clean one`, () => {
    assert.deepEqual(values(content), { XOM: 1250000.5, "BRK.B": -3000, NA: 40 });
  });
}

const REFUSED = [
  ["", /^Line 1: expected headings/],
  ["\nfoo,bar\nXOM,1", /^Line 2: expected headings/],
  ["Symbol,Value\n", /^Line 1: no positions/],
  ["Title\nSymbol,Shares\nXOM,100", /^Line 2: “Shares” counts shares/],
  ["Symbol,Weight\nXOM,0.1", /^Line 1: no column is headed Value/],
  ["Symbol,Value\nXOM,1\n\nCVX,#N/A", /^Line 4: “#N\/A” is not a number/],
  ['Name,Symbol,Value\n"a\nb",XOM,1\nc,CVX,5%', /^Line 4: “5%” is not a number/],
  ["Symbol,Value\nXOM,1\nCVX", /^Line 3: “Value” is empty/],
  ["Symbol,Value\nXOM,1,250,000", /^Line 2: 4 cells, but 2 columns/],
  ["Symbol,Value\n,100", /^Line 2: there is an amount but no symbol/],
  ["Symbol;Value\nXOM;1,5\nCVX;2.5", /^Line 3: “2.5” does not use “,”/],
  ["Symbol;Qty;Price\nXOM;10;1.250", /^Line 2: the price 1.250 could/],
  ["Symbol,Side,Value\nXOM,Long,-5", /^Line 2: the side “Long” does not fit -5/],
  ["Symbol,Qty,Price\nXOM,-1,-5", /^Line 2: the price is negative/],
  ["PK\x03\x04", /workbook/],
];
for (const [content, message] of REFUSED) {
  test(`${JSON.stringify(content)} is refused`, () =>
    assert.throws(() => read(content), { message }));
}

test("amounts with three digits after every mark are in thousands", () => {
  assert.deepEqual(values("Symbol;Value\nXOM;250.000"), { XOM: 250000 });
  assert.deepEqual(values("Symbol\tValue\nXOM\t250,000"), { XOM: 250000 });
  assert.deepEqual(values("Symbol;Value\nXOM;250,000\nCVX;0,5"), { XOM: 250, CVX: 0.5 });
});

test("a position is money, unless there is a price", () => {
  assert.match(read("Symbol,Position\nXOM,10").meaning, /money, not shares/);
  assert.deepEqual(values("Symbol,Position,Price\nXOM,10,3"), { XOM: 30 });
});

test("misplaced separators are no number", () => {
  assert.equal(parseNumber("12,34,567.5", "."), 1234567.5);
  for (const text of ["1,23", "1,2345", "1.2.3", "0x10", "--1", "1e999", ".", "", "(-1)", "1M"]) {
    assert.equal(parseNumber(text, "."), null, text);
  }
});

test("exposure nets a symbol's rows first, and ignores the feed's letter case", () => {
  const book = read("Symbol,Value\nA,100\nA,-40\nB,-25\nC,7\nTotal,42");
  assert.deepEqual(book.exposure(["a", "B", "Z"]), {
    long: 60,
    short: 25,
    net: 35,
    gross: 85,
    held: 2,
  });
  assert.deepEqual([book.total.gross, book.repeats, book.ignored], [92, 1, [6]]);
});
