import type { Bytes } from "./bytes.js";

export function requireThat(condition: boolean, failure: string): asserts condition {
  if (!condition) throw new RangeError(failure);
}

export function encodeVarint(value: number): number[] {
  return value < 128 ? [value] : [128 + (value % 128), ...encodeVarint(Math.floor(value / 128))];
}

/** Reads the fields of encoded in order. Its errors name subject. */
export class Reader {
  offset = 0;

  constructor(readonly encoded: Bytes, private readonly subject: string) {}

  readBytes(byteCount = this.readInteger()): Bytes {
    requireThat((this.offset += byteCount) <= this.encoded.length, `${this.subject} is truncated`);
    return this.encoded.subarray(this.offset - byteCount, this.offset);
  }

  readVarint(): bigint {
    for (let value = 0n, shift = 0n; ; shift += 7n) {
      const byte = this.readBytes(1)[0]!;
      value |= BigInt(byte & 127) << shift;
      requireThat(value < 2n ** 64n && shift < 64n, `${this.subject} has an integer over 64 bits`);
      if (byte < 128) return value;
    }
  }

  readInteger(limit = Number.MAX_SAFE_INTEGER): number {
    const value = this.readVarint();
    requireThat(value <= limit, `${this.subject} has the integer ${value}, expected at most ${limit}`);
    return Number(value);
  }

  readList<T>(maxCount: number, readElement: () => T): T[] {
    return Array.from({ length: this.readInteger(maxCount) }, readElement);
  }

  checkVersion(expected: number): void {
    requireThat(this.readBytes(1)[0] === expected, `${this.subject} version is not ${expected}`);
  }

  checkEnd(): void {
    requireThat(this.offset === this.encoded.length, `${this.subject} is malformed`);
  }
}
