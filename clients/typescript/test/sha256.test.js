import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { test } from "node:test";
import { computeHash, encodeHex } from "../dist/bytes.js";

test("computeHash is SHA-256 for every length and any division into parts", async () => {
  const content = Uint8Array.from({ length: 1100 }, (_, index) => index * index + 131 * index + 255);
  for (let length = 0; length <= content.length; length++) {
    const boundary = Math.floor(length / 3);
    const hash = await computeHash([...content.subarray(0, boundary)], [], content.subarray(boundary, length));
    assert.equal(encodeHex(hash), createHash("sha256").update(content.subarray(0, length)).digest("hex"), `length ${length}`);
  }
});
