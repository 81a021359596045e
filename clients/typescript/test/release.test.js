import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { gunzipSync } from "node:zlib";
import { Network } from "../dist/index.js";

test("a genesis file of commit 8d51464 loads with the same network ID", () => {
  const encoded = gunzipSync(readFileSync(new URL("../../../testdata/genesis-8d51464.json.gz", import.meta.url)));
  const network = new Network(JSON.parse(encoded));
  assert.equal(network.id, "0eeff2f46b104af247f50222ca5a178443e5f9fd64b9df5b97456125a7dd7055");
  assert.equal(network.validatorCount, 2000);
});
