import { decodeAddress, encodeAddress } from "./address.js";
import { computeHash, concatenateBytes, encodeText } from "./bytes.js";
const CREATION_RECORD_TYPE = 4;
export async function computeCreationRecord(account) {
    const hash = await computeHash(encodeText("voltra/creation-record/1"), decodeAddress(account));
    return encodeAddress(concatenateBytes(encodeText("voltra/"), [CREATION_RECORD_TYPE], hash.subarray(0, 24)));
}
