// The header's state, clock and views, and the strip of notices below it.

import { clock, counted, period, whole, zone } from "../model/format.js";
import { lacksGraph, noticesOf, stateOf } from "../model/status.js";
import { describeView } from "../model/views.js";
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
  const title = `${state === "live" ? "" : `${state.toUpperCase()} · `}${view} · comove`;
  if (document.title !== title) document.title = title;
  setTexts(byId("clock"), {
    time: result ? clock(result.version) : "--:--:--",
    zone: result ? zone(result.version) : "",
    age: result && state === "live" ? `+${whole(result.age_ms)} ms` : "",
  });

  showNotices(scene);
  const settings = cluster.views.find(({ name }) => name === view);
  const about = result ? facts(result, settings, cluster, edgesText(scene)) : "";
  setText(byId("facts"), about);
  setAttributes(byId("facts"), { title: about });
  byId("sign-out").hidden = !cluster.ticket;
  setAttributes(byId("sign-out"), { title: `Signed in as ${cluster.user}` });
  reconcile(
    byId("views"),
    cluster.views,
    ({ name }) => name,
    (button, one) => {
      setText(button, one.name);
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
  return [
    view ? describeView(view, cluster, result.window) : "A view that has been removed",
    `correlation ≥ ${result.threshold}`,
    view && `${period(view.horizon * result.step)} returns`,
    counted(result.searchers, "searcher"),
    `version ${result.version}`,
    edges,
  ]
    .filter(Boolean)
    .join("  ·  ");
}
