// A network whose validator keys the tests hold.
import { createHash, generateKeyPairSync, sign } from "node:crypto";
import { Key, Network } from "../dist/index.js";

const keyPairs = Array.from({ length: 10 }, () => generateKeyPairSync("ed25519"));
export const network = new Network({
  network_id: "11".repeat(32),
  attestation_thresholds: [{ prefix_length: 10, required_count: 3 }],
  validators: keyPairs.map(({ publicKey }) => ({ public_key: Buffer.from(publicKey.export({ format: "jwk" }).x, "base64url").toString("hex") })),
});
export const payer = await Key.deriveTestWallet(0);
export const sale = { payee: (await Key.deriveTestWallet(1)).address, amount: 350n, reference: "ab".repeat(16) };

const computeHash = (...parts) => createHash("sha256").update(Buffer.concat(parts)).digest();

/** Returns a response with the attestations of validators, each over a tree of one leaf. */
export function attestOutcome(id, status, validators) {
  const epoch = Buffer.from("0000000000000007", "hex");
  const leaf = computeHash(Buffer.of(0), Buffer.from(id, "hex"), Buffer.of(status === "final" ? 1 : 2), epoch);
  const digest = computeHash(Buffer.from("voltra/attestation/1"), Buffer.from(network.id, "hex"), leaf);
  const parts = validators.flatMap((index) => [Buffer.of(0, index), epoch, Buffer.of(0, 0, 0, 1, 0), sign(null, digest, keyPairs[index].privateKey)]);
  return [200, { payment_id: id, status, reason: status === "final" ? undefined : "conflict", epoch: 7, attestations: Buffer.concat(parts).toString("base64") }];
}
