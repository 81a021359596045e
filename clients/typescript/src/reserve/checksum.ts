// The checksum of a stored JSON object. internal/statefile/checksum.go does the same, and docs/formats/reserve.md has the bytes.
import { encodeHex, encodeText } from "../bytes.js";
import { computeSha256 } from "../sha256.js";

const CHECKSUM_PREFIX = ',"checksum":"';
const CHECKSUM_SIZE = 8;
const CHECKSUM_FIELD_LENGTH = CHECKSUM_PREFIX.length + 2 * CHECKSUM_SIZE + '"}'.length;

const formatChecksumField = (fields: string): string => `${CHECKSUM_PREFIX}${encodeHex(computeSha256([encodeText(fields)]).slice(0, CHECKSUM_SIZE))}"}`;

export function formatObject(value: object): string {
  const fields = JSON.stringify(value).slice(0, -1);
  return fields + formatChecksumField(fields);
}

/** Also accepts an object without a checksum. It throws a RangeError for a wrong one. */
export function parseObject<T>(line: string): { value: T; hasChecksum: boolean } {
  const [text, { checksum: _, ...value }] = [line.trim(), JSON.parse(line) ?? {}];
  const [fields, field] = [text.slice(0, -CHECKSUM_FIELD_LENGTH), text.slice(-CHECKSUM_FIELD_LENGTH)];
  const hasChecksum = field.startsWith(CHECKSUM_PREFIX);
  if (hasChecksum && field !== formatChecksumField(fields)) throw new RangeError("the checksum of a stored line does not match, so it is damaged or was edited");
  return { value, hasChecksum };
}
