import { axisTimes, signed } from "../model/format.js";
import { line, ticks } from "../model/plot.js";
import { byId, part, reconcile, setAttributes, setText } from "./dom.js";

/** @import { GroupDetail } from "../data/types.js" */
/** @import { Directory } from "../model/members.js" */

const TIME_LABELS = 5;

/** The members' price paths, overlaid, with their median. */
export class PathsChart {
  #root = byId("paths");
  /** @type {GroupDetail | undefined} */
  #detail;
  #low = 0;
  #high = 1;

  /** @param {(symbol: string) => void} point Told whose path is under the pointer, or "". */
  constructor(point) {
    const plot = part(this.#root, "plot");
    plot.onpointerleave = () => point("");
    plot.onpointermove = ({ clientX, clientY }) => {
      const box = plot.getBoundingClientRect();
      point(this.#nearest((clientX - box.left) / box.width, (clientY - box.top) / box.height));
    };
  }

  /**
   * @param {GroupDetail} detail
   * @param {Directory} directory
   * @param {(symbol: string) => string} sideOf Two sides have no median, and a colour each.
   */
  show(detail, directory, sideOf) {
    const { shown, paths_bp: paths, mean_path_bp: mean, times } = detail;
    const axis = ticks(
      Math.min(...mean, ...paths.map((path) => Math.min(...path))),
      Math.max(...mean, ...paths.map((path) => Math.max(...path))),
    );
    this.#detail = detail;
    [this.#low, this.#high] = [axis[0], axis[axis.length - 1]];
    reconcile(part(this.#root, "lines"), shown, String, (path, symbol, index) => {
      const colour = directory.colour(directory.get(symbol).sector);
      setAttributes(path, {
        d: this.#line(paths[index]),
        "data-colour": colour,
        "data-side": sideOf(symbol),
      });
    });
    setAttributes(part(this.#root, "mean"), { d: sideOf(shown[0]) ? "" : this.#line(mean) });
    reconcile(part(this.#root, "levels"), axis.reverse(), String, (level, value) => {
      setAttributes(level, { "data-label": signed(value, String) });
    });
    const marks = Array.from(
      { length: TIME_LABELS },
      (_, index) => times[Math.round((index * (times.length - 1)) / (TIME_LABELS - 1))],
    );
    reconcile(part(this.#root, "times"), axisTimes(marks), (_, index) => index, setText);
  }

  /** @param {string} symbol */
  highlight(symbol) {
    const path = this.#detail?.paths_bp[this.#detail.shown.indexOf(symbol)];
    setAttributes(part(this.#root, "picked"), { d: path ? this.#line(path) : "" });
    let text = symbol && `${symbol} is not among those charted`;
    if (path) text = `${symbol} ${signed(path[path.length - 1])} bp`;
    setText(part(this.#root, "readout"), text);
  }

  /** @param {number[]} path */
  #line(path) {
    return line(path, this.#low, this.#high);
  }

  /**
   * @param {number} across From 0 to 1.
   * @param {number} down Likewise.
   */
  #nearest(across, down) {
    if (!this.#detail) return "";
    const { shown, paths_bp: paths, times } = this.#detail;
    const at = Math.round(Math.min(Math.max(across, 0), 1) * (times.length - 1));
    const value = this.#high - down * (this.#high - this.#low);
    const distances = paths.map((path) => Math.abs(path[at] - value));
    return shown[distances.indexOf(Math.min(...distances))];
  }
}
