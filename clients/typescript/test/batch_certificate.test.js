import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { encodeAttestors } from "../dist/attestation.js";
import { computeCommitteeRule, drawCommittee, isBatchCertificate, verifyBatchCertificate } from "../dist/batch_certificate.js";
import { encodeUint64 } from "../dist/bytes.js";
import { Configuration } from "../dist/configuration.js";

const vectors = JSON.parse(readFileSync(new URL("../../../testdata/batch_certificate_vectors.json", import.meta.url), "utf8"));
const decodeBytes = (text, encoding) => new Uint8Array(Buffer.from(text, encoding));
const networkId = decodeBytes(vectors.network_id, "hex");
const [keyBytes, orderBytes] = [decodeBytes(vectors.public_keys, "base64"), Buffer.from(vectors.order, "base64url")];
const order = Array.from({ length: orderBytes.length / 2 }, (_, rank) => orderBytes.readUint16BE(2 * rank));
const configuration = new Configuration(networkId, 0, 0, order.map((_, index) => keyBytes.subarray(32 * index, 32 * (index + 1))), { thresholds: vectors.attestation_thresholds });

function verifyVector(vector, encoded = decodeBytes(vector.attestations, "base64")) {
  const terminal = { configuration, configurationHash: vector.configuration_hash, order, clockMillis: vector.clock_ms };
  return verifyBatchCertificate(terminal, { paymentId: vector.payment_id, status: vector.status, epoch: vector.epoch }, encoded);
}

test("batch certificates have the published verdicts", async () => {
  assert.equal(vectors.certificates.length, 22);
  for (const vector of vectors.certificates) {
    assert.ok(isBatchCertificate(decodeBytes(vector.attestations, "base64")));
    assert.equal(await verifyVector(vector), vector.valid, vector.name);
  }
});

test("an epoch that equals the signed one modulo 2^64 is not proven", async () => {
  const [vector] = vectors.certificates;
  assert.equal(BigInt.asUintN(64, BigInt(2 ** 64 + vector.epoch)), BigInt(vector.epoch));
  assert.equal(await verifyVector({ ...vector, epoch: 2 ** 64 + vector.epoch }), false);
  assert.throws(() => encodeUint64(2n ** 64n), RangeError);
});

test("a truncated batch certificate proves nothing", async () => {
  const encoded = decodeBytes(vectors.certificates[0].attestations, "base64");
  for (let length = 1; length < encoded.length; length += 61) {
    assert.equal(await verifyVector(vectors.certificates[0], encoded.subarray(0, length)).catch((error) => !(error instanceof RangeError)), false, `length ${length}`);
  }
});

test("committees have the published members", async () => {
  for (const { validator_count, threshold, seed, lane, members } of vectors.committees) {
    assert.equal(computeCommitteeRule(validator_count).threshold, threshold);
    assert.equal(encodeAttestors(await drawCommittee(networkId, validator_count, decodeBytes(seed, "hex"), lane)), members);
  }
});
