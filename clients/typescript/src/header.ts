// Snapshot headers, and the certificates that sign their roots. docs/formats has the bytes.
import { type Bytes, computeHash, decodeBase64, decodeHex, encodeHex, encodeText, encodeUint64 } from "./bytes.js";
import type { Configuration } from "./configuration.js";
import type { Network } from "./network.js";
import { Reader, requireThat } from "./reader.js";

export interface Checkpoint {
  number: number;
  /** The snapshot holds every payment that was final before this time, in Unix milliseconds. */
  cutoffMillis: number;
  snapshotRoot: string;
}

export interface Header {
  checkpoint: Checkpoint;
  timeMillis: number;
  /** This time has passed even if the validators' wall clocks are wrong. */
  timeFloorMillis: number;
  accountsRoot: string;
  accountCount: number;
  paymentsRoot: string;
  paymentCount: number;
  /** The hash of the configuration that certifies this header, and that of a scheduled one. They are zero for the genesis and for none. */
  configurationRoot: string;
  pendingConfigurationRoot: string;
}

export const ZERO_HASH = new Uint8Array(32);
const SNAPSHOT_DOMAIN = encodeText("voltra/snapshot/1");
const VOTE_DOMAIN = encodeText("voltra/checkpoint-vote/1");
const HEADER_VERSIONS = [1, 2];
/** Both versions have these fields at the same offsets. */
const OFFSETS = { networkId: 1, accountsRoot: 33, paymentsRoot: 65, number: 129, time: 137, previousTime: 145, accountCount: 161, paymentCount: 169 };
/** In version 1, the time is the time floor, and both roots are zero. */
const VERSION_2_OFFSETS = { configurationRoot: 205, pendingConfigurationRoot: 237, timeFloor: 309 };
const CERTIFICATE_VERSION = 1;
const COMMIT_PHASE = 2;
const SIGNATURE_SIZE = 64;
const MAX_BITMAP_SIZE = 2 ** 16 / 8;

export function decodeCertificate(encoded: Bytes) {
  const reader = new Reader(encoded, "certificate");
  reader.checkVersion(CERTIFICATE_VERSION);
  const [epoch, view, previousRoot, proposalHash, bitmap] = [reader.readVarint(), BigInt(reader.readInteger(2 ** 31 - 1)), reader.readBytes(32), reader.readBytes(32), reader.readBytes()];
  requireThat(bitmap.length <= MAX_BITMAP_SIZE, `certificate bitmap exceeds ${MAX_BITMAP_SIZE} bytes`);
  const signatures = new Map<number, Bytes>();
  for (let signer = 0; signer < 8 * bitmap.length; signer++) {
    if ((bitmap[signer >> 3]! >> (signer & 7)) & 1) signatures.set(signer, reader.readBytes(SIGNATURE_SIZE));
  }
  reader.checkEnd();
  return { epoch, view, previousRoot, proposalHash, signatures };
}

/** Decodes a header of network from base64. It does not verify the header. */
export async function decodeHeader(network: Network, text: string): Promise<Header> {
  return parseHeader(network.id, decodeBase64(text));
}

export async function parseHeader(networkId: string, encoded: Bytes): Promise<Header> {
  const fields = new DataView(encoded.buffer, encoded.byteOffset, encoded.length);
  const getHash = (offset: number) => encodeHex(encoded.subarray(offset, offset + 32));
  const getVersion2Hash = (offset: number) => (encoded[0] === 1 ? encodeHex(ZERO_HASH) : getHash(offset));
  const getNumber = (offset: number) => Number(fields.getBigUint64(offset));
  requireThat(HEADER_VERSIONS.includes(encoded[0]!), `header version is ${encoded[0]}, expected ${HEADER_VERSIONS.join(" or ")}`);
  requireThat(getHash(OFFSETS.networkId) === networkId, `header is of the network ${getHash(OFFSETS.networkId)}, expected ${networkId}`);
  return {
    checkpoint: { number: getNumber(OFFSETS.number), cutoffMillis: getNumber(OFFSETS.previousTime), snapshotRoot: encodeHex(await computeHash(SNAPSHOT_DOMAIN, encoded)) },
    timeMillis: getNumber(OFFSETS.time),
    timeFloorMillis: getNumber(encoded[0] === 1 ? OFFSETS.time : VERSION_2_OFFSETS.timeFloor),
    accountsRoot: getHash(OFFSETS.accountsRoot),
    accountCount: fields.getUint32(OFFSETS.accountCount),
    paymentsRoot: getHash(OFFSETS.paymentsRoot),
    paymentCount: fields.getUint32(OFFSETS.paymentCount),
    configurationRoot: getVersion2Hash(VERSION_2_OFFSETS.configurationRoot),
    pendingConfigurationRoot: getVersion2Hash(VERSION_2_OFFSETS.pendingConfigurationRoot),
  };
}

/** Returns what the commit votes sign that certify checkpoint. */
export function computeVoteDigest(networkId: Bytes, { number, snapshotRoot }: Checkpoint, view: bigint, proposalHash: Bytes): Promise<Bytes> {
  return computeHash(VOTE_DOMAIN, networkId, [COMMIT_PHASE], encodeUint64(BigInt(number + 1)), encodeUint64(view).subarray(4), decodeHex(snapshotRoot, 32, "snapshotRoot"), proposalHash);
}

/** Throws a RangeError unless a quorum of signers has certified checkpoint. */
export async function checkCertificate(signers: Configuration, checkpoint: Checkpoint, certificate: ReturnType<typeof decodeCertificate>): Promise<void> {
  const { epoch, view, previousRoot, proposalHash, signatures } = certificate;
  requireThat(Number(epoch) === checkpoint.number + 1 && encodeHex(previousRoot) === checkpoint.snapshotRoot, "certificate is not for the header");
  const digest = await computeVoteDigest(signers.networkId, checkpoint, view, proposalHash);
  requireThat(await signers.verifyQuorum(digest, signatures), "certificate lacks a quorum of valid signatures");
}
