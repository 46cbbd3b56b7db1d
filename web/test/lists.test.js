import assert from "node:assert/strict";
import { test } from "node:test";

import { Api } from "../public/data/api.js";
import { BLANK, definitionOf, spellList, withChanges } from "../public/model/list-views.js";
import { formatList, sharesIn } from "../public/model/list-views.js";
import { nameFor } from "../public/model/rules.js";
import { anyCase } from "../public/model/spelling.js";

test("symbols that are spelled as headings are written under one, in quotes", () => {
  assert.equal(formatList(["CVX", "XOM"]), "CVX\nXOM");
  assert.equal(formatList(["Name", 'A"B', "XOM"]), 'Symbol\n"Name"\n"A""B"\nXOM');
});

test("new symbols get the feed's spelling, and those that were listed keep theirs", () => {
  const feed = { carried: new Map(["XOM", "CVX"].map((one) => [one, one])), keyOf: anyCase };
  assert.deepEqual(spellList(["xom", "cvx", "none"], ["cvx"], feed), {
    symbols: ["XOM", "cvx", "none"],
    unknown: ["cvx", "none"],
  });
});

test("a change keeps another's changes, and pins nothing that was inherited", () => {
  const view = { ...BLANK, symbols: ["A", "B"], threshold: 0.5, window: 300, shares: ["team:x"] };
  const opened = definitionOf({ ...view, inherited: ["threshold", "window"] });
  const current = { ...opened, symbols: ["B", "C", "A"], shares: [], window: 60 };
  const sent = withChanges(opened, { ...opened, symbols: ["B", "D"], robust: true }, current);
  assert.deepEqual(sent, { ...BLANK, symbols: ["B", "C", "D"], window: 60, robust: true });
});

test("one whose share is removed keeps none that another has given meanwhile", () => {
  const opened = { ...BLANK, shares: ["user:bob"] };
  const current = { ...BLANK, shares: ["manage:user:bob", "user:cy"] };
  assert.deepEqual(withChanges(opened, BLANK, current).shares, ["user:cy"]);
});

test("a name that is taken is not mistaken for another cluster", async (context) => {
  globalThis.location = new URL("http://desk.test/");
  const refusal = JSON.stringify({ reason: "it is taken", cause: "name taken" });
  context.mock.method(globalThis, "fetch", async () => new Response(refusal, { status: 409 }));
  const shutOut = context.mock.fn();
  await assert.rejects(new Api(shutOut).putView("raw", BLANK), /it is taken/);
  assert.equal(shutOut.mock.callCount(), 0);
});

test("shares are split only where another begins", () => {
  const typed = " user:bob, manage:team:CN=Oil, OU=Desks;everyone\n\ntoken:a,\n";
  const shares = ["user:bob", "manage:team:CN=Oil, OU=Desks", "everyone", "token:a"];
  assert.deepEqual(sharesIn(typed), shares);
});

test("a book's name keeps the letters that have accents", () => {
  assert.deepEqual(["Crédit (EU)", "Öl & Gas"].map(nameFor), ["Credit-EU", "Ol-Gas"]);
});
