// A network whose validator keys the tests hold.
import { createHash, generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { decodeAddress } from "../dist/address.js";
import { Key, Network } from "../dist/index.js";

const keyPairs = Array.from({ length: 10 }, () => generateKeyPairSync("ed25519"));
export const genesis = {
  network_id: "11".repeat(32),
  attestation_thresholds: [{ prefix_length: 10, required_count: 3 }],
  parameters: { quorum: 7 },
  validators: keyPairs.map(({ publicKey }) => ({ public_key: Buffer.from(publicKey.export({ format: "jwk" }).x, "base64url").toString("hex") })),
};
export const network = new Network(genesis);
export const payer = await Key.deriveTestWallet(0);
export const sale = { payee: (await Key.deriveTestWallet(1)).address, amount: 350n, reference: "ab".repeat(16) };

const computeHash = (...parts) => createHash("sha256").update(Buffer.concat(parts)).digest();

/** Returns a response with the attestations of validators, each over a tree of one leaf. */
export function attestOutcome(id, status, validators, epochNumber = 7) {
  const epoch = Buffer.of(0, 0, 0, 0, 0, 0, 0, epochNumber);
  const leaf = computeHash(Buffer.of(0), Buffer.from(id, "hex"), Buffer.of({ final: 1, refused: 2, duplicate: 3 }[status]), epoch);
  const digest = computeHash(Buffer.from("voltra/attestation/1"), Buffer.from(network.id, "hex"), leaf);
  const parts = validators.flatMap((index) => [Buffer.of(0, index), epoch, Buffer.of(0, 0, 0, 1, 0), sign(null, digest, keyPairs[index].privateKey)]);
  return [200, { payment_id: id, status, reason: status === "refused" ? "conflict" : undefined, epoch: epochNumber, attestations: Buffer.concat(parts).toString("base64") }];
}

/** Tests stop Date.now at this time, so that a header stays recent on a busy machine. */
export const HEADER_TIME_MILLIS = Date.now();

/** Returns a header with the roots and counts of template, and its certificate. number must be below 127. */
export function certifyHeader({ template = Buffer.alloc(181, 1).toString("base64"), number = 7, timeMillis = HEADER_TIME_MILLIS, timeFloorMillis = timeMillis, signerCount = 7 }) {
  const [header, epoch, proposalHash] = [Buffer.from(template, "base64"), number + 1, Buffer.alloc(32)];
  header.write(network.id, 1, "hex");
  header.writeBigUInt64BE(BigInt(number), 129);
  header.writeBigUInt64BE(BigInt(timeMillis), 137);
  if (header[0] === 2) header.writeBigUInt64BE(BigInt(timeFloorMillis), 341);
  const root = computeHash(Buffer.from("voltra/snapshot/1"), header);
  const digest = computeHash(Buffer.from("voltra/checkpoint-vote/1"), Buffer.from(network.id, "hex"), Buffer.of(2, 0, 0, 0, 0, 0, 0, 0, epoch, 0, 0, 0, 0), root, proposalHash);
  const signatures = keyPairs.slice(0, signerCount).map(({ privateKey }) => sign(null, digest, privateKey));
  const certificate = Buffer.concat([Buffer.of(1, epoch, 0), root, proposalHash, Buffer.of(1, 2 ** signerCount - 1), ...signatures]);
  return { header: header.toString("base64"), certificate: certificate.toString("base64") };
}

/** Returns the 11 pages that lead from content, as the first leaf page of a tree, to its root. */
function buildPath(content) {
  const pages = [Buffer.concat([content], 256)];
  while (pages.length < 11) pages.push(Buffer.concat([computeHash(pages.at(-1))], 256));
  return { pages, root: computeHash(pages.at(-1)) };
}

/** Returns a gateway that proves a current checkpoint 7 with up to 8 accounts, each as [address, balance, nextSequence]. */
export function proveAccounts(accounts, timeMillis = Date.now()) {
  const [values, keys] = [Buffer.from(BigUint64Array.from(accounts.flatMap(([, ...fields]) => fields)).buffer), Buffer.concat(accounts.map(([address]) => decodeAddress(address)))].map(buildPath);
  const [openingCount, otherKeysRoot, template] = [Buffer.of(0, 0, 0, 8), Buffer.alloc(32), Buffer.alloc(181, 1)];
  computeHash(Buffer.from("voltra/accounts/1"), openingCount, values.root, keys.root, otherKeysRoot).copy(template, 33);
  template.writeBigUInt64BE(BigInt(timeMillis), 145);
  const certified = certifyHeader({ template: template.toString("base64"), timeMillis });
  return ({ pathname }) => {
    const index = accounts.findIndex(([address]) => pathname.includes(`/accounts/${address}/`));
    return index < 0 ? certified : { ...certified, proof: Buffer.concat([Buffer.of(1, 0, 0, 0, index), openingCount, otherKeysRoot, ...values.pages, ...keys.pages]).toString("base64") };
  };
}

/** Returns the receipt of a ranged payment that is alone in its checkpoint. */
export function buildReceipt(id, sequence) {
  const template = Buffer.alloc(385).fill(2, 0, 1);
  computeHash(Buffer.of(0), Buffer.from(id, "hex"), Buffer.of(0, 0, 0, 0, 0, 0, 0, sequence)).copy(template, 65);
  template.writeUInt32BE(1, 169);
  return { payment_id: id, epoch: 7, sequence: `${sequence}`, leaf_index: 0, path: [], ...certifyHeader({ template: template.toString("base64") }) };
}

/** Returns the base URL of a loopback gateway for each handler, which maps a URL to a body, or to a status, a body and optional headers. */
export async function startGateways(context, handlers) {
  const server = createServer(async (request, response) => {
    const url = new URL(request.url, "http://localhost");
    const answer = await handlers[url.pathname.split("/")[1]](url, request);
    const [status, body, headers] = Array.isArray(answer) ? answer : [200, answer];
    response.writeHead(status, headers).end(JSON.stringify(body));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  context.after(() => (server.closeAllConnections(), server.close()));
  return handlers.map((_, index) => `http://127.0.0.1:${server.address().port}/${index}`);
}
