import { type Bytes, checkBytes } from "./bytes.js";

const PREFIX = "vlt1";
const ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l";
const GENERATORS = [0x3b6a57b2, 0x26508e6d, 0x1ea119fa, 0x3d4233dd, 0x2a1462b3];
const EXPANDED_PREFIX = [3, 3, 3, 0, 22, 12, 20];
const BECH32M_CONSTANT = 0x2bc830a3;
const DATA_GROUP_COUNT = 52;
const ADDRESS_PATTERN = new RegExp(`^${PREFIX}[${ALPHABET}]{${DATA_GROUP_COUNT + 6}}$`, "i");

function computeChecksum(groups: number[]): number {
  let checksum = 1;
  for (const group of [...EXPANDED_PREFIX, ...groups]) {
    const top = checksum >>> 25;
    checksum = ((checksum & 0x1ffffff) << 5) ^ group;
    for (let bit = 0; bit < 5; bit++) if ((top >>> bit) & 1) checksum ^= GENERATORS[bit]!;
  }
  return checksum;
}

/** Converts between group widths in bits, and pads the last group with zeros. */
function regroupBits(values: Iterable<number>, inputWidth: number, outputWidth: number): number[] {
  const groups: number[] = [];
  const mask = (1 << outputWidth) - 1;
  let accumulator = 0;
  let bitCount = 0;
  for (const value of values) {
    accumulator = (accumulator << inputWidth) | value;
    for (bitCount += inputWidth; bitCount >= outputWidth; ) groups.push((accumulator >>> (bitCount -= outputWidth)) & mask);
  }
  if (bitCount > 0) groups.push((accumulator << (outputWidth - bitCount)) & mask);
  return groups;
}

/** Returns the bech32m address of a 32-byte Ed25519 public key. */
export function encodeAddress(publicKey: Uint8Array): string {
  checkBytes(publicKey, 32, "publicKey");
  const groups = regroupBits(publicKey, 8, 5);
  const checksum = computeChecksum([...groups, 0, 0, 0, 0, 0, 0]) ^ BECH32M_CONSTANT;
  for (let shift = 25; shift >= 0; shift -= 5) groups.push((checksum >>> shift) & 31);
  return PREFIX + groups.map((group) => ALPHABET[group]).join("");
}

/** Returns the public key of an address in lower case or in upper case. */
export function decodeAddress(address: string): Bytes {
  if (!ADDRESS_PATTERN.test(address)) throw new RangeError(`address must be "${PREFIX}" and 58 bech32 characters`);
  const lower = address.toLowerCase();
  if (address !== lower && address !== address.toUpperCase()) throw new RangeError("address mixes upper case and lower case");
  const groups = Array.from(lower.slice(PREFIX.length), (character) => ALPHABET.indexOf(character));
  if (computeChecksum(groups) !== BECH32M_CONSTANT) throw new RangeError("address has an invalid bech32m checksum");
  const bytes = regroupBits(groups.slice(0, DATA_GROUP_COUNT), 5, 8);
  if (bytes.pop() !== 0) throw new RangeError("address has non-zero padding bits");
  return Uint8Array.from(bytes);
}
