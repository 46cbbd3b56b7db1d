import { counted, money, percent, signed, whole } from "../model/format.js";
import { Book, MAX_FILE_BYTES } from "../positions/book.js";
import { FileError } from "../positions/table.js";
import { byId, onItem, part, reconcile, setAttributes, setText, setTexts } from "./dom.js";

/** @import { Group } from "../data/types.js" */

const IGNORED_LINES_NAMED = 5;

/** Loads a positions file, from the picker or dropped anywhere, and shows the exposure. */
export class PositionsPanel {
  #root = byId("positions");
  #picker = /** @type {HTMLInputElement} */ (byId("positions-file"));
  #loaded;

  /**
   * @param {(book: Book | null) => void} loaded
   * @param {(id: number) => void} open
   */
  constructor(loaded, open) {
    this.#loaded = loaded;
    byId("load-positions").onclick = () => this.#picker.click();
    byId("clear-positions").onclick = () => this.#replace(null, "", "");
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
  }

  /**
   * @param {Group[]} groups In the table's order.
   * @param {Book | null} book
   */
  show(groups, book) {
    const bars = book ? groups.map(({ id, members }) => ({ id, ...book.exposure(members) })) : [];
    const gross = book?.total.gross || 1;
    const widest = Math.max(1, ...bars.flatMap(({ long, short }) => [long, short]));
    setTexts(this.#root, {
      "book-net": book ? signed(book.total.net, money) : "",
      "book-gross": book ? money(book.total.gross) : "",
      "book-grouped": book ? percent(bars.reduce((sum, bar) => sum + bar.gross, 0) / gross) : "",
    });
    reconcile(
      part(this.#root, "bars"),
      bars,
      ({ id }) => id,
      (row, bar) => {
        setTexts(row, {
          id: `#${bar.id}`,
          held: whole(bar.held),
          share: percent(bar.gross / gross),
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
      if (file.size > MAX_FILE_BYTES) throw new FileError(`It is over ${MAX_FILE_BYTES / 1e6} MB.`);
      const book = new Book(new Uint8Array(await file.arrayBuffer()));
      this.#replace(book, file.name, "");
    } catch (error) {
      // The last file's figures go too, or they would be taken for this one's.
      const cause = error instanceof FileError ? error.message : "It cannot be read.";
      this.#replace(null, "", `${file.name} was not loaded. ${cause}`);
    }
  }

  /**
   * @param {Book | null} book
   * @param {string} name
   * @param {string} error
   */
  #replace(book, name, error) {
    setAttributes(document.body, { "data-positions": book !== null });
    setTexts(this.#root, { note: name, error });
    setText(part(this.#root, "reading"), book ? reading(book) : "");
    this.#loaded(book);
  }
}

/** @param {Book} book */
function reading({ values, meaning, mark, repeats, ignored }) {
  const lines = ignored.slice(0, IGNORED_LINES_NAMED).join(", ");
  return [
    `${counted(values.size, "symbol")}.`,
    `${meaning}${mark === "," ? ", with decimal commas" : ""}.`,
    repeats > 0 && `${counted(repeats, "repeated row")} netted.`,
    ignored.length > 0 && `${counted(ignored.length, "total or note")} left out (line ${lines}).`,
  ]
    .filter(Boolean)
    .join(" ");
}
