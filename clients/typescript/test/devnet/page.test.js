// Runs the terminal page in headless Chromium against a real devnet. It needs Go, and chromium on
// PATH or in $CHROMIUM. With $SCREENSHOT set to a path, it also saves a picture of the page.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import decodeQrCode from "jsqr";
import { chromium } from "playwright-core";
import { Client, Key, Network, createReference, createSecret, deriveReference, formatPayment, parseRequest, verifyReceipt } from "../../dist/index.js";
import { readManifest } from "./manifest.js";

const directory = mkdtempSync(join(tmpdir(), "voltra-browser-"));
const executable = join(directory, "voltra");
const devnetDirectory = join(directory, "devnet");
const pageErrors = [];
let devnet, manifest, network, client, browser, page;
let nextWalletIndex = 10;

function findChromium() {
  const path = process.env.CHROMIUM ?? process.env.PATH.split(delimiter).map((entry) => join(entry, "chromium")).find(existsSync);
  assert.ok(path, "chromium is not on PATH, and CHROMIUM is not set");
  return path;
}

const runVoltra = (...parameters) => execFileSync(executable, parameters, { cwd: directory, encoding: "utf8", env: { ...process.env, VOLTRA_DEVNET: devnetDirectory } });
const waitForState = (id, state, target = page) => target.waitForSelector(`#${id}[data-state="${state}"]`);
const waitForText = (selector, text, target = page) => target.locator(selector, { hasText: text }).waitFor();
const getRowSelector = (item) => `#sales li:has-text("${item}")`;
const waitForRow = (item, state, target = page) => target.waitForSelector(`${getRowSelector(item)}[data-state="${state}"]`);
const isSubmission = (url) => url.pathname.endsWith("/v1/payments");
const isValidatorRequest = (url) => url.pathname.startsWith("/validators/");

async function startDevnet() {
  devnet = spawn(executable, ["devnet", "--json", "--dir", devnetDirectory], { stdio: ["ignore", "pipe", "inherit"] });
  manifest = await readManifest(devnet.stdout);
}

async function stopDevnet() {
  if (devnet?.kill("SIGTERM")) await once(devnet, "exit");
}

/** Opens the page in a new tab of context, or of a new browser profile. */
async function openPage(context, preparePage) {
  const opened = await (context ?? (await browser.newContext({ viewport: { width: 1120, height: 740 } }))).newPage();
  opened.on("pageerror", (error) => pageErrors.push(error));
  await preparePage?.(opened);
  await opened.goto(manifest.page_url);
  await opened.waitForSelector("#new-sale:enabled");
  return opened;
}

async function createSale(item, amount, target = page) {
  await target.fill("#item", item);
  await target.fill("#amount", amount);
  await target.click("#new-sale");
  await target.waitForSelector("#new-sale:enabled");
}

/** Signs the request that the page shows with the first coin of an unused test wallet. */
async function signShownRequest() {
  const payer = await Key.deriveTestWallet(nextWalletIndex++);
  return payer.signPayment(network.id, { ...parseRequest(await page.textContent("#uri")), sequence: 0n });
}

async function pastePayment(text, target = page) {
  await target.click("summary");
  await target.fill("#signed-payment", text);
  await target.click("#submit-signed");
  await target.click("summary");
}

async function assertTextSuitsCashier() {
  const texts = await page.locator("#sale-status, #sale-error, #outage-warning, #sales").allTextContents();
  assert.doesNotMatch(texts.join(" "), /http|[0-9a-f]{12}|\b50\d\b(?! ms)|gateway|\w_\w/i);
}

before(async () => {
  execFileSync("go", ["build", "-o", executable, "./cmd/voltra"], { cwd: fileURLToPath(new URL("../../../..", import.meta.url)) });
  await startDevnet();
  network = new Network(JSON.parse(readFileSync(manifest.genesis_path, "utf8")));
  client = new Client({ network, gateways: manifest.validators.map((validator) => validator.api_url) });
  browser = await chromium.launch({ executablePath: findChromium(), args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"] });
  page = await openPage();
});

afterEach(() => page.unrouteAll({ behavior: "ignoreErrors" }));

after(async () => {
  await browser?.close();
  await stopDevnet();
  rmSync(directory, { recursive: true });
});

test("the Node.js client pays through the devnet, and verifies the receipt", async () => {
  const [payer, shop] = await Promise.all([Key.deriveTestWallet(1), Key.deriveTestWallet(2)]);
  const sale = { payee: shop.address, amount: 350n, reference: createReference() };
  const fields = { ...sale, sequence: (await client.getAccount(payer.address)).nextSequence, expiresAt: Math.floor(Date.now() / 1000) + 60 };
  const signed = await payer.signPayment(network.id, fields);
  const { paymentId, isVerified } = await client.submitPayment(signed, sale);
  assert.equal(isVerified, true);
  const rival = await payer.signPayment(network.id, { ...fields, amount: 1n });
  await assert.rejects(client.submitPayment(rival, rival), { name: "RefusedError", reason: "conflict" });
  await verifyReceipt(network, signed, await client.fetchReceipt(paymentId, { timeoutMillis: 30_000 }), sale);
  assert.equal((await client.cancelPayment(signed, shop)).status, "final");
});

test("a declined or cancelled payment stays refused after a top-up", async () => {
  const [payer, shop, sponsor] = await Promise.all([3, 4, 5].map(Key.deriveTestWallet));
  const secret = createSecret();
  const fields = { payee: shop.address, amount: 1n, reference: await deriveReference(secret), expiresAt: Math.floor(Date.now() / 1000) + 300 };
  const payments = await Promise.all([150_000n, 1n, 1n, 1n, 1n].map((amount, index) => payer.signPayment(network.id, { ...fields, amount, sequence: BigInt(index) })));
  const notices = [];
  await assert.rejects(client.submitPayment(payments[0], payments[0], { onNotice: ({ code }) => notices.push(code) }), { name: "DeclinedError", code: "insufficient_funds" });
  assert.deepEqual(notices, ["insufficient_funds"]);
  for (const [index, authority] of [payer, shop, { secret }].entries()) await assert.rejects(client.cancelPayment(payments[index + 1], authority), { name: "RefusedError" });

  const topUp = await sponsor.signPayment(network.id, { ...fields, payee: payer.address, amount: 100_000n, sequence: 0n });
  await client.submitPayment(topUp, topUp);
  for (const signed of payments.slice(0, 4)) await assert.rejects(client.submitPayment(signed, signed), { name: "RefusedError" });
  await client.submitPayment(payments[4], payments[4]);
});

test("user text stays text, and amounts are read as cashiers type them", async () => {
  const markup = '<img src="x" id="injected"><b>tea</b>';
  await createSale(markup, "2");
  assert.equal(await page.textContent("#sale-summary"), `${markup} · 2.00`);
  assert.equal(await page.locator("#injected").count(), 0);
  for (const [text, expected] of [["3,50", "3.50"], [".50", "0.50"], [" ,5 ", "0.50"], ["4.", "4.00"]]) {
    await createSale("Tea", text);
    assert.equal(await page.textContent("#sale-summary"), `Tea · ${expected}`);
  }
  for (const text of ["1,000", "1.000,50", "", ".", "0", "-1"]) {
    await createSale("Tea", text);
    assert.match(await page.textContent("#sale-error"), /Enter an amount/, text);
    assert.ok(await page.isHidden("#qr"), text);
  }
});

test("the QR code holds the request, which the command line can pay", async () => {
  await createSale("Tea", "2.75");
  const { pixels, size } = await page.evaluate(async () => {
    const image = document.querySelector("#qr");
    await image.decode();
    const context = new OffscreenCanvas(image.naturalWidth, image.naturalWidth).getContext("2d");
    context.drawImage(image, 0, 0);
    return { pixels: context.getImageData(0, 0, image.naturalWidth, image.naturalWidth).data, size: image.naturalWidth };
  });
  const uri = decodeQrCode(Uint8ClampedArray.from(Object.values(pixels)), size, size).data;
  assert.equal(uri, await page.textContent("#uri"));
  assert.equal(parseRequest(uri).amount, 275n);

  runVoltra("key", "create", "customer.key", "--test-wallet", "0");
  const paymentText = runVoltra("payment", "sign", "--key", "customer.key", uri);
  await pastePayment(JSON.stringify({ ...JSON.parse(paymentText), expires_at: "2099-01-01T00:00:00Z" }));
  await waitForText("#sale-error", "invalid signature");
  await pastePayment(paymentText);
  await waitForState("sale-status", "final");
  await waitForText("#balance", /^2.75$/);

  await createSale("Tea", "2.75");
  await pastePayment(paymentText);
  await waitForText("#sale-error", "reference");
  await waitForState("sale-status", "idle");
});

test("a sale becomes final once, and Pay after an edit charges the edited amount", async () => {
  await createSale("Flat white", "3.50");
  await page.click("#pay");
  await waitForState("sale-status", "final");
  assert.match(await page.textContent("#sale-status"), /^Final in \d+ msVerified/);
  assert.ok(await page.isDisabled("#pay"));

  await page.fill("#amount", "1,25");
  assert.equal(await page.getAttribute("#sale-status", "data-state"), "idle");
  await page.click("#new-sale");
  await page.waitForSelector("#qr");
  await page.fill("#amount", "10");
  assert.ok(await page.isHidden("#qr"));
  await page.click("#pay");
  await waitForState("sale-status", "final");
  assert.equal(await page.textContent("#sale-summary"), "Flat white · 10.00");
  await waitForText("#balance", /^16.25$/);
});

test("two tabs that pay one sale charge it once, and each sale has a new customer", async () => {
  const payers = new Map();
  const recordPayer = (request) => {
    const body = isSubmission(new URL(request.url())) && request.postDataJSON();
    if (body?.payee === shopAddress) payers.set(body.reference, new Set(payers.get(body.reference)).add(body.payer));
  };
  await createSale("Shared", "1");
  const shopAddress = parseRequest(await page.textContent("#uri")).payee;
  page.context().on("request", recordPayer);
  const otherTab = await openPage(page.context());
  await Promise.all([page, otherTab].map((tab) => tab.dispatchEvent("#pay", "click")));
  for (const tab of [page, otherTab]) await waitForRow("Shared", "final", tab);
  await createSale("Second tab", "1", otherTab);
  await otherTab.click("#pay");
  await waitForRow("Second tab", "final");
  await waitForText("#balance", /^18.25$/);
  page.context().off("request", recordPayer);
  await otherTab.close();
  const addresses = [...payers.values()].flatMap((salePayers) => [...salePayers]);
  assert.equal(addresses.length, 2);
  assert.equal(new Set([...addresses, shopAddress]).size, 3);
});

test("insufficient funds end in a verified refusal", async () => {
  await createSale("Bicycle", "1500");
  await page.click("#pay");
  await waitForState("sale-status", "refused");
  assert.match(await page.textContent("#sale-status"), /^Not paidThe customer has insufficient funds. Verified/);
});

test("a sale whose answer was lost survives New sale and a reload, and resolves by itself", async () => {
  await createSale("Lost answer", "2");
  await page.route(isSubmission, (route) => route.fetch().then(() => route.abort()));
  await pastePayment(formatPayment(await signShownRequest()));
  await waitForState("sale-status", "unknown");
  await assertTextSuitsCashier();
  await createSale("Next customer", "1");
  await waitForRow("Lost answer", "unknown");
  await page.reload();
  await waitForText("#unresolved-count", "1 not confirmed");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await waitForRow("Lost answer", "final");
  await waitForText("#balance", /^20.25$/);
});

test("in an outage the page advises the cashier, and a cancelled sale is never charged", async () => {
  await createSale("Outage", "2");
  const signed = await signShownRequest();
  await page.route(isValidatorRequest, (route) => route.fulfill({ status: 502 }));
  await page.click("#pay");
  await waitForText("#sale-error", "The network does not answer");
  await page.waitForSelector("#outage-warning");
  await pastePayment(formatPayment(signed));
  await waitForState("sale-status", "unknown");
  await assertTextSuitsCashier();
  await page.click("#cancel");
  await waitForText("#sale-status", /cancel(ling| it)/i);
  await page.reload();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await waitForText("#sale-status", "Not paidThe sale is cancelled");
  await assert.rejects(client.submitPayment(signed, signed), { name: "RefusedError" });
});

test("a contested payment is shown as such before its outcome", async () => {
  await createSale("Contested", "2");
  const isLookup = (url) => /\/v1\/payments\/\w+$/.test(url.pathname);
  const heldSubmissions = [];
  await page.route(isSubmission, (route) => void heldSubmissions.push(route));
  await page.route(isLookup, (route) => route.fulfill({ status: 202, json: { payment_id: route.request().url().split("/").at(-1), status: "pending", contested: true } }));
  await pastePayment(formatPayment(await signShownRequest()));
  await waitForText("#sale-status", "cancel this payment, or the customer's wallet offered the same coin elsewhere");
  await Promise.allSettled(heldSubmissions.map((route) => route.continue()));
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await waitForState("sale-status", "final");
});

test("an expired request has no code and takes no payment", async () => {
  // Without the server's time, the page follows the browser's clock, which the test advances.
  const other = await openPage(undefined, async (opened) => {
    await opened.route("**/genesis.json", (route) => (route.request().method() === "HEAD" ? route.abort() : route.continue()));
    await opened.clock.install();
  });
  await other.waitForSelector("#qr");
  await other.clock.fastForward(301_000);
  await waitForText("#sale-status", "Request expired", other);
  assert.ok((await other.isHidden("#qr")) && (await other.isDisabled("#pay")) && (await other.isDisabled("#submit-signed")));
  await other.context().close();
});

test("a device whose clock is an hour behind names the clock and still sells, at 320 px", async () => {
  const other = await openPage(await browser.newContext({ viewport: { width: 320, height: 568 } }), (opened) => opened.clock.install({ time: Date.now() - 3_600_000 }));
  await waitForText("#clock-warning:visible", "clock", other);
  await createSale("A very long name of an item ".repeat(2), "999,99", other);
  assert.ok((await other.locator("#amount").boundingBox()).width >= 120);
  await other.click("#pay");
  await waitForState("sale-status", "final", other);
  const { x, y, width, height } = await other.locator("#sale-status .headline").boundingBox();
  assert.ok(x >= 0 && x + width <= 320 && y >= 0 && y + height <= 568 && height < 40, `the headline is at ${[x, y, width, height]}`);
  assert.equal(await other.evaluate(() => document.documentElement.scrollWidth), 320);
  await other.context().close();
});

test("the sales and the shop survive a restart of the devnet", async () => {
  await createSale("Restart", "3");
  const [signed, pageUrl] = [await signShownRequest(), manifest.page_url];
  await stopDevnet();
  await pastePayment(formatPayment(signed));
  await startDevnet();
  assert.equal(manifest.page_url, pageUrl);
  await page.reload();
  await waitForRow("Restart", "final");
  await waitForText("#balance", /^25.25$/);
});

test("a sale that wallets pay with the command line resolves, and shows a second payment", async () => {
  const other = await openPage();
  const uri = await other.textContent("#uri");
  await other.route("**/validators/0/v1/sales/**", (route) => route.fulfill({ json: { payments: [] } }));
  runVoltra("payment", "send", "--key", "customer.key", uri);
  await waitForText("#sale-status", /^FinalVerified/, other);
  assert.ok((await other.isHidden("#qr")) && (await other.isDisabled("#pay")));
  runVoltra("key", "create", "second.key", "--test-wallet", "6");
  runVoltra("payment", "send", "--key", "second.key", uri);
  await waitForText("#sale-status", "Paid 2 times", other);
  await waitForText("#balance", /^7.00$/, other);
  assert.ok(await other.isHidden("#unmatched-warning"));
  assert.equal(new Set((await client.waitForPayments(parseRequest(uri))).map(({ payment }) => payment.payer)).size, 2);
  await other.context().close();
});

test("a sale that a wallet pays while the page is closed or shows another resolves, and other money is unmatched", async () => {
  const first = await openPage();
  const context = first.context();
  await createSale("Earlier", "1", first);
  const uri = await first.textContent("#uri");
  await createSale("Later", "1", first);
  await first.close();
  runVoltra("payment", "send", "--key", "customer.key", uri);
  const other = await openPage(context);
  await waitForRow("Earlier", "final", other);
  await waitForRow("Later", "idle", other);
  assert.ok(await other.isHidden("#unmatched-warning"));
  runVoltra("payment", "send", "--key", "customer.key", "--payee", parseRequest(uri).payee, "--amount", "0.50");
  await waitForText("#unmatched-warning:visible", /^0.50 of it/, other);
  await waitForRow("Later", "idle", other);
  await context.close();
});

/** Runs action on the page of a new browser profile, whose shop has no sales. */
async function runWithNewShop(action) {
  const shop = await openPage();
  await action(shop).finally(() => shop.context().close());
}

function payFromNewWallet(uri, ...flags) {
  const index = nextWalletIndex++;
  runVoltra("key", "create", `wallet-${index}.key`, "--test-wallet", `${index}`);
  runVoltra("payment", "send", "--key", `wallet-${index}.key`, uri, ...flags);
}

test("a sale without an outcome hides neither another sale's payment nor unmatched money", () => runWithNewShop(async (shop) => {
  await createSale("Small", "1", shop);
  const uri = await shop.textContent("#uri");
  await createSale("Large", "20", shop);
  const payerWithoutAccount = await Key.importSeed(crypto.getRandomValues(new Uint8Array(32)));
  await pastePayment(formatPayment(await payerWithoutAccount.signPayment(network.id, { ...parseRequest(await shop.textContent("#uri")), sequence: 0n })), shop);
  await waitForText("#unresolved-count", "1 not confirmed", shop);
  payFromNewWallet(uri);
  await waitForRow("Small", "final", shop);
  payFromNewWallet(uri);
  await waitForText(getRowSelector("Small"), "Paid 2 times", shop);
  payFromNewWallet(uri.replace(/amount=1.00&reference=\w+/, `amount=0.50&reference=${createReference()}`));
  await waitForText("#unmatched-warning:visible", /^0.50 of it/, shop);
}));

test("KB2422: payments after the checkpoint of the balance hide neither an earlier payment nor unmatched money", () => runWithNewShop(async (shop) => {
  const lateRequest = parseRequest(await shop.textContent("#uri"));
  const payer = await Key.deriveTestWallet(nextWalletIndex++);
  let sequence = 0n;
  const payRequest = async (request) => client.submitPayment(await payer.signPayment(network.id, { ...request, sequence: sequence++ }), request);
  const isResolved = async () => (await shop.getAttribute("#sales li:last-child", "data-state")) === "final" && (await shop.locator("#unmatched-warning:visible", { hasText: /^0.50 of it/ }).count()) > 0;
  // The sales never pause, so each certified balance lacks the newest ones.
  for (let index = 0; index < 2 || !(await isResolved()); index++) {
    assert.ok(index < 60, "the page has not resolved the late payment and the unmatched money within 60 sales");
    await createSale("Busy", "5", shop);
    await (index % 2 ? shop.click("#pay") : payRequest(parseRequest(await shop.textContent("#uri"))));
    await waitForState("sale-status", "final", shop);
    if (index === 0) for (const request of [lateRequest, { ...lateRequest, amount: 50n, reference: createReference() }]) await payRequest(request);
    await sleep(500);
  }
  assert.match(await shop.textContent("#sales li:last-child"), /Flat white/);
}));

test("a payment with a tip is shown with its sale, also while the page shows another", () => runWithNewShop(async (shop) => {
  const uri = await shop.textContent("#uri");
  payFromNewWallet(uri.replace("amount=3.50", "amount=4.00"));
  await waitForText("#sale-status", /^Paid 4.00 for 3.50.*Do not charge/, shop);
  await createSale("Next", "20", shop);
  payFromNewWallet(uri.replace("amount=3.50", "amount=0.25"));
  await waitForText("#sale-alerts", "Paid 4.25 for 3.50", shop);
  await waitForText("#balance-proof", "verified in checkpoint", shop);
  assert.ok(await shop.isHidden("#unmatched-warning"));
  await shop.click("#sale-alerts button");
  await waitForRow("Flat white", "final", shop);
}));

test("a customer who pays with a wallet and shows a second signature is charged once", () => runWithNewShop(async (shop) => {
  await shop.route("**/v1/sales/**", (route) => route.abort());
  await waitForText("#balance", "0.00", shop);
  await createSale("Twice", "2", shop);
  const [request, payer] = [parseRequest(await shop.textContent("#uri")), await Key.deriveTestWallet(nextWalletIndex++)];
  const first = await payer.signPayment(network.id, request);
  const { paymentId, epoch } = await client.submitPayment(first, request);
  await pastePayment(formatPayment(await payer.signPayment(network.id, { ...request, sequence: 1n })), shop);
  await waitForText("#sale-status", /^Paid earlier/, shop);
  await verifyReceipt(network, first, await client.fetchReceipt(paymentId, { timeoutMillis: 30_000 }), request);
  assert.equal((await client.getCertifiedAccount(request.payee, { minCheckpoint: epoch + 1, timeoutMillis: 30_000 })).balance, 200n);
}));

test("a printed request sells once for each payment", async () => {
  const [payer, shop] = await Promise.all([nextWalletIndex++, nextWalletIndex++].map(Key.deriveTestWallet));
  const request = { payee: shop.address, amount: 350n, reference: createReference(), expiresAt: Math.floor(Date.now() / 1000) + 86_400 };
  const [first, second] = await Promise.all([0n, 1n].map((sequence) => payer.signPayment(network.id, { ...request, sequence })));
  await client.submitPayment(first, request, { start: await client.beginSale() });
  const start = await client.beginSale();
  await assert.rejects(client.submitPayment(first, request, { start }), ({ name, result }) => name === "RepeatError" && Date.now() - result.paidAtMillis < 30_000);
  const received = await client.waitForPayments(request, { start, onUnmatched: () => void client.submitPayment(second, request) });
  assert.deepEqual(received.map(({ payment }) => payment.sequence), [1n]);

  const fare = await payer.signPayment(network.id, { ...request, reference: "0".repeat(32), sequence: 2n });
  await client.submitPayment(fare, fare, { start: await client.beginSale() });
  await assert.rejects(client.submitPayment(fare, fare, { start: await client.beginSale() }), { name: "RepeatError" });
});

test("the search does not wait for the retries of other sales before each sale", () => runWithNewShop(async (shop) => {
  const uri = await shop.textContent("#uri");
  for (let index = 0; index < 3; index++) await createSale(`Later ${index}`, "1", shop);
  // The retries have an unending turn after the first one of the search.
  await shop.evaluate(() => {
    const requestLock = navigator.locks.request.bind(navigator.locks);
    navigator.locks.request = (name, ...rest) => {
      const result = requestLock(name, ...rest);
      if (name === "retry") void requestLock(name, () => new Promise(() => {}));
      return result;
    };
  });
  payFromNewWallet(uri);
  await waitForRow("Flat white", "final", shop);
}));

test("the search finds a payment over a slow link", () => runWithNewShop(async (shop) => {
  const uri = await shop.textContent("#uri");
  await createSale("Next", "20", shop);
  await shop.route(isValidatorRequest, (route) => sleep(450).then(() => route.continue()).catch(() => {})); // The page can have aborted it.
  payFromNewWallet(uri);
  await waitForRow("Flat white", "final", shop);
}));

test("a sale that the page cannot check is unknown, and the page recovers with its connection", () => runWithNewShop(async (shop) => {
  await shop.context().setOffline(true);
  await createSale("Offline", "1", shop);
  const uri = await shop.textContent("#uri");
  await waitForText("#sale-status[data-state=unknown]", "take no second payment", shop);
  payFromNewWallet(uri);
  await shop.click("#cancel");
  await shop.waitForSelector("#qr", { state: "hidden" });
  assert.match(await shop.textContent("#sale-status"), /may have paid/);
  await createSale("Next", "2", shop);
  await shop.click("#pay");
  await waitForText("#sale-error", "The network does not answer", shop);
  assert.doesNotMatch(await shop.textContent("body"), /another form of payment|received no payment|does not see/i);

  const qrResponse = shop.waitForResponse(/qr\.png/);
  await shop.context().setOffline(false);
  await waitForText(getRowSelector("Offline"), "Paid but cancelled", shop);
  await waitForState("sale-status", "idle", shop);
  await shop.waitForSelector("#sale-error", { state: "hidden" });
  assert.ok((await qrResponse).ok());
}));

test("a withdrawn request is said to stay payable, and a refund stays visible until it is settled", () => runWithNewShop(async (shop) => {
  await createSale("Cancelled", "1", shop);
  const uri = await shop.textContent("#uri");
  await shop.click("#cancel");
  await waitForText("#sale-status", /^Withdrawn.*can still pay/, shop);
  for (let index = 0; index < 21; index++) await createSale(`Other ${index}`, "5", shop);
  payFromNewWallet(uri);
  await waitForText("#sale-alerts", /Cancelled · 1.00.*refund/, shop);
  await shop.reload();
  await waitForRow("Cancelled ·", "refund", shop);
  await shop.click("#sale-alerts button");
  await waitForRow("Cancelled ·", "final", shop);
  assert.equal(await shop.textContent("#sale-alerts"), "");
  payFromNewWallet(uri);
  await waitForText("#sale-alerts", "Paid 2 times", shop);
}));

test("neither a reload, another tab nor typing covers a paid sale, and Enter follows only a paid one", () => runWithNewShop(async (shop) => {
  await createSale("Scone", "2", shop);
  const uri = await shop.textContent("#uri");
  await shop.press("#amount", "Enter");
  payFromNewWallet(uri);
  await waitForState("sale-status", "final", shop);
  await shop.reload();
  for (const tab of [shop, await openPage(shop.context())]) await waitForState("sale-status", "final", tab);
  assert.deepEqual(await shop.locator("#sales .summary").allTextContents(), ["Scone · 2.00", "Flat white · 3.50"]);
  await shop.press("#amount", "Enter");
  await waitForText("#sale-status", "Waiting for the customer", shop);
  await shop.press("#amount", "Enter");
  assert.equal(await shop.locator("#sales li").count(), 3);

  await createSale("Bagel", "3", shop);
  const nextUri = await shop.textContent("#uri");
  await shop.press("#amount", "5");
  payFromNewWallet(nextUri);
  await waitForText("#sale-alerts", /^Earlier sale, Bagel · 3.00: Final/, shop);
}));

async function refundAmount(amount, target) {
  await target.fill("#refund-amount", amount);
  await target.click("#refund");
}

test("a sale takes a tip, and its refunds stay within the payment across tabs and a reload", () => runWithNewShop(async (shop) => {
  await shop.check("#allows-tip");
  await createSale("Latte", "3.50", shop);
  await shop.click("#pay");
  await waitForText("#sale-status", /^Final.*a tip of 0.50/, shop);
  await createSale("Mocha", "3.50", shop);
  payFromNewWallet(await shop.textContent("#uri"), "--amount", "5");
  await waitForText("#sale-status", /^Final.*a tip of 1.50/, shop);
  const customer = await Key.deriveTestWallet(nextWalletIndex - 1);
  await refundAmount("5.01", shop);
  await waitForText("#sale-error", "At most 5.00", shop);
  await shop.route(isSubmission, (route) => route.fetch().then(() => route.abort()).catch(() => {}));
  await refundAmount("1", shop);
  await waitForText("#sale-status", "Refunding 1.00", shop);
  await shop.reload();
  await shop.unrouteAll({ behavior: "ignoreErrors" });
  await waitForText("#sale-status", "Refunded 1.00 of 5.00", shop);
  const tabs = [shop, await openPage(shop.context())];
  for (const tab of tabs) await tab.fill("#refund-amount", "3");
  await Promise.all(tabs.map((tab) => tab.evaluate(() => document.querySelector("#refund-form").requestSubmit())));
  await waitForText("#sale-status", "Refunded 4.00 of 5.00", shop);
  await waitForText("#balance", /^5.00$/, shop);
  assert.equal((await client.getAccount(customer.address, 30_000)).balance, 99_900n);
  assert.ok(await shop.isHidden("#unmatched-warning"));
}));

test("refunding the second payment of a sale removes its notice", () => runWithNewShop(async (shop) => {
  const uri = await shop.textContent("#uri");
  for (let count = 0; count < 2; count++) payFromNewWallet(uri);
  await waitForText("#sale-alerts", "Paid 2 times", shop);
  await shop.selectOption("#refunded-payment", { index: 1 });
  await refundAmount("3.50", shop);
  await waitForText("#sale-status[data-state=closed]", "Refunded 3.50 of 7.00", shop);
  assert.equal(await shop.textContent("#sale-alerts"), "");
}));

const getBalance = async (walletIndex) => (await client.getAccount((await Key.deriveTestWallet(walletIndex)).address, 30_000)).balance;
const getWalletName = async (walletIndex) => `Wallet …${(await Key.deriveTestWallet(walletIndex)).address.slice(-6)}`;
const isVoid = (url) => url.pathname.endsWith("/v1/voids");

async function reloadPage(target) {
  await target.reload();
  await target.waitForSelector("#new-sale:enabled");
}

/** Opens a page that follows the browser's clock, which the test can advance. */
function openPageWithClock() {
  return openPage(undefined, async (opened) => {
    await opened.route("**/genesis.json", (route) => (route.request().method() === "HEAD" ? route.abort() : route.fulfill({ path: manifest.genesis_path })));
    await opened.clock.install();
  });
}

test("partial refunds go to the chosen payer, whose debt stays visible until it is paid", async () => {
  for (const chosenIndex of [1, 0]) {
    await runWithNewShop(async (shop) => {
      await createSale("Cake", "20", shop);
      const [uri, wallets] = [await shop.textContent("#uri"), [nextWalletIndex, nextWalletIndex + 1]];
      for (const expectedText of ["Final", "Paid 2 times"]) {
        payFromNewWallet(uri);
        await waitForText("#sale-status", expectedText, shop);
      }
      await shop.selectOption("#refunded-payment", { index: chosenIndex });
      await refundAmount("10", shop);
      await waitForText("#sale-status", "Refunded 10.00 of 40.00", shop);
      await refundAmount("5", shop);
      await waitForText("#sale-status", "Refunded 15.00 of 40.00", shop);
      await reloadPage(shop);
      await waitForText("#sale-alerts", `${await getWalletName(wallets[chosenIndex])} is owed 5.00`, shop);
      await refundAmount("5", shop);
      await waitForText("#sale-status[data-state=closed]", "Refunded 20.00 of 40.00", shop);
      assert.equal(await shop.textContent("#sale-alerts"), "");
      await refundAmount("5", shop);
      await waitForText("#sale-error", "Choose the payment", shop);
      assert.deepEqual(await Promise.all([wallets[chosenIndex], wallets[1 - chosenIndex]].map(getBalance)), [100_000n, 98_000n]);
    });
  }
});

test("an earlier refund hides no later payment of the sale", () => runWithNewShop(async (shop) => {
  const uri = await shop.textContent("#uri");
  payFromNewWallet(uri);
  await refundAmount("3.50", shop);
  await waitForText("#sale-status", "Refunded 3.50 of 3.50", shop);
  await createSale("Next", "20", shop);
  await reloadPage(shop);
  payFromNewWallet(uri);
  const expectedText = `${await getWalletName(nextWalletIndex - 1)} is owed 3.50`;
  await waitForText("#sale-alerts", expectedText, shop);
  await reloadPage(shop);
  await waitForText("#sale-alerts", expectedText, shop);
  assert.doesNotMatch(await shop.textContent("#sale-alerts"), /has received/);
}));

test("a pending refund is not paid, and one that expires is refused at once and stays owed", async () => {
  const shop = await openPageWithClock();
  payFromNewWallet(await shop.textContent("#uri"));
  const walletIndex = nextWalletIndex - 1;
  await waitForText("#balance", /^3.50$/, shop);
  const isSending = (url) => isSubmission(url) || isVoid(url);
  await shop.route(isSending, (route) => route.abort());
  await refundAmount("2", shop);
  await waitForText("#unresolved-count", "1 not confirmed", shop);
  await createSale("Next", "20", shop);
  await reloadPage(shop);
  await waitForText("#sale-alerts", "Refunding 2.00", shop);
  await shop.clock.fastForward(301_000);
  await waitForText("#sale-status", "Request expired", shop);
  // The search for unverified money precedes a warning.
  for (let count = 0; count < 6; count++) await shop.waitForRequest((request) => request.method() === "HEAD");
  assert.ok(await shop.isHidden("#unmatched-warning"));

  await shop.route(isVoid, (route) => route.continue());
  const expectedText = new RegExp(`Refund of 2.00 refused.*${await getWalletName(walletIndex)} is owed 2.00`);
  await waitForText("#sale-alerts", expectedText, shop);
  assert.equal(await getBalance(walletIndex), 99_650n);
  await shop.unrouteAll({ behavior: "ignoreErrors" });
  await reloadPage(shop);
  await waitForText("#sale-alerts", expectedText, shop);
  await shop.click(`${getRowSelector("Flat white")}[data-state=refund]`);
  await refundAmount("2", shop);
  await waitForText("#sale-status[data-state=closed]", "Refunded 2.00 of 3.50", shop);
  assert.equal(await shop.textContent("#sale-alerts"), "");
  assert.equal(await getBalance(walletIndex), 99_850n);
  await shop.context().close();
});

test("a pasted payment that expires unsent is refused without a wait for its last epoch", async () => {
  const shop = await openPageWithClock();
  const payer = await Key.deriveTestWallet(nextWalletIndex++);
  await shop.route(isSubmission, (route) => route.abort());
  await pastePayment(formatPayment(await payer.signPayment(network.id, { ...parseRequest(await shop.textContent("#uri")), sequence: 0n })), shop);
  await waitForText("#unresolved-count", "1 not confirmed", shop);
  await shop.clock.fastForward(301_000);
  await waitForText("#sale-status", "Not paidThe payment has expired", shop);
  await shop.context().close();
});

test("a double click on Refund pays once without an error, a reload keeps its sale, and Enter follows any button", () => runWithNewShop(async (shop) => {
  const waitForNextSale = async (expectedCount) => {
    await shop.keyboard.press("Enter");
    await waitForText("#sale-status", "Waiting for the customer", shop);
    assert.equal(await shop.locator("#sales li").count(), expectedCount);
  };
  await shop.click("#pay");
  await waitForState("sale-status", "final", shop);
  await shop.waitForSelector("#new-sale:enabled");
  await waitForNextSale(2);
  await shop.click("#sales li[data-state=final]");
  await refundAmount("1", shop);
  await waitForText("#sale-status", "Refunded 1.00", shop);
  await shop.click("#refund");
  await shop.waitForSelector("#refund:enabled");
  assert.equal(await shop.textContent("#sale-error"), "");
  await waitForNextSale(3);
  await shop.click("#sales li[data-state=closed]");
  await reloadPage(shop);
  await waitForText("#sale-status", "Refunded 1.00 of 3.50", shop);
  await waitForNextSale(4);
}));

test("the test tip is visible before Pay and in the row, and a second Enter on its checkbox adds no sale", () => runWithNewShop(async (shop) => {
  await shop.check("#allows-tip");
  assert.ok(await shop.isVisible("#tip"));
  await shop.press("#allows-tip", "Enter");
  await shop.waitForSelector("#qr");
  await shop.waitForSelector("#new-sale:enabled");
  await shop.press("#allows-tip", "Enter");
  await shop.fill("#tip", "1,000.00");
  await shop.click("#pay");
  await waitForText("#sale-error", /^Tip: .*no thousands separator/, shop);
  await shop.fill("#tip", "1");
  await shop.click("#pay");
  await waitForState("sale-status", "final", shop);
  assert.deepEqual(await shop.locator("#sales .summary").allTextContents(), ["Flat white · 3.50 + 1.00 tip", "Flat white · 3.50"]);
}));

test("the notice of a late payment outlasts typing and a reload, and leaves the code on a small screen", async () => {
  const shop = await openPage(await browser.newContext({ viewport: { width: 360, height: 640 } }));
  const assertOnScreen = async (selector, target) => {
    const { y, height } = await target.locator(selector).boundingBox();
    assert.ok(y > -1 && y + height < 641, `${selector} is at ${[y, height]}`);
  };
  const uri = await shop.textContent("#uri");
  await createSale("Next", "20", shop);
  payFromNewWallet(uri);
  const noticeSelector = '#sale-alerts p[data-state=unknown]:has-text("Flat white")';
  await shop.waitForSelector(noticeSelector);
  await createSale("Third", "21", shop);
  await reloadPage(shop);
  await shop.waitForSelector(noticeSelector);
  const otherTab = await openPage(shop.context());
  await assertOnScreen("#qr", otherTab);
  await otherTab.close();
  await shop.click(`${noticeSelector} button`);
  await shop.waitForSelector("#sale-alerts p", { state: "detached" });
  await shop.click(getRowSelector("Flat white"));
  await assertOnScreen("#sale-status", shop);
  await shop.context().close();
});

test("a payment after a refunded other amount has a notice only if no tab has shown it", () => runWithNewShop(async (shop) => {
  const refundOtherAmount = async (item) => {
    await createSale(item, "20", shop);
    const uri = await shop.textContent("#uri");
    payFromNewWallet(uri.replace("amount=20.00", "amount=2.00"));
    await refundAmount("2", shop);
    await waitForText("#sale-status", "Refunded 2.00 of 2.00", shop);
    return uri;
  };
  payFromNewWallet(await refundOtherAmount("Shown"));
  await waitForText("#sale-status", "Refunded 2.00 of 22.00", shop);
  const lateUri = await refundOtherAmount("Late");
  for (const item of ["Next", "Last"]) await createSale(item, "1", shop);
  payFromNewWallet(lateUri);
  await waitForText(getRowSelector("Late"), "Refunded 2.00 of 22.00", shop);
  assert.match(await shop.textContent("#sale-alerts"), /^Earlier sale, Late[^·]*·[^·]*Hand over the goods[^·]*$/);
}));

test("the second click of a double click settles no debt", () => runWithNewShop(async (shop) => {
  for (const item of ["Cake", "Tart"]) {
    await createSale(item, "20", shop);
    payFromNewWallet((await shop.textContent("#uri")).replace("amount=20.00", "amount=21.00"));
    await waitForText("#sale-alerts", item, shop);
  }
  await shop.click('#sale-alerts p:has-text("Tart") button');
  await waitForRow("Tart", "final", shop);
  await shop.waitForSelector("#new-sale:enabled");
  await shop.dispatchEvent('#sale-alerts p:has-text("Cake") button', "click", { detail: 2 });
  // The store commits this sale after any write of that click.
  await createSale("Next", "1", shop);
  await reloadPage(shop);
  assert.match(await shop.textContent("#sale-alerts"), /Cake.*is owed 1.00/);
}));

test("a window watches its sale while another holds the watch lock", () => runWithNewShop(async (shop) => {
  // The slice of another window never ends, and no balance starts a search.
  await shop.context().route("**/v1/accounts/**", (route) => route.abort());
  await shop.evaluate(() => void navigator.locks.request("watch", () => new Promise(() => {})));
  await createSale("Second window", "2", shop);
  payFromNewWallet(await shop.textContent("#uri"));
  await waitForState("sale-status", "final", shop);
}));

test("a stray payment leaves a withdrawn sale withdrawn, and a late payment has its notice after a reload", () => runWithNewShop(async (shop) => {
  await waitForText("#balance", "0.00", shop);
  await createSale("Late", "1", shop);
  const uri = await shop.textContent("#uri");
  await createSale("Dropped", "2", shop);
  await shop.click("#cancel");
  payFromNewWallet(uri.replace(/amount=1.00&reference=\w+/, `amount=9.00&reference=${createReference()}`));
  await waitForText("#unmatched-warning:visible", /^9.00 of it/, shop);
  await waitForText("#sale-status", /^Withdrawn/, shop);
  await shop.click("#dismiss-unmatched");
  for (let count = 0; count < 2; count++) await shop.waitForRequest((request) => request.method() === "HEAD");
  assert.ok(await shop.isHidden("#unmatched-warning"));
  await shop.reload();
  await shop.waitForSelector("#new-sale:enabled");
  payFromNewWallet(uri);
  await waitForText("#sale-alerts", /^Earlier sale, Late · 1.00: Final/, shop);
}));

test("the QR code fits a screen of 360 x 640", async () => {
  const other = await openPage(await browser.newContext({ viewport: { width: 360, height: 640 } }));
  for (const showCode of [() => other.waitForSelector("#qr"), () => createSale("Tea", "2", other)]) {
    await showCode();
    const { x, y, width, height } = await other.locator("#qr").boundingBox();
    assert.ok(x >= 0 && x + width <= 360 && y >= 0 && y + height <= 640, `the code is at ${[x, y, width, height]}`);
  }
  await other.context().close();
});

test("a till of the SDK refunds through the shop's service", async (context) => {
  const [payer, shopIndex] = [await Key.deriveTestWallet(nextWalletIndex++), nextWalletIndex++];
  const request = { payee: (await Key.deriveTestWallet(shopIndex)).address, amount: 350n, reference: createReference(), expiresAt: Math.floor(Date.now() / 1000) + 60, lastEpoch: await client.computeLastEpoch(60) };
  const sale = await payer.signPayment(network.id, request);
  await client.submitPayment(sale, request);
  runVoltra("key", "create", "chain.key", "--test-wallet", `${shopIndex}`);
  runVoltra("refund-service", "add-till", "web", "--daily-limit", "3", "--output", "web.token");
  const server = spawn(executable, ["refund-service", "run", "--json", "--key", "chain.key", "--listen", "127.0.0.1:0", "--devnet", devnetDirectory], { cwd: directory, stdio: ["ignore", "pipe", "ignore"] });
  context.after(() => server.kill() && once(server, "exit"));
  const service = { url: (await readManifest(server.stdout)).url, token: readFileSync(join(directory, "web.token"), "utf8").trim() };
  for (const expectedRepeat of [false, true]) {
    const { isVerified, isRepeat, payment } = await client.requestRefund(service, { sale, id: "1", amount: 200n });
    assert.deepEqual([isVerified, isRepeat, payment.payee], [true, expectedRepeat, payer.address]);
  }
  for (const [amount, code] of [[151n, "refund_exceeds_sale"], [101n, "daily_limit_exceeded"]]) await assert.rejects(client.requestRefund(service, { sale, id: "2", amount }), { code });
});

test("a sale is final while any one validator is paused, and resolves after all were paused", async () => {
  const runWhilePaused = async (validators, action) => {
    for (const { pid } of validators) process.kill(pid, "SIGSTOP");
    await action().finally(() => validators.forEach(({ pid }) => process.kill(pid, "SIGCONT")));
  };
  for (const validator of manifest.validators.slice(0, 3)) {
    await createSale("Paused", "1");
    const paymentText = formatPayment(await signShownRequest());
    await runWhilePaused([validator], () => pastePayment(paymentText).then(() => waitForState("sale-status", "final")));
  }
  await createSale("All paused", "1");
  await runWhilePaused(manifest.validators, async () => {
    await pastePayment(formatPayment(await signShownRequest()));
    await waitForState("sale-status", "unknown");
    await page.waitForSelector("#outage-warning");
    await assertTextSuitsCashier();
  });
  await waitForState("sale-status", "final");
  await waitForText("#balance", /^29.25$/);
});

test("one coin spent at two shops is final at one and refused at the other", async () => {
  await page.click("#double-spend");
  await page.waitForSelector("#double-spend:enabled");
  const states = await Promise.all(["#shop-a-status", "#shop-b-status"].map((selector) => page.getAttribute(selector, "data-state")));
  assert.deepEqual(states.sort(), ["final", "refused"]);
});

test("a wallet in the browser locks its storage, and remembers a purchase after a reload", async () => {
  const request = { payee: (await Key.deriveTestWallet(0)).address, reference: createReference(), expiresAt: 0 };
  const sendPayment = () => tab.evaluate(async ([fields, walletIndex]) => {
    const { Client, Key, Network, openBrowserStorage } = await import("/generated/src/index.js");
    const sdk = new Client({ network: new Network(await (await fetch("genesis.json")).json()), gateways: [0, 1].map((index) => `${location.origin}/validators/${index}`) });
    const wallet = await sdk.openWallet({ key: await Key.deriveTestWallet(walletIndex), storage: await openBrowserStorage("customer") });
    const isLocked = await openBrowserStorage("customer").then(() => false, () => true);
    const { paymentId, isRepeat } = await wallet.sendPayment({ ...fields, amount: 350n }, { timeoutMillis: 30_000 });
    await wallet.close();
    return { paymentId, isRepeat, isLocked };
  }, [request, walletIndex]);
  const [tab, walletIndex] = [await openPage(), nextWalletIndex++];
  const first = await sendPayment();
  await tab.reload();
  assert.deepEqual([first.isRepeat, await sendPayment()], [false, { paymentId: first.paymentId, isRepeat: true, isLocked: true }]);
  await tab.context().close();
});

test("the charts follow background payments", async () => {
  await page.check("#background-payments");
  await page.waitForRequest((request) => /"sequence":"5",.*"amount":"1"/.test(request.postData()));
  await page.locator("#throughput", { hasText: /^[1-9]\d* payments\/s/ }).waitFor();
  await page.locator("#latency", { hasText: /^\d+ ms/ }).waitFor();
  if (process.env.SCREENSHOT) {
    await page.waitForTimeout(28_000);
    await createSale("Flat white", "3.50");
    await page.click("#pay");
    await waitForState("sale-status", "final");
    await createSale("Croissant", "2,20");
    await page.waitForTimeout(2000);
    await page.screenshot({ path: process.env.SCREENSHOT, fullPage: true });
  }
  assert.match(await page.getAttribute("#latency-chart .series", "d"), /^M\d/);
});

test("a sale becomes final after a validator has crashed, and the page raised no error", async () => {
  process.kill(manifest.validators[0].pid, "SIGKILL");
  await createSale("Bus fare", "1.80");
  await page.click("#pay");
  await waitForState("sale-status", "final");
  assert.deepEqual(pageErrors, []);
});
