// The authorization of a request to an archive, and the decryption of its response. internal/statement does the same.
import { decodeAddress, encodeAddress } from "./address.js";
import { type Bytes, concatenateBytes, decodeBase64, decodeHex, encodeHex, encodeText } from "./bytes.js";
import { parseLimitedJson } from "./http.js";
import type { Network } from "./network.js";
import { Key } from "./payment.js";

const GRANT_PATTERN = /^voltra-grant:([0-9a-f]{64})\.(\w+)\.(\d{1,12})\.([0-9a-f]{64})\.([0-9a-f]{128})\.([0-9a-f]{64})$/;
const SIGNATURE_LIFETIME_SECONDS = 300;
/** Exceeds a full page whose payments each have their own checkpoint and a path of 32 hashes. */
const MAX_PAGE_ELEMENT_COUNT = 64_000;
/** HPKE (RFC 9180) in base mode, with X25519, HKDF-SHA256 and AES-128-GCM. */
const KEM_SUITE = concatenateBytes(encodeText("KEM"), [0, 32]);
const HPKE_SUITE = concatenateBytes(encodeText("HPKE"), [0, 32, 0, 1, 0, 1]);
const HPKE_INFO = encodeText("voltra/history/2");
const ZERO_SALT = new Uint8Array(32);

function encodePublicKey(key: Key): string {
  return encodeHex(decodeAddress(key.publicKey));
}

async function computeHmac(key: Bytes, ...parts: (Bytes | number[])[]): Promise<Bytes> {
  const imported = await crypto.subtle.importKey("raw", key, { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  return new Uint8Array(await crypto.subtle.sign("HMAC", imported, concatenateBytes(...parts)));
}

function extractKey(suite: Bytes, salt: Bytes, label: string, input: Bytes | number[]): Promise<Bytes> {
  return computeHmac(salt, encodeText("HPKE-v1"), suite, encodeText(label), input);
}

async function expandKey(suite: Bytes, key: Bytes, label: string, info: Bytes, length: number): Promise<Bytes> {
  return (await computeHmac(key, [0, length], encodeText("HPKE-v1"), suite, encodeText(label), info, [1])).slice(0, length);
}

async function decryptMessage(privateKey: CryptoKey, publicKey: Bytes, message: Bytes): Promise<ArrayBuffer> {
  const senderKey = message.slice(0, 32);
  const shared = await crypto.subtle.deriveBits({ name: "X25519", public: await crypto.subtle.importKey("raw", senderKey, "X25519", false, []) }, privateKey, 256);
  const kemKey = await extractKey(KEM_SUITE, ZERO_SALT, "eae_prk", new Uint8Array(shared));
  const secret = await extractKey(HPKE_SUITE, await expandKey(KEM_SUITE, kemKey, "shared_secret", concatenateBytes(senderKey, publicKey), 32), "secret", []);
  const context = concatenateBytes([0], await extractKey(HPKE_SUITE, ZERO_SALT, "psk_id_hash", []), await extractKey(HPKE_SUITE, ZERO_SALT, "info_hash", HPKE_INFO));
  const key = await crypto.subtle.importKey("raw", await expandKey(HPKE_SUITE, secret, "key", context, 16), "AES-GCM", false, ["decrypt"]);
  return crypto.subtle.decrypt({ name: "AES-GCM", iv: await expandKey(HPKE_SUITE, secret, "base_nonce", context, 12) }, key, message.slice(32));
}

export interface Authorization {
  header: string;
  /** Returns the JSON value of an encrypted body or event. */
  decryptResponse<T>(text: string): Promise<T>;
}

/** The right to read the history of one account from archives. */
export class ReadAccess {
  private constructor(private readonly networkId: string, readonly address: string, private readonly key: Key, private readonly headerPrefix: string) {}

  /** Returns the access of the account's present signing key. Pass address if that key was replaced. */
  static useKey(network: Network, key: Key, address = key.address): ReadAccess {
    return new ReadAccess(network.id, encodeAddress(decodeAddress(address)), key, `Voltra ${encodePublicKey(key)}.`);
  }

  /** Returns the access that a result of createReadGrant, or the file of `voltra statement grant`, gives. */
  static async parseGrant(network: Network, text: string): Promise<ReadAccess> {
    const [, networkId, address, expiresAt, seed, signature, signer] = GRANT_PATTERN.exec(text.trim()) ?? [];
    if (networkId === undefined) throw new RangeError("the text is no read grant, or is incomplete");
    if (networkId !== network.id) throw new RangeError(`the read grant is for the network ${networkId}, expected ${network.id}`);
    const reader = await Key.importSeed(decodeHex(seed!, 32, "seed"));
    return new ReadAccess(networkId, encodeAddress(decodeAddress(address!)), reader, `Voltra-Grant ${signer}.${expiresAt}.${encodePublicKey(reader)}.${signature}.`);
  }

  /** Authorizes one request. target is its path, from /v1/archive on, with its query. */
  async authorizeRequest(target: string): Promise<Authorization> {
    const { privateKey, publicKey } = (await crypto.subtle.generateKey("X25519", false, ["deriveBits"])) as CryptoKeyPair;
    const [responseKey, expiresAt] = [new Uint8Array(await crypto.subtle.exportKey("raw", publicKey)), Math.floor(Date.now() / 1000) + SIGNATURE_LIFETIME_SECONDS];
    const signature = await this.key.signText("history/2", `${this.networkId} ${this.address} ${expiresAt} ${encodeHex(responseKey)} ${target}`);
    return {
      header: `${this.headerPrefix}${expiresAt}.${signature}.${encodeHex(responseKey)}`,
      decryptResponse: async (text) => {
        const plaintext = await decryptMessage(privateKey, responseKey, decodeBase64(parseLimitedJson<{ ciphertext: string }>(text).ciphertext));
        return parseLimitedJson(new TextDecoder().decode(plaintext), MAX_PAGE_ELEMENT_COUNT);
      },
    };
  }
}

/** Returns a secret that reads the history of the account and cannot spend. Only expiresAt, in Unix seconds, or a replacement of key ends it. */
export async function createReadGrant(network: Network, key: Key, expiresAt: number, address = key.address): Promise<string> {
  if (!Number.isSafeInteger(expiresAt) || expiresAt < 0 || expiresAt >= 1e12) throw new RangeError("expiresAt must be in whole Unix seconds");
  const [seed, account] = [crypto.getRandomValues(new Uint8Array(32)), encodeAddress(decodeAddress(address))];
  const signature = await key.signText("grant/1", `${network.id} ${account} ${expiresAt} ${encodePublicKey(await Key.importSeed(seed))}`);
  return `voltra-grant:${network.id}.${account}.${expiresAt}.${encodeHex(seed)}.${signature}.${encodePublicKey(key)}`;
}
