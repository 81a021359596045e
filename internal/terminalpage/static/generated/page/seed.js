import { encodeHex } from "../src/bytes.js";
export function createSeed() {
    return encodeHex(crypto.getRandomValues(new Uint8Array(32)));
}
