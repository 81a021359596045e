export function requireThat(condition, failure) {
    if (!condition)
        throw new RangeError(failure);
}
export function encodeVarint(value) {
    return value < 128 ? [value] : [128 + (value % 128), ...encodeVarint(Math.floor(value / 128))];
}
export class Reader {
    encoded;
    subject;
    offset = 0;
    constructor(encoded, subject) {
        this.encoded = encoded;
        this.subject = subject;
    }
    readBytes(byteCount = this.readInteger()) {
        requireThat((this.offset += byteCount) <= this.encoded.length, `${this.subject} is truncated`);
        return this.encoded.subarray(this.offset - byteCount, this.offset);
    }
    readVarint() {
        for (let value = 0n, shift = 0n;; shift += 7n) {
            const byte = this.readBytes(1)[0];
            value |= BigInt(byte & 127) << shift;
            requireThat(value < 2n ** 64n && shift < 64n, `${this.subject} has an integer over 64 bits`);
            if (byte < 128)
                return value;
        }
    }
    readInteger(limit = Number.MAX_SAFE_INTEGER) {
        const value = this.readVarint();
        requireThat(value <= limit, `${this.subject} has the integer ${value}, expected at most ${limit}`);
        return Number(value);
    }
    readList(maxCount, readElement) {
        return Array.from({ length: this.readInteger(maxCount) }, readElement);
    }
    checkVersion(expected) {
        requireThat(this.readBytes(1)[0] === expected, `${this.subject} version is not ${expected}`);
    }
    checkEnd() {
        requireThat(this.offset === this.encoded.length, `${this.subject} is malformed`);
    }
}
