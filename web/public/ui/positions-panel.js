import { heldCircles, stakeIn } from "../model/circles.js";
import { clock, counted, money, percent, signed, whole } from "../model/format.js";
import { anyCase } from "../model/spelling.js";
import { fullTime } from "../model/status.js";
import { underPointer } from "../model/steady.js";
import { booksOf } from "../positions/book.js";
import { FileError } from "../positions/table.js";
import {
  byId,
  keysOf,
  onItem,
  part,
  pointedIn,
  reconcile,
  setAttributes,
  setText,
  setTexts,
} from "./dom.js";
import { showMoney } from "./money.js";
import { PositionsDialog } from "./positions-dialog.js";
import { uncountedText, unmatchedText } from "./unmatched.js";

/** @import { Circle, Picture, Stake } from "../model/circles.js" */
/** @import { KeyOf } from "../model/spelling.js" */
/** @import { Book, Exposure } from "../positions/book.js" */
/** @import { Context } from "./context.js" */
/** @import { Kept } from "./memory.js" */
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
  #keyOf = anyCase;
  #chosen;
  #replaced;
  /** @type {Context | undefined} */
  #drawn;

  /**
   * @param {Kept | null} kept
   * @param {(book: Book | null) => void} chosen Told of each book that is to be shown.
   * @param {(id: number) => void} open
   * @param {(before: Holdings | null, holdings: Holdings | null) => void} replaced
   */
  constructor(kept, chosen, open, replaced) {
    this.#chosen = chosen;
    this.#replaced = replaced;
    if (kept) this.#dialog.restore(kept.holdings, kept.layouts ?? {});
    this.#hold(kept?.holdings ?? null);
    byId("load-positions").onclick = () => this.#picker.click();
    byId("change-columns").onclick = () => this.#dialog.reopen();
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

  /** The layouts that the user has confirmed. */
  get layouts() {
    return this.#dialog.layouts;
  }

  /**
   * Makes the positions fit to be saved: those of the open dialog, or else those in use.
   * @returns {Promise<boolean>} False if the user must first answer a question, or load a file.
   */
  async completeForSaving() {
    if (!this.#dialog.isOpen) {
      if (this.holdings && !this.holdings.unmatched?.length) return true;
      if (!this.#dialog.hasFile) {
        if (this.holdings)
          setText(part(this.#root, "error"), "To save a book, load its file again.");
        this.#picker.click();
        return false;
      }
      await this.#dialog.reopen();
    }
    return this.#dialog.acceptWhole();
  }

  /**
   * Matches the positions anew, as other symbols now differ only in case.
   * @param {KeyOf} keyOf
   * @param {Book | null} book
   * @returns {Book | null} What has become of it.
   */
  rematch(keyOf, book) {
    const at = this.books.findIndex((one) => one === book);
    this.#keyOf = keyOf;
    this.#hold(this.holdings);
    return this.books[at] ?? null;
  }

  /**
   * @param {Picture | undefined} picture Undefined without a result.
   * @param {number[]} order The ids of the table's groups, from the top.
   * @param {Context} context
   */
  show(picture, order, context) {
    // A row that is about to be clicked must not move.
    const bars = part(this.#root, "bars");
    const ids = picture?.circles.map(({ id }) => id) ?? [];
    const isHeld = picture && bars.matches(":hover");
    const listed = [...new Set([...order, ...ids])].filter((id) => ids.includes(id));
    const places = isHeld
      ? underPointer(keysOf(bars).map(Number), ids, Number(pointedIn(bars)))
      : listed;
    const circles = picture?.circles;
    const { book, carried } = context;
    this.#dialog.show(carried, this.#keyOf);
    if (context !== this.#drawn) {
      this.#drawn = context;
      setTexts(this.#root, {
        unmatched: [
          unmatchedText(book ? [book] : [], carried),
          uncountedText(this.holdings?.unmatched ?? [], carried, this.#keyOf),
          this.holdings?.unmatchedSize ?? "",
        ]
          .join(" ")
          .trim(),
        reading: this.holdings ? readingText(this.holdings) : "",
      });
    }
    setTexts(this.#root, {
      note: book && picture ? `as of ${clock(picture.version)}` : "",
      "followers-remark": picture?.remark ?? "",
    });
    const held = heldCircles(this.books, circles ?? []);
    const knowsFollowers = circles?.length === 0 || circles?.some(({ isKnown }) => isKnown);
    reconcile(
      part(this.#root, "books"),
      this.books,
      (_, index) => index,
      (row, one, at) => {
        const { net, gross } = one.total;
        const { members, following, opposing } = stakeIn(one, held[at]);
        setTexts(row, {
          "book-name": one.name || "The book",
          "book-grouped": circles ? shareOf(one, members.gross) : "–",
          "book-following": knowsFollowers ? shareOf(one, following.gross) : "?",
          "book-opposing": knowsFollowers ? shareOf(one, opposing.gross) : "?",
        });
        showMoney(row, { "book-net": net, "book-gross": gross });
        setAttributes(part(row, "book"), { "aria-pressed": one === book && this.books.length > 1 });
      },
    );
    if (book) this.#showBars(places, circles ?? [], book);
  }

  /**
   * @param {number[]} ids From the top. Under the pointer, some may no longer be listed.
   * @param {Circle[]} circles
   * @param {Book} book
   */
  #showBars(ids, circles, book) {
    const stakes = circles.map((circle) => stakeIn(book, [circle]));
    const sides = stakes.flatMap((stake) => Object.values(sidesOf(stake)));
    const widest = Math.max(1, ...sides.map(([inner, outer]) => inner + outer));
    reconcile(part(this.#root, "bars"), ids, String, (row, id) => {
      const index = circles.findIndex((circle) => circle.id === id);
      setAttributes(row, { "data-gone": index < 0 });
      if (index < 0) return setAttributes(row, { title: "No longer listed" });
      const [{ isKnown }, stake] = [circles[index], stakes[index]];
      setTexts(row, {
        id: `#${id}`,
        "in-members": netOf(stake.members),
        "in-following": isKnown ? netOf(stake.following) : "?",
        "in-opposing": isKnown ? netOf(stake.opposing) : "?",
        share: isKnown ? shareOf(book, stake.gross) : "?",
      });
      setAttributes(row, { title: stakeText(stake, isKnown) });
      for (const [side, parts] of Object.entries(sidesOf(stake))) {
        const [inner, all] = [parts[0], parts[0] + parts[1]];
        part(row, side).style.width = `${(50 * inner) / widest}%`;
        part(row, `all-${side}`).style.width = `${(50 * all) / widest}%`;
      }
    });
  }

  /** @param {File | undefined} file */
  async #read(file) {
    if (!file) return;
    try {
      await this.#dialog.load(file);
      setText(part(this.#root, "error"), "");
    } catch (error) {
      const cause = error instanceof FileError ? error.message : "It cannot be read.";
      // The last file's figures stay, and must not be taken for this one's.
      const { name, loaded = 0 } = this.holdings ?? {};
      const still = name ? ` The figures are still of ${name}, loaded ${fullTime(loaded)}.` : "";
      setText(part(this.#root, "error"), `${file.name} was not loaded. ${cause}${still}`);
    }
  }

  /** @param {Holdings | null} holdings */
  #replace(holdings) {
    const before = this.holdings;
    this.#hold(holdings);
    this.#replaced(before, holdings);
    this.#chosen(this.books[0] ?? null);
  }

  /** @param {Holdings | null} holdings */
  #hold(holdings) {
    this.holdings = holdings;
    this.books = booksOf(holdings?.positions ?? [], holdings?.nets, this.#keyOf);
    setAttributes(document.body, { "data-positions": holdings !== null });
    byId("change-columns").hidden = !this.#dialog.hasFile;
    setText(part(this.#root, "error"), "");
  }
}

/** @param {Holdings} holdings */
function readingText({ name, positions, loaded, meaning }) {
  return `${name}: ${counted(positions.length, "row")}, loaded ${fullTime(loaded)}. ${meaning}`;
}

/**
 * @param {Book} book
 * @param {number} gross
 */
const shareOf = (book, gross) => percent(gross / (book.total.gross || 1));

/** @param {Exposure} exposure */
const netOf = ({ held, net }) => (held > 0 ? signed(net, money) : "–");

/**
 * What gains and what loses as the group rises, each in its members and then outside them.
 * @param {Stake} stake
 */
function sidesOf({ members, following, opposing }) {
  return {
    long: [members.long, following.long + opposing.short],
    short: [members.short, following.short + opposing.long],
  };
}

/**
 * @param {Stake} stake
 * @param {boolean} knowsFollowers
 */
function stakeText({ members, following, opposing, bet }, knowsFollowers) {
  const line = (/** @type {string} */ label, /** @type {Exposure} */ { held, long, short }) =>
    `${label}: ${whole(held)} held, long ${whole(long)}, short ${whole(short)}`;
  if (!knowsFollowers) return line("Members", members);
  return [
    line("Members", members),
    line("Following", following),
    line("Opposing", opposing),
    `In all, like a position of ${signed(bet, whole)} in the group`,
  ].join("\n");
}
