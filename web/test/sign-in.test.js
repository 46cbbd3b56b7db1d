import assert from "node:assert/strict";
import { test } from "node:test";

import { signIn } from "../public/data/api.js";

test("only a refused token is called wrong", async () => {
  const answer = (status) => (globalThis.fetch = async () => new Response(null, { status }));
  for (const status of [401, 403]) {
    answer(status);
    assert.equal(await signIn("token"), null);
  }
  for (const status of [502, 503]) {
    answer(status);
    await assert.rejects(signIn("token"), { status });
  }
});
