import { counted, signed, whole } from "../model/format.js";
import { groupBy } from "../model/group-by.js";
import { anyCase } from "../model/spelling.js";
import { booksOf } from "../positions/book.js";
import { BY_SECTIONS, BY_SIGNS, COMMA, FACTORS, NONE, POINT, ROLES } from "../positions/choices.js";
import { hasUnreadableSigns, propose } from "../positions/choices.js";
import { nameRows, wordingOf } from "../positions/doubts.js";
import { UNREADABLE } from "../positions/numbers.js";
import { readPositions } from "../positions/reading.js";
import { readSheets } from "../positions/sheet.js";
import { FileError } from "../positions/table.js";
import { byId, part, reconcile, setAttributes, setText, setTexts } from "./dom.js";
import { unmatchedText } from "./unmatched.js";

/** @import { KeyOf } from "../model/spelling.js" */
/** @import { Choices, Role } from "../positions/choices.js" */
/** @import { Answers } from "../positions/doubts.js" */
/** @import { Position, Reading, Ticks } from "../positions/reading.js" */
/** @import { Sheet } from "../positions/sheet.js" */

/**
 * @typedef {object} Holdings What the user has accepted of a file.
 * @property {string} name
 * @property {number} loaded When, in Unix seconds.
 * @property {string} meaning How the file was read.
 * @property {Position[]} positions
 * @property {boolean} nets Whether a symbol's longs and shorts in one book offset each other.
 * @property {Source} [source] Without it, the file cannot be read anew after a reload.
 */

/** @typedef {Omit<Draft, "file" | "loaded" | "sheets" | "western">} Source */

/**
 * @typedef {object} Draft A file, and what the user has said of it. It is replaced, never changed.
 * @property {File} file
 * @property {string} bytes The file, a character for each byte, or "" if it is too large to remember.
 * @property {number} loaded When, in Unix seconds.
 * @property {string} encoding
 * @property {Sheet[]} sheets
 * @property {Sheet[]} western
 * @property {number} [table] Which of them, if the user has chosen.
 * @property {Partial<Choices>} picked
 * @property {Answers} answers
 * @property {Ticks} ticks
 */

const MAX_FILE_BYTES = 20_000_000;
/** A browser stores about five million characters for an address. */
const MAX_REMEMBERED_BYTES = 2_000_000;
const PREVIEW_ROWS = 100;
const LEFT_OUT_NAMED = 6;
const SKIPPED_NAMED = 200;

/**
 * @typedef {object} Field A list to choose from. It waits for the user if it has no value.
 * @property {string} key
 * @property {string} label
 * @property {(string | number)[][]} options The value and the text of each.
 * @property {string | number | undefined} value
 * @property {string} [question]
 * @property {(value: string) => void} choose
 */

/** @type {Record<Role, [string, ...[number, string][]]>} A label, and options that are no columns. */
const CHOICES = {
  symbol: ["Symbol"],
  amount: ["Value"],
  shorts: ["Shorts", [NONE, "No column of their own"]],
  price: ["Multiplied by", [NONE, "Nothing: the value is money"]],
  factor: ["And by", [NONE, "Nothing"]],
  factor2: ["And also by", [NONE, "Nothing more"]],
  factor3: ["And then by", [NONE, "Nothing more"]],
  scale: [
    "Unit",
    [1, "Whole units"],
    [1e3, "Thousands"],
    [1e6, "Millions"],
    [1e9, "Billions"],
    [100, "Hundreds"],
    [1e4, "Tens of thousands"],
    [1e5, "Lakhs"],
    [1e7, "Crores"],
    [1e8, "Hundreds of millions"],
    [0.01, "Cents or pence"],
  ],
  side: ["Long or short", [NONE, "The value's sign"], [BY_SECTIONS, "Headings between the rows"]],
  currency: [
    "Currencies",
    [NONE, "All values are in one"],
    [BY_SIGNS, "Apart, by their signs"],
    [BY_SECTIONS, "Apart, by headings between the rows"],
  ],
  date: [
    "Date",
    [NONE, "All rows count, and are added"],
    [BY_SECTIONS, "One, by headings between the rows"],
  ],
  book: ["Books", [NONE, "One book"], [BY_SECTIONS, "Headings between the rows"]],
  decimals: ["Numbers", [POINT, "1,234.50"], [COMMA, "1.234,50"]],
};
/** @type {Partial<Record<Role, string>>} What stands before a column's name. */
const PREFIXES = { currency: "Apart, by ", date: "One, by " };
/** @type {ReturnType<typeof propose>} */
const NO_PROPOSAL = { choices: {}, questions: new Map() };
const ENCODINGS = { "utf-8": "Unicode", "windows-1252": "Windows, Western European" };

/** Shows how a file will be read, with a preview and totals, and lets the user change that. */
export class PositionsDialog {
  #root = /** @type {HTMLDialogElement} */ (byId("columns"));
  #fromLine = /** @type {HTMLInputElement} */ (byId("from-line"));
  #accept = /** @type {HTMLButtonElement} */ (byId("use-positions"));
  /** @type {Draft | undefined} The one on show. */
  #draft;
  /** @type {Draft | undefined} The one that gave the positions in use. */
  #accepted;
  /** @type {Holdings | undefined} The positions in use, if they are from before a reload. */
  #restored;
  /** @type {Holdings | undefined} What accepting would give. */
  #holdings;
  /** @type {Map<string, string> | null} */
  #carried = null;
  #keyOf = anyCase;

  /** @param {(holdings: Holdings) => void} accepted */
  constructor(accepted) {
    this.#fromLine.oninput = () => this.#draw();
    // Enter would otherwise accept the file.
    this.#fromLine.onkeydown = ({ key }) => key !== "Enter";
    this.#accept.onclick = () => {
      if (!this.#holdings) return;
      [this.#accepted, this.#restored] = [this.#draft, undefined];
      accepted(this.#holdings);
    };
  }

  /** Whether there is a file to go back to. */
  get hasFile() {
    return this.#accepted !== undefined || this.#restored?.source !== undefined;
  }

  /** @param {Holdings} remembered */
  restore(remembered) {
    this.#restored = remembered;
  }

  /**
   * Throws FileError if the file is not a table.
   * @param {File} file
   */
  async load(file) {
    this.#root.close();
    if (file.size > MAX_FILE_BYTES) throw new FileError(`It is over ${MAX_FILE_BYTES / 1e6} MB.`);
    // A copy, since a browser will not read a file again once it has been saved anew.
    const content = new Uint8Array(await file.arrayBuffer());
    const kept = file.size > MAX_REMEMBERED_BYTES ? [] : content;
    const bytes = Array.from(kept, (byte) => String.fromCharCode(byte)).join("");
    const decoded = await decode(new File([content], file.name), "utf-8");
    const loaded = Math.floor(Date.now() / 1000);
    this.#open({ ...decoded, bytes, loaded, picked: {}, answers: {}, ticks: {} });
  }

  /** Shows how the positions in use were read. */
  async reopen() {
    if (this.#accepted) return this.#open(this.#accepted);
    if (!this.#restored?.source) return;
    const { name, loaded, source } = this.#restored;
    const file = new File([Uint8Array.from(source.bytes, (byte) => byte.charCodeAt(0))], name);
    this.#open({ ...source, ...(await decode(file, source.encoding)), loaded });
  }

  forget() {
    this.#root.close();
    this.#draft = this.#accepted = this.#restored = this.#holdings = undefined;
  }

  /**
   * @param {Map<string, string> | null} carried
   * @param {KeyOf} keyOf
   */
  show(carried, keyOf) {
    if (carried === this.#carried && keyOf === this.#keyOf) return;
    [this.#carried, this.#keyOf] = [carried, keyOf];
    if (this.#root.open) this.#draw();
  }

  /** @param {Draft} draft */
  #open(draft) {
    this.#draft = draft;
    this.#fromLine.value = "";
    this.#draw();
    this.#root.showModal();
    const asked = this.#root.querySelector("[data-asked=true] select");
    (asked instanceof HTMLElement ? asked : this.#accept).focus();
  }

  /** @param {Partial<Draft>} change */
  #revise(change) {
    if (this.#draft) this.#draft = { ...this.#draft, ...change };
    this.#draw();
  }

  /**
   * @param {Role} role
   * @param {number} choice
   */
  #pick(role, choice) {
    const { symbol, book, ...others } = this.#draft?.picked ?? {};
    // The others were about another column of amounts, and any choice can change the rows in doubt.
    const picked = { symbol, book, ...(role !== "amount" && others), [role]: choice };
    this.#revise({ picked, answers: {} });
  }

  /** @param {Draft} draft */
  #showChoices({ file, encoding, sheets, western, table, picked }) {
    const index = sheets.length > 1 ? table : 0;
    const sheet = sheets[index ?? 0];
    const { choices, questions } = index === undefined ? NO_PROPOSAL : propose(sheet, picked);
    const unreadable =
      index !== undefined && hasUnreadableSigns(sheet, western[index] ?? sheet, picked);
    /** @type {Field[]} */
    const fields = ROLES.filter((role) => isOffered(role, choices)).map((role) => {
      const [label, ...others] = CHOICES[role];
      const prefix = PREFIXES[role] ?? "";
      const columns = isColumn(role) ? sheet.headings : [];
      const options = [...others, ...columns.map(({ text }, column) => [column, prefix + text])];
      const choose = (/** @type {string} */ value) => this.#pick(role, Number(value));
      return {
        key: role,
        label,
        options,
        value: choices[role],
        question: questions.get(role),
        choose,
      };
    });
    fields.unshift({
      key: "table",
      label: "Table",
      options: sheets.map(({ name }, at) => [at, name]),
      value: index,
      question: index === undefined ? "The file has several. Which holds the positions?" : "",
      choose: (at) => this.#revise({ table: Number(at), picked: {}, answers: {}, ticks: {} }),
    });
    fields.push({
      key: "encoding",
      label: "Saved as",
      options: Object.entries(ENCODINGS),
      value: encoding,
      question: unreadable
        ? "Some values hold characters that are not UTF-8. How was it saved?"
        : "",
      choose: async (chosen) => this.#revise(await decode(file, chosen)),
    });
    showFields(part(this.#root, "choices"), fields, ({ question }) => !!question);
    return { sheet, choices, isReady: !fields.some(({ question }) => question) };
  }

  #draw() {
    if (!this.#draft) return;
    const { file, loaded, bytes, encoding, table, picked, answers, ticks } = this.#draft;
    const { sheet, choices, isReady } = this.#showChoices(this.#draft);
    let [reading, error] = [/** @type {Reading | undefined} */ (undefined), ""];
    const settled = /** @type {Choices} */ (choices);
    try {
      if (isReady) reading = readPositions(sheet, settled, answers, ticks, this.#keyOf);
    } catch (thrown) {
      if (!(thrown instanceof FileError)) throw thrown;
      error = thrown.message;
    }
    /** @type {Field[]} */
    const doubts = [...(reading?.questions ?? [])].map(([key, question]) => {
      const { label, options } = wordingOf(key);
      const choose = (/** @type {string} */ one) =>
        this.#revise({ answers: { ...answers, [key]: one } });
      return {
        key,
        label,
        options:
          key === "day" ? (reading?.days ?? []).map((day) => [day, day]) : Object.entries(options),
        value: answers[key],
        question,
        choose,
      };
    });
    showFields(part(this.#root, "doubts"), doubts, ({ value }) => !value);
    if (reading && !answers.unreadable) error = reading.fault;
    this.#showPreview(sheet, choices, reading, ticks);
    if (!reading?.isSettled) reading = undefined;
    this.#holdings = reading && {
      name: file.name,
      loaded,
      meaning: meaningOf(sheet, settled, answers, reading),
      positions: reading.positions,
      nets: reading.nets,
      source: bytes ? { bytes, encoding, table, picked, answers, ticks } : undefined,
    };
    this.#accept.disabled = !reading;
    setTexts(this.#root, { file: file.name, error });
    this.#showTotals(reading);
  }

  /**
   * @param {Sheet} sheet
   * @param {Partial<Choices>} choices
   * @param {Reading | undefined} reading
   * @param {Ticks} ticks
   */
  #showPreview({ headings, rows }, choices, reading, ticks) {
    const used = new Set(ROLES.filter(isColumn).map((role) => choices[role]));
    const isUsed = (/** @type {number} */ column) => used.has(column - 2) && column > 1;
    // A row with a long and a short gives two positions.
    const read = groupBy(reading?.positions ?? [], (_, at) => reading?.counted[at].id);
    const from = Number(this.#fromLine.value);
    const shown = rows.filter(({ line }) => line >= from).slice(0, PREVIEW_ROWS);
    const heads = ["Line", "Read as", ...headings.map(({ text }) => text)];
    showCells(part(this.#root, "headings"), heads, isUsed);
    reconcile(part(this.#root, "preview"), shown, byPlace, (item, { id, line, cells }) => {
      const values = read.get(id)?.map(({ value }) => signed(value, whole));
      const verdict = values?.join(" ") ?? (reading ? "left out" : "");
      showCells(item, [String(line), verdict, ...headings.map((_, at) => cells[at] ?? "")], isUsed);
      const box = /** @type {HTMLInputElement} */ (part(item, "counts"));
      box.checked = reading ? values !== undefined : (ticks[id] ?? true);
      box.onchange = () => this.#revise({ ticks: { ...ticks, [id]: box.checked } });
    });
  }

  /** @param {Reading | undefined} reading */
  #showTotals(reading) {
    const books = booksOf(reading?.positions ?? [], reading?.nets, this.#keyOf);
    const table = books.map(({ name, total: { held, long, short, net, gross } }) => {
      return [name, ...[held, long, short].map(whole), signed(net, whole), whole(gross)];
    });
    if (reading) table.unshift(["", "Symbols", "Long", "Short", "Net", "Gross"]);
    reconcile(part(this.#root, "totals"), table, byPlace, (row, cells) => showCells(row, cells));
    const leftOut = nameRows(reading?.leftOut ?? [], LEFT_OUT_NAMED);
    const skipped = nameRows(reading?.skipped ?? [], SKIPPED_NAMED);
    setTexts(this.#root, {
      "left-out": leftOut && `Left out as totals or notes: ${leftOut}.`,
      skipped: skipped && `Left out by your choice: ${skipped}.`,
      unmatched: unmatchedText(
        books.filter(({ isWhole }) => isWhole),
        this.#carried,
      ),
    });
  }
}

/**
 * @param {File} file
 * @param {string} encoding
 */
async function decode(file, encoding) {
  const text = await textOf(file, encoding);
  const sheets = readSheets(text);
  // This second reading is never used. It only tells whether to ask how the file was saved.
  const western = text.includes(UNREADABLE)
    ? readSheets(await textOf(file, "windows-1252"))
    : sheets;
  return { file, encoding, sheets, western };
}

/**
 * A byte order mark overrules the encoding, which is how UTF-16 is read.
 * @param {File} file
 * @param {string} encoding
 * @returns {Promise<string>}
 */
function textOf(file, encoding) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result));
    reader.onerror = () => reject(reader.error);
    reader.readAsText(file, encoding);
  });
}

/** @type {(role: Role) => boolean} */
const isColumn = (role) => role !== "scale" && role !== "decimals";

/** @type {(role: Role, choices: Partial<Choices>) => boolean} A further factor waits its turn. */
function isOffered(role, choices) {
  const at = FACTORS.findIndex((factor) => factor === role);
  return at < 1 || [role, FACTORS[at - 1]].some((one) => (choices[one] ?? NONE) !== NONE);
}

/** @type {(item: unknown, index: number) => number} */
const byPlace = (_, index) => index;
/** @type {(field: Field) => string} */
const byKey = ({ key }) => key;

/** @type {(parent: HTMLElement, fields: Field[], isAsked: (field: Field) => boolean) => void} */
function showFields(parent, fields, isAsked) {
  reconcile(parent, fields, byKey, (item, field) => {
    const { key, label, options, value, question = "", choose } = field;
    const select = /** @type {HTMLSelectElement} */ (part(item, "answer"));
    const all = value === undefined ? [["", question && "Choose…"], ...options] : options;
    reconcile(select, all, byPlace, (option, [optionValue, text]) => {
      setAttributes(option, { value: optionValue });
      setText(option, String(text));
    });
    select.id = `choose-${key}`;
    select.value = String(value ?? "");
    select.disabled = value === undefined && !question;
    select.onchange = () => choose(select.value);
    setTexts(item, { name: label, question });
    setAttributes(item, { "data-asked": isAsked(field) });
  });
}

/** @type {(row: HTMLElement, cells: string[], isUsed?: (column: number) => boolean) => void} */
function showCells(row, cells, isUsed = () => true) {
  reconcile(row, cells, byPlace, (cell, text, column) => {
    setText(cell.querySelector("span") ?? cell, text);
    setAttributes(cell, { "data-used": isUsed(column) });
  });
}

/**
 * @param {Sheet} sheet
 * @param {Choices} choices
 * @param {Answers} answers
 * @param {Reading} reading
 */
function meaningOf({ headings }, choices, answers, reading) {
  const { amount, shorts, price, scale, side } = choices;
  const name = (/** @type {number} */ column) => `“${headings[column].text}”`;
  const value =
    price === NONE
      ? `${name(amount)} is read as money, not shares`
      : `Value is ${name(amount)} × ${name(price)}`;
  const unit = CHOICES.scale.find(([factor]) => factor === scale)?.[1].toLowerCase();
  const parts = [
    value,
    ...FACTORS.map((role) => choices[role] !== NONE && `times ${name(choices[role])}`),
    scale !== 1 && `in ${unit}`,
    reading.questions.has("hundredths") &&
      answers.hundredths === "divide" &&
      "with pence and cents divided by 100",
    reading.questions.has("day") && `as of ${answers.day}`,
    side !== NONE && `signed by ${side === BY_SECTIONS ? "its headings" : name(side)}`,
    shorts !== NONE && `with the shorts from ${name(shorts)}`,
    reading.questions.has("netting") && `${reading.nets ? "" : "not "}netted within a book`,
  ];
  const skipped = new Set(reading.skipped.map(({ id }) => id)).size;
  const without = skipped > 0 ? ` You left out ${counted(skipped, "row")}.` : "";
  return `${parts.filter(Boolean).join(", ")}.${without}`;
}
