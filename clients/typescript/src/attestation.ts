import { type Bytes, computeHash, decodeBase64 } from "./bytes.js";

/** One validator's signature over a Merkle root of outcomes, with the path of one outcome. */
export interface Attestation {
  validator: number;
  epoch: bigint;
  leafIndex: number;
  leafCount: number;
  path: Bytes[];
  signature: Bytes;
}

const HEADER_SIZE = 15;
const SIGNATURE_SIZE = 64;
const MAX_PATH_LENGTH = 16;

/** Decodes the attestations of a response. It verifies no signature. */
export function decodeAttestations(bytes: Bytes): Attestation[] {
  const view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  const attestations: Attestation[] = [];
  for (let offset = 0; offset < bytes.length; ) {
    const pathLength = bytes[offset + HEADER_SIZE - 1] ?? 0;
    const pathOffset = offset + HEADER_SIZE;
    const end = pathOffset + 32 * pathLength + SIGNATURE_SIZE;
    if (pathLength > MAX_PATH_LENGTH || end > bytes.length) throw new RangeError(`attestation ${attestations.length} is malformed`);
    attestations.push({
      validator: view.getUint16(offset),
      epoch: view.getBigUint64(offset + 2),
      leafIndex: view.getUint16(offset + 10),
      leafCount: view.getUint16(offset + 12),
      path: Array.from({ length: pathLength }, (_, level) => bytes.subarray(pathOffset + 32 * level, pathOffset + 32 * (level + 1))),
      signature: bytes.subarray(end - SIGNATURE_SIZE, end),
    });
    offset = end;
  }
  return attestations;
}

/** Decodes the base64 of a response, unless it exceeds the longest attestations of all attestors that a client names. Any batch certificate is shorter. */
export function parseProof(text: string, validatorCount: number): Bytes {
  const maxLength = 4 * Math.ceil((chooseAttestorCounts(validatorCount)[1] * (HEADER_SIZE + 32 * MAX_PATH_LENGTH + SIGNATURE_SIZE)) / 3);
  if (text.length > maxLength) throw new RangeError(`attestations has ${text.length} characters, expected at most ${maxLength}`);
  return decodeBase64(text);
}

/** Returns the Merkle root that a path implies for leaf, or undefined if the path has the wrong length. */
export async function computeRoot(leaf: Bytes, { leafIndex, leafCount, path }: Pick<Attestation, "leafIndex" | "leafCount" | "path">): Promise<Bytes | undefined> {
  if (leafIndex >= leafCount) return undefined;
  let node = leaf;
  let level = 0;
  for (let index = leafIndex, width = leafCount; width > 1; index >>>= 1, width = Math.ceil(width / 2)) {
    if ((index ^ 1) >>> 0 >= width) continue;
    const sibling = path[level++];
    if (!sibling) return undefined;
    node = await (index & 1 ? computeHash([1], sibling, node) : computeHash([1], node, sibling));
  }
  return level === path.length ? node : undefined;
}

/** Returns the value of the attestors query parameter. */
export function encodeAttestors(validators: readonly number[]): string {
  const binary = validators.map((validator) => String.fromCharCode(validator >> 8, validator & 255)).join("");
  return btoa(binary).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

/** Returns the prefix length that a gateway asks at first, and the longer one that a client names. */
export function chooseAttestorCounts(validatorCount: number): [first: number, named: number] {
  const faultyCount = Math.floor(validatorCount / 5);
  const first = Math.min(Math.max(2 * faultyCount + 1 + Math.max(1, faultyCount >> 2), faultyCount + 4), 96, validatorCount);
  return [first, Math.min(3 * first, 160, validatorCount)];
}

/** Returns a uniformly random permutation of the validator indexes. */
export function drawOrder(validatorCount: number): number[] {
  const order = Array.from({ length: validatorCount }, (_, index) => index);
  const randomValues = crypto.getRandomValues(new Uint32Array(validatorCount));
  for (let index = validatorCount - 1; index > 0; index--) {
    const range = index + 1;
    let value = randomValues[index]!;
    while (value >= 2 ** 32 - (2 ** 32 % range)) value = crypto.getRandomValues(new Uint32Array(1))[0]!;
    [order[index], order[value % range]] = [order[value % range]!, order[index]!];
  }
  return order;
}
