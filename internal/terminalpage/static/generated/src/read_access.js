import { decodeAddress, encodeAddress } from "./address.js";
import { concatenateBytes, decodeBase64, decodeHex, encodeHex, encodeText } from "./bytes.js";
import { parseLimitedJson } from "./http.js";
import { Key } from "./payment.js";
const GRANT_PATTERN = /^voltra-grant:([0-9a-f]{64})\.(\w+)\.(\d{1,12})\.([0-9a-f]{64})\.([0-9a-f]{128})\.([0-9a-f]{64})$/;
const SIGNATURE_LIFETIME_SECONDS = 300;
const MAX_PAGE_ELEMENT_COUNT = 64_000;
const KEM_SUITE = concatenateBytes(encodeText("KEM"), [0, 32]);
const HPKE_SUITE = concatenateBytes(encodeText("HPKE"), [0, 32, 0, 1, 0, 1]);
const HPKE_INFO = encodeText("voltra/history/2");
const ZERO_SALT = new Uint8Array(32);
function encodePublicKey(key) {
    return encodeHex(decodeAddress(key.publicKey));
}
async function computeHmac(key, ...parts) {
    const imported = await crypto.subtle.importKey("raw", key, { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
    return new Uint8Array(await crypto.subtle.sign("HMAC", imported, concatenateBytes(...parts)));
}
function extractKey(suite, salt, label, input) {
    return computeHmac(salt, encodeText("HPKE-v1"), suite, encodeText(label), input);
}
async function expandKey(suite, key, label, info, length) {
    return (await computeHmac(key, [0, length], encodeText("HPKE-v1"), suite, encodeText(label), info, [1])).slice(0, length);
}
async function decryptMessage(privateKey, publicKey, message) {
    const senderKey = message.slice(0, 32);
    const shared = await crypto.subtle.deriveBits({ name: "X25519", public: await crypto.subtle.importKey("raw", senderKey, "X25519", false, []) }, privateKey, 256);
    const kemKey = await extractKey(KEM_SUITE, ZERO_SALT, "eae_prk", new Uint8Array(shared));
    const secret = await extractKey(HPKE_SUITE, await expandKey(KEM_SUITE, kemKey, "shared_secret", concatenateBytes(senderKey, publicKey), 32), "secret", []);
    const context = concatenateBytes([0], await extractKey(HPKE_SUITE, ZERO_SALT, "psk_id_hash", []), await extractKey(HPKE_SUITE, ZERO_SALT, "info_hash", HPKE_INFO));
    const key = await crypto.subtle.importKey("raw", await expandKey(HPKE_SUITE, secret, "key", context, 16), "AES-GCM", false, ["decrypt"]);
    return crypto.subtle.decrypt({ name: "AES-GCM", iv: await expandKey(HPKE_SUITE, secret, "base_nonce", context, 12) }, key, message.slice(32));
}
export class ReadAccess {
    networkId;
    address;
    key;
    headerPrefix;
    constructor(networkId, address, key, headerPrefix) {
        this.networkId = networkId;
        this.address = address;
        this.key = key;
        this.headerPrefix = headerPrefix;
    }
    static useKey(network, key, address = key.address) {
        return new ReadAccess(network.id, encodeAddress(decodeAddress(address)), key, `Voltra ${encodePublicKey(key)}.`);
    }
    static async parseGrant(network, text) {
        const [, networkId, address, expiresAt, seed, signature, signer] = GRANT_PATTERN.exec(text.trim()) ?? [];
        if (networkId === undefined)
            throw new RangeError("the text is no read grant, or is incomplete");
        if (networkId !== network.id)
            throw new RangeError(`the read grant is for the network ${networkId}, expected ${network.id}`);
        const reader = await Key.importSeed(decodeHex(seed, 32, "seed"));
        return new ReadAccess(networkId, encodeAddress(decodeAddress(address)), reader, `Voltra-Grant ${signer}.${expiresAt}.${encodePublicKey(reader)}.${signature}.`);
    }
    async authorizeRequest(target) {
        const { privateKey, publicKey } = (await crypto.subtle.generateKey("X25519", false, ["deriveBits"]));
        const [responseKey, expiresAt] = [new Uint8Array(await crypto.subtle.exportKey("raw", publicKey)), Math.floor(Date.now() / 1000) + SIGNATURE_LIFETIME_SECONDS];
        const signature = await this.key.signText("history/2", `${this.networkId} ${this.address} ${expiresAt} ${encodeHex(responseKey)} ${target}`);
        return {
            header: `${this.headerPrefix}${expiresAt}.${signature}.${encodeHex(responseKey)}`,
            decryptResponse: async (text) => {
                const plaintext = await decryptMessage(privateKey, responseKey, decodeBase64(parseLimitedJson(text).ciphertext));
                return parseLimitedJson(new TextDecoder().decode(plaintext), MAX_PAGE_ELEMENT_COUNT);
            },
        };
    }
}
export async function createReadGrant(network, key, expiresAt, address = key.address) {
    if (!Number.isSafeInteger(expiresAt) || expiresAt < 0 || expiresAt >= 1e12)
        throw new RangeError("expiresAt must be in whole Unix seconds");
    const [seed, account] = [crypto.getRandomValues(new Uint8Array(32)), encodeAddress(decodeAddress(address))];
    const signature = await key.signText("grant/1", `${network.id} ${account} ${expiresAt} ${encodePublicKey(await Key.importSeed(seed))}`);
    return `voltra-grant:${network.id}.${account}.${expiresAt}.${encodeHex(seed)}.${signature}.${encodePublicKey(key)}`;
}
