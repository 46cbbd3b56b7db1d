import assert from "node:assert/strict";
import { test } from "node:test";

import { steadyNow } from "../public/data/clock.js";

test("the stream's clock counts a sleep, and is not set back", (context) => {
  const [wall, start] = [Date.now(), steadyNow()];
  const now = context.mock.method(Date, "now", () => wall + 3_600_000);
  const woken = steadyNow();
  assert.ok(woken - start > 3_500_000);
  now.mock.mockImplementation(() => wall);
  assert.ok(steadyNow() >= woken);
});
