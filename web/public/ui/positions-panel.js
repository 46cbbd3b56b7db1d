import { counted, money, percent, signed, whole } from "../model/format.js";
import { fullTime } from "../model/status.js";
import { booksOf } from "../positions/book.js";
import { FileError } from "../positions/table.js";
import { byId, onItem, part, reconcile, setAttributes, setText, setTexts } from "./dom.js";
import { PositionsDialog } from "./positions-dialog.js";
import { unmatchedText } from "./unmatched.js";

/** @import { Group } from "../data/types.js" */
/** @import { Book } from "../positions/book.js" */
/** @import { Context } from "./context.js" */
/** @import { Holdings } from "./positions-dialog.js" */

/** Loads a positions file, from the picker or dropped anywhere, and shows each book's exposure. */
export class PositionsPanel {
  /** @type {Holdings | null} */
  holdings = null;
  /** @type {Book[]} */
  books = [];
  #root = byId("positions");
  #picker = /** @type {HTMLInputElement} */ (byId("positions-file"));
  #dialog = new PositionsDialog((holdings) => this.#replace(holdings));
  #chosen;
  /** @type {Context | undefined} */
  #drawn;

  /**
   * @param {Holdings | null} remembered
   * @param {(book: Book | null) => void} chosen Told of each book that is to be shown.
   * @param {(id: number) => void} open
   */
  constructor(remembered, chosen, open) {
    this.#chosen = chosen;
    this.#hold(remembered);
    byId("load-positions").onclick = () => this.#picker.click();
    byId("change-columns").onclick = () => this.#dialog.open();
    byId("clear-positions").onclick = () => {
      this.#dialog.forget();
      this.#replace(null);
    };
    this.#picker.onchange = async () => {
      await this.#read(this.#picker.files?.[0]);
      this.#picker.value = ""; // Or choosing the same file after an edit would do nothing.
    };
    document.ondragover = (event) => event.preventDefault();
    document.ondrop = (event) => {
      event.preventDefault();
      this.#read(event.dataTransfer?.files[0]);
    };
    onItem(part(this.#root, "bars"), "click", (key) => open(Number(key)));
    onItem(part(this.#root, "books"), "click", (key) => chosen(this.books[Number(key)]));
  }

  /**
   * @param {Group[] | undefined} groups In the table's order. Undefined if there is no result.
   * @param {Context} context
   */
  show(groups, context) {
    const { book, carried } = context;
    this.#dialog.show(carried);
    if (context !== this.#drawn) {
      this.#drawn = context;
      setTexts(this.#root, {
        unmatched: unmatchedText(book ? [book] : [], carried),
        reading: this.holdings ? readingText(this.holdings) : "",
      });
    }
    const members = groups?.flatMap((group) => group.members);
    reconcile(
      part(this.#root, "books"),
      this.books,
      (_, index) => index,
      (row, one) => {
        const { net, gross } = one.total;
        setTexts(row, {
          "book-name": one.name || "The book",
          "book-net": signed(net, money),
          "book-gross": money(gross),
          "book-grouped": members ? percent(one.exposure(members).gross / (gross || 1)) : "–",
        });
        setAttributes(part(row, "book"), { "aria-pressed": one === book && this.books.length > 1 });
      },
    );
    if (book) this.#showBars(groups ?? [], book);
  }

  /**
   * @param {Group[]} groups
   * @param {Book} book
   */
  #showBars(groups, book) {
    const bars = groups.map(({ id, members }) => ({ id, ...book.exposure(members) }));
    const widest = Math.max(1, ...bars.flatMap(({ long, short }) => [long, short]));
    reconcile(
      part(this.#root, "bars"),
      bars,
      ({ id }) => id,
      (row, bar) => {
        setTexts(row, {
          id: `#${bar.id}`,
          held: whole(bar.held),
          share: percent(bar.gross / (book.total.gross || 1)),
        });
        setAttributes(row, { title: `Long ${whole(bar.long)}, short ${whole(bar.short)}` });
        part(row, "long").style.width = `${(50 * bar.long) / widest}%`;
        part(row, "short").style.width = `${(50 * bar.short) / widest}%`;
      },
    );
  }

  /** @param {File | undefined} file */
  async #read(file) {
    if (!file) return;
    try {
      await this.#dialog.load(file);
      setText(part(this.#root, "error"), "");
    } catch (error) {
      // The last file's figures go too, or they would be taken for this one's.
      this.#replace(null);
      const cause = error instanceof FileError ? error.message : "It cannot be read.";
      setText(part(this.#root, "error"), `${file.name} was not loaded. ${cause}`);
    }
  }

  /** @param {Holdings | null} holdings */
  #replace(holdings) {
    this.#hold(holdings);
    this.#chosen(this.books[0] ?? null);
  }

  /** @param {Holdings | null} holdings */
  #hold(holdings) {
    this.holdings = holdings;
    this.books = booksOf(holdings?.positions ?? []);
    setAttributes(document.body, { "data-positions": holdings !== null });
    byId("change-columns").hidden = !this.#dialog.hasFile;
    setTexts(this.#root, { note: holdings?.name ?? "", error: "" });
  }
}

/** @param {Holdings} holdings */
function readingText({ positions, loaded, meaning }) {
  return `${counted(positions.length, "row")}, loaded ${fullTime(loaded)}. ${meaning}`;
}
