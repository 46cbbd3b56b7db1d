import { clock, counted, moment, period, whole } from "../model/format.js";
import { causeText } from "../model/gaps.js";
import { moveText, sideIn, unsigned } from "../model/sides.js";
import { byId, part, setAttributes, setText, setTexts } from "./dom.js";
import { HeatMap } from "./heat-map.js";
import { MemberList } from "./member-list.js";
import { PathsChart } from "./paths-chart.js";
import { showDoubt } from "./rests-on.js";

/** @import { Findings, Study } from "../data/study.js" */
/** @import { Scene } from "../model/status.js" */
/** @import { Context } from "./context.js" */

/** The open group. Everything in it is of one version, which its heading gives. */
export class GroupPanel {
  #root = byId("group");
  #limit = /** @type {HTMLSelectElement} */ (byId("chart-limit"));
  #steps = /** @type {HTMLSelectElement} */ (byId("turnover-steps"));
  #paths = new PathsChart((symbol) => this.#point(symbol));
  #members;
  #heat = new HeatMap();
  /** @type {{findings?: Findings, context?: Context}} */
  #drawn = {};
  #pointed = "";

  /**
   * @param {() => void} changed
   * @param {(symbol: string) => void} ask Told of a member that was clicked.
   */
  constructor(changed, ask) {
    this.#members = new MemberList((symbol) => this.#point(symbol), ask);
    this.#limit.onchange = this.#steps.onchange = changed;
  }

  /**
   * @param {Study} study
   * @param {Scene} scene
   * @param {number | undefined} id
   * @param {Context} context
   */
  show(study, { result, history = false, pending }, id, context) {
    const [limit, steps] = [Number(this.#limit.value), Number(this.#steps.value)];
    const open = result?.groups.find((group) => group.id === id) ?? study.findings?.group;
    const members = open?.members ?? [];
    const sought = [context.asked, context.symbol].filter((one) => members.includes(one));
    const options = { limit, steps, sought };
    // What lingers while another version is read is not worth studying.
    const lingers = result && pending !== undefined;
    if (!document.hidden && !(lingers && id === study.findings?.group.id)) {
      study.follow(lingers ? undefined : result, id, history, options);
    }
    this.#root.hidden = id === undefined;
    if (id === undefined) return;

    const { problem } = study;
    const findings = study.findings?.group.id === id ? study.findings : null;
    const listed = result?.groups.some((group) => group.id === id);
    let warning = problem && `${findings ? "Not updating" : "Not read"}: ${problem}.`;
    if (result && !lingers && !listed) {
      warning = findings ? "No longer listed." : "Not listed in this version.";
    }
    const awaited = pending !== undefined || result ? "Reading…" : "No result to show.";
    setTexts(this.#root, {
      title: `Group #${id}`,
      summary: findings ? summary(findings) : warning ? "" : awaited,
      "as-of": findings ? `as of ${clock(findings.result.version)}` : "",
      warning,
    });
    showDoubt(this.#root, findings?.group);
    setAttributes(this.#root, {
      "data-empty": !findings,
      "data-old": warning !== "" || (history && findings?.result !== result),
      "data-charted": findings?.detail !== null,
    });
    if (findings && (findings !== this.#drawn.findings || context !== this.#drawn.context)) {
      this.#drawn = { findings, context };
      this.#draw(findings, context, history);
    }
  }

  /**
   * @param {Findings} findings
   * @param {Context} context
   * @param {boolean} history
   */
  #draw(findings, context, history) {
    const { result, group, detail } = findings;
    for (const option of this.#steps.options) {
      setText(option, `last ${period(Number(option.value) * result.step)}`);
    }
    if (detail) {
      const [charted, size] = [detail.shown.length, group.members.length];
      const sample = `${charted} of ${whole(size)}, and the median of all`;
      setText(byId("charted"), charted < size ? sample : "");
      this.#paths.show(detail, context.directory, sideIn(group));
      const sizes = { ...detail, correlations: unsigned(group, detail) };
      setText(byId("heat-title"), group.falling ? "Size of correlation" : "Correlation");
      this.#heat.show(sizes, result.threshold, context.directory, soughtIn(detail.shown, context));
    }
    this.#members.show(findings, context, history);
    showTurnover(findings);
    this.#point(this.#pointed);
  }

  /** @param {string} symbol */
  #point(symbol) {
    const { findings, context } = this.#drawn;
    const found = context && findings ? soughtIn(findings.group.members, context) : "";
    this.#pointed = symbol;
    this.#paths.highlight(symbol || found);
  }
}

/**
 * The member that the user has clicked or searched for, or "".
 * @param {string[]} members
 * @param {Context} context
 */
function soughtIn(members, { asked, symbol }) {
  return [asked, symbol].find((one) => members.includes(one)) ?? "";
}

/** @param {Findings} findings */
function summary({ group }) {
  const usual = group.usual_correlation?.toFixed(2);
  return [
    counted(group.members.length, "member"),
    `corr. ${group.mean_correlation.toFixed(2)}${usual ? `, usually ${usual}` : ""}`,
    `${moveText(group)} bp`,
  ].join(" · ");
}

/** @param {Findings} findings */
function showTurnover({ turnover, compared, uncompared, result, group }) {
  const root = byId("turnover");
  const then = moment(compared, result.version);
  const against = `Against ${then}${compared === group.since ? ", when it appeared" : ""}`;
  let text = turnover ? against : `It was not listed at ${then}.`;
  if (uncompared !== undefined) text = `No result for ${then}: ${causeText(uncompared)}.`;
  setText(part(root, "compared"), text);
  for (const kind of /** @type {const} */ (["joined", "left"])) {
    const symbols = turnover?.[kind] ?? [];
    setTexts(part(root, kind), {
      count: turnover ? whole(symbols.length) : "–",
      symbols: symbols.join(" "),
    });
  }
}
