// payment/creation_record.go does the same, and docs/formats/reserve.md has the bytes.
import { decodeAddress, encodeAddress } from "./address.js";
import { computeHash, concatenateBytes, encodeText } from "./bytes.js";

const CREATION_RECORD_TYPE = 4;

/**
 * Returns the address that must have an account before a payment can create account, once the network has no free accounts left.
 * A payment of the minimum first deposit creates the record. Nobody can spend that amount.
 */
export async function computeCreationRecord(account: string): Promise<string> {
  const hash = await computeHash(encodeText("voltra/creation-record/1"), decodeAddress(account));
  return encodeAddress(concatenateBytes(encodeText("voltra/"), [CREATION_RECORD_TYPE], hash.subarray(0, 24)));
}
