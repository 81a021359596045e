// SHA-256 (FIPS 180-4) for the short messages of Merkle paths. A call of WebCrypto costs about 30 times as much as hashing one.
const BLOCK_SIZE = 64;

const PRIMES = Array.from({ length: 310 }, (_, index) => index + 2).filter((value, index, values) => values.slice(0, index).every((divisor) => value % divisor !== 0));

/** Returns the first 32 bits of the fractional part of a root of prime, exactly. */
function computeRootBits(prime: number, degree: bigint): number {
  let root = 0n;
  for (let bit = 1n << 36n; bit > 0n; bit >>= 1n) if ((root | bit) ** degree <= BigInt(prime) << (32n * degree)) root |= bit;
  return Number(BigInt.asIntN(32, root));
}

const INITIAL_STATE = Int32Array.from(PRIMES.slice(0, 8), (prime) => computeRootBits(prime, 2n));
const ROUND_CONSTANTS = Int32Array.from(PRIMES, (prime) => computeRootBits(prime, 3n));
const [state, words] = [new Int32Array(8), new Int32Array(64)];

const rotateRight = (word: number, count: number) => (word >>> count) | (word << (32 - count));

/** Adds the block in the first 16 of words to state. */
function compressBlock(): void {
  for (let index = 16; index < 64; index++) {
    const early = words[index - 15]!, late = words[index - 2]!;
    words[index] = words[index - 16]! + (rotateRight(early, 7) ^ rotateRight(early, 18) ^ (early >>> 3)) + words[index - 7]! + (rotateRight(late, 17) ^ rotateRight(late, 19) ^ (late >>> 10));
  }
  let a = state[0]!, b = state[1]!, c = state[2]!, d = state[3]!, e = state[4]!, f = state[5]!, g = state[6]!, h = state[7]!;
  for (let index = 0; index < 64; index++) {
    const first = (h + (rotateRight(e, 6) ^ rotateRight(e, 11) ^ rotateRight(e, 25)) + ((e & f) ^ (~e & g)) + ROUND_CONSTANTS[index]! + words[index]!) | 0;
    const second = (rotateRight(a, 2) ^ rotateRight(a, 13) ^ rotateRight(a, 22)) + ((a & b) ^ (a & c) ^ (b & c));
    h = g, g = f, f = e, e = (d + first) | 0, d = c, c = b, b = a, a = (first + second) | 0;
  }
  state[0]! += a, state[1]! += b, state[2]! += c, state[3]! += d, state[4]! += e, state[5]! += f, state[6]! += g, state[7]! += h;
}

/** Returns the hash of the concatenation of parts, which has under 2^28 bytes. */
export function computeSha256(parts: readonly ArrayLike<number>[]): Uint8Array<ArrayBuffer> {
  let byteCount = 0;
  const appendByte = (value: number) => {
    const index = (byteCount % BLOCK_SIZE) >> 2;
    words[index] = (words[index]! << 8) | (value & 255);
    if (++byteCount % BLOCK_SIZE === 0) compressBlock();
  };
  state.set(INITIAL_STATE);
  for (const part of parts) for (let index = 0; index < part.length; index++) appendByte(part[index]!);
  const bitCount = 8 * byteCount;
  for (appendByte(0x80); byteCount % BLOCK_SIZE !== BLOCK_SIZE - 8; ) appendByte(0);
  words[14] = 0, words[15] = bitCount;
  compressBlock();
  const hash = new Uint8Array(32);
  for (let index = 0; index < hash.length; index++) hash[index] = state[index >> 2]! >>> (24 - 8 * (index & 3));
  return hash;
}
