import { steadySeriation } from "../model/seriation.js";
import { byId, part, reconcile, remPixels, setAttributes, setText, setTexts } from "./dom.js";

/** @import { GroupDetail } from "../data/types.js" */
/** @import { Directory } from "../model/members.js" */

/** From weak to strong, rising evenly in lightness so that it reads without colour vision. */
const RAMP = [
  [22, 34, 66],
  [35, 84, 125],
  [48, 138, 150],
  [126, 191, 150],
  [246, 232, 160],
];
/** The height that a label needs, at the size that the style sheet gives it. */
const LABEL_REM = 0.85;

/** The correlation of every pair of the charted members. */
export class HeatMap {
  #root = byId("heat");
  #canvas = /** @type {HTMLCanvasElement} */ (part(this.#root, "cells"));
  /** @type {string[]} */
  #symbols = [];
  /** @type {number[][]} In the order of #symbols. */
  #matrix = [];
  /** @type {number[] | null} How far across and down the pointer is, from 0 to 1. */
  #pointer = null;
  #sought = "";

  constructor() {
    this.#canvas.onpointerleave = () => this.#point(null);
    this.#canvas.onpointermove = ({ offsetX, offsetY }) =>
      this.#point([offsetX, offsetY].map((offset) => offset / this.#canvas.clientWidth));
    new ResizeObserver(() => this.#thinLabels()).observe(this.#canvas);
    const stops = RAMP.map((colour) => `rgb(${colour})`);
    part(this.#root, "ramp").style.background = `linear-gradient(to right, ${stops})`;
  }

  /**
   * @param {GroupDetail} detail
   * @param {number} threshold No pair in a group is below it, so the scale starts there.
   * @param {Directory} directory
   * @param {string} sought A member whose row must have its label, or "".
   */
  show({ shown, correlations }, threshold, directory, sought) {
    const order = steadySeriation(this.#symbols, shown, correlations);
    this.#symbols = order.map((row) => shown[row]);
    this.#matrix = order.map((row) => order.map((column) => correlations[row][column]));
    const strongest = Math.max(
      ...this.#matrix.map((cells, row) => Math.max(...cells.slice(0, row))),
    );
    const top = Math.min(1, Math.ceil(Math.max(strongest, threshold + 0.05) * 10) / 10);
    this.#paint(threshold, top);
    setTexts(this.#root, { low: threshold.toFixed(2), high: top.toFixed(2) });
    const labels = part(this.#root, "labels");
    reconcile(labels, this.#symbols, String, (label, symbol) => {
      setText(label, symbol);
      const colour = directory.colour(directory.get(symbol).sector);
      setAttributes(label, {
        title: symbol,
        "data-colour": colour,
        "aria-current": symbol === sought,
      });
    });
    const longest = Math.max(...shown.map((s) => s.length));
    this.#root.style.setProperty("--letters", String(longest));
    this.#sought = sought;
    this.#thinLabels();
    this.#point(this.#pointer);
  }

  /** Where rows are too low for a legible label each, only every few rows have one. */
  #thinLabels() {
    const stride = Math.ceil(
      (LABEL_REM * remPixels() * this.#symbols.length) / this.#canvas.clientHeight,
    );
    const first = Math.max(0, this.#symbols.indexOf(this.#sought));
    [...part(this.#root, "labels").children].forEach((label, row) => {
      setAttributes(label, { "data-named": (row - first) % stride === 0 });
    });
  }

  /** @param {number[] | null} pointer */
  #point(pointer) {
    this.#pointer = pointer;
    const [column, row] = (pointer ?? []).map((part) => Math.floor(part * this.#symbols.length));
    const value = this.#matrix[row]?.[column];
    const pair = `${this.#symbols[row]} · ${this.#symbols[column]}`;
    setText(part(this.#root, "readout"), value === undefined ? "" : `${pair} ${value.toFixed(2)}`);
  }

  /**
   * One pixel a pair, which the style sheet enlarges. The diagonal stays clear.
   * @param {number} low
   * @param {number} high
   */
  #paint(low, high) {
    const side = this.#symbols.length;
    const image = new ImageData(side, side);
    this.#matrix.forEach((cells, row) => {
      cells.forEach((value, column) => {
        if (row === column) return;
        image.data.set(colourAt((value - low) / (high - low)), 4 * (row * side + column));
      });
    });
    this.#canvas.width = this.#canvas.height = side;
    this.#canvas.getContext("2d")?.putImageData(image, 0, 0);
  }
}

/** @param {number} fraction */
function colourAt(fraction) {
  const place = Math.min(Math.max(fraction, 0), 1) * (RAMP.length - 1);
  const stop = Math.min(Math.floor(place), RAMP.length - 2);
  const blend = RAMP[stop].map((from, i) => from + (place - stop) * (RAMP[stop + 1][i] - from));
  return [...blend, 255];
}
