// The header's state, clock and views, and the strip of notices below it.

import { clock, counted, period, whole, zone } from "../model/format.js";
import { basisOf, isUnsure } from "../model/inbox.js";
import { labelOf } from "../model/list-views.js";
import { lacksGraph, noticesOf, stateOf } from "../model/status.js";
import { describeView, viewAt } from "../model/views.js";
import { byId, reconcile, setAttributes, setText, setTexts } from "./dom.js";

/** @import { Cluster, Result, View } from "../data/types.js" */
/** @import { Scene } from "../model/status.js" */

/**
 * @param {Scene} scene
 * @param {Cluster} cluster
 * @param {string} view
 */
export function showStatus(scene, cluster, view) {
  const { result } = scene;
  const state = stateOf(scene);
  setAttributes(document.body, { "data-state": state, "data-version": result?.version ?? "" });
  setText(byId("state"), state.toUpperCase());
  const title = `${state === "live" ? "" : `${state.toUpperCase()} · `}${labelOf(view, cluster)} · comove`;
  if (document.title !== title) document.title = title;
  setTexts(byId("clock"), {
    time: result ? clock(result.version) : "--:--:--",
    zone: result ? zone(result.version) : "",
    age: result && state === "live" ? `+${whole(result.age_ms)} ms` : "",
  });

  showNotices(scene);
  const settings = cluster.views.find(({ name }) => name === view);
  const about = result ? facts(result, settings, cluster, edgesText(scene)) : "";
  byId("edit-list").hidden = !settings?.id;
  setText(byId("facts"), about);
  setAttributes(byId("facts"), { title: about });
  byId("sign-out").hidden = !cluster.ticket;
  setAttributes(byId("sign-out"), { title: `Signed in as ${cluster.user}` });
  reconcile(
    byId("views"),
    cluster.views,
    ({ name }) => name,
    (button, one) => {
      setText(button, labelOf(one.name, cluster));
      if (one.name === view && button.ariaPressed !== "true") {
        queueMicrotask(() => button.scrollIntoView({ block: "nearest" }));
      }
      setAttributes(button, {
        "aria-pressed": one.name === view,
        title: describeView(one, cluster),
      });
    },
  );
}

/** @param {Scene} scene */
function showNotices(scene) {
  reconcile(
    byId("notices"),
    noticesOf(scene),
    ({ label }) => label,
    (item, { label, text }) => {
      setTexts(item, { label, text });
      setAttributes(item, { title: text });
    },
  );
}

/**
 * A live graph comes after its groups, so its count says which version it is of.
 * @param {Scene} scene
 */
function edgesText(scene) {
  const { result, graph } = scene;
  if (result?.edges !== undefined) return counted(result.edges, "edge");
  if (lacksGraph(scene)) return "no graph";
  return graph?.edges === undefined
    ? ""
    : `${counted(graph.edges, "edge")} at ${clock(graph.version)}`;
}

/**
 * @param {Result} result
 * @param {View | undefined} view Undefined once it has been removed.
 * @param {Cluster} cluster
 * @param {string} edges
 */
function facts(result, view, cluster, edges) {
  const then = view && viewAt(view, result);
  const unknown = view?.id
    ? "Another definition of this list"
    : `By the settings of that time${result.window ? `, over ${period(result.window * result.step)}` : ""}`;
  const other = view ? unknown : "A view that has been removed";
  const proof = `first group ${result.proven ? "proven" : "not proven"} largest`;
  return [
    then ? describeView(then, cluster, result.window) : other,
    `correlation ≥ ${result.threshold}`,
    then && `${period(then.horizon * result.step)} returns`,
    isUnsure(result.usual_days) && `usual figures rest on ${basisOf(result.usual_days)}`,
    result.definition ? result.groups.length > 0 && proof : counted(result.searchers, "searcher"),
    result.definition && `definition ${result.definition}`,
    `version ${result.version}`,
    edges,
  ]
    .filter(Boolean)
    .join("  ·  ");
}
