import { encodeHex, encodeText } from "../bytes.js";
import { computeSha256 } from "../sha256.js";
const CHECKSUM_PREFIX = ',"checksum":"';
const CHECKSUM_SIZE = 8;
const CHECKSUM_FIELD_LENGTH = CHECKSUM_PREFIX.length + 2 * CHECKSUM_SIZE + '"}'.length;
const formatChecksumField = (fields) => `${CHECKSUM_PREFIX}${encodeHex(computeSha256([encodeText(fields)]).slice(0, CHECKSUM_SIZE))}"}`;
export function formatObject(value) {
    const fields = JSON.stringify(value).slice(0, -1);
    return fields + formatChecksumField(fields);
}
export function parseObject(line) {
    const [text, { checksum: _, ...value }] = [line.trim(), JSON.parse(line) ?? {}];
    const [fields, field] = [text.slice(0, -CHECKSUM_FIELD_LENGTH), text.slice(-CHECKSUM_FIELD_LENGTH)];
    const hasChecksum = field.startsWith(CHECKSUM_PREFIX);
    if (hasChecksum && field !== formatChecksumField(fields))
        throw new RangeError("the checksum of a stored line does not match, so it is damaged or was edited");
    return { value, hasChecksum };
}
