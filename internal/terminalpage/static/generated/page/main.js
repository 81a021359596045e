import { runWithTimeout, waitMillis } from "../src/http.js";
import { RefusedError, formatAmount } from "../src/index.js";
import { runActivity } from "./activity.js";
import { Devnet, importKey } from "./devnet.js";
import { describeError, getElement, setText, showStatus } from "./dom.js";
import { Faucet } from "./faucet.js";
import { computeRefundedBounds } from "./refunds.js";
import { describeOutcome, describeProgress } from "./status.js";
import { Store } from "./store.js";
import { Till } from "./till.js";
import { Watcher, computeUnmatchedAmount, computeUnverifiedAmount } from "./watcher.js";
const BALANCE_INTERVAL_MILLIS = 1000;
const BALANCE_TIMEOUT_MILLIS = 3000;
const DOUBLE_SPEND_AMOUNT = 500n;
async function watchNetwork(devnet, store, watcher, shopAddress) {
    const dismissalKey = `dismissed-amount-${shopAddress}`;
    getElement("dismiss-unmatched").addEventListener("click", () => {
        localStorage.setItem(dismissalKey, getElement("unmatched-amount").textContent);
        getElement("unmatched-warning").hidden = true;
    });
    for (;; await waitMillis(BALANCE_INTERVAL_MILLIS)) {
        await runWithTimeout(BALANCE_TIMEOUT_MILLIS, undefined, (signal) => devnet.synchronizeClock(signal)).catch(() => { });
        void devnet.refreshCheckpoint(BALANCE_TIMEOUT_MILLIS);
        const [timeMillis, startMillis] = [devnet.getTimeMillis(), performance.now()];
        const account = await devnet.client.getCertifiedAccount(shopAddress, { timeoutMillis: BALANCE_TIMEOUT_MILLIS }).catch(() => undefined);
        setText(getElement("balance"), account ? formatAmount(account.balance) : "unavailable");
        setText(getElement("balance-proof"), account?.checkpoint ? `verified in checkpoint ${account.checkpoint.number}` : account ? "not verified" : "");
        getElement("outage-warning").hidden = account !== undefined;
        getElement("clock-warning").hidden = devnet.clockLagMillis === 0;
        const sales = await store.listSales().catch(() => undefined);
        if (!account || !sales) {
            watcher.balanceCheck.hasFailed = true;
            continue;
        }
        const checkpoint = account.checkpoint?.number ?? 0;
        const refunded = computeRefundedBounds(sales, checkpoint, timeMillis);
        if (!refunded) {
            watcher.balanceCheck.hasFailed = false;
            continue;
        }
        const unverifiedAmount = computeUnverifiedAmount(account.balance + refunded.maxAmount, checkpoint, sales);
        const unmatchedAmount = computeUnmatchedAmount(computeUnverifiedAmount(account.balance + refunded.minAmount, checkpoint, sales), sales);
        const [previous, durationMillis] = [watcher.balanceCheck, performance.now() - startMillis];
        watcher.balanceCheck = account.pendingCheckpoint > 0
            ? { timeMillis: previous.timeMillis, durationMillis, unverifiedAmount: unverifiedAmount > previous.unverifiedAmount ? unverifiedAmount : previous.unverifiedAmount, hasFailed: false }
            : { timeMillis, durationMillis, unverifiedAmount, hasFailed: false };
        const isSearched = unverifiedAmount > 0n && watcher.searchSales(account.balance + refunded.maxAmount, checkpoint, unverifiedAmount);
        getElement("unmatched-warning").hidden = unmatchedAmount <= 0n || !isSearched || formatAmount(unmatchedAmount) === localStorage.getItem(dismissalKey);
        if (unmatchedAmount > 0n)
            setText(getElement("unmatched-amount"), formatAmount(unmatchedAmount));
    }
}
async function showSubmission(box, client, signed) {
    showStatus(box, describeProgress({}));
    const startMillis = performance.now();
    try {
        await client.submitPayment(signed, signed, { onNotice: (notice) => showStatus(box, describeProgress({ notice })) });
        showStatus(box, describeOutcome({ outcome: "final", latencyMillis: performance.now() - startMillis }));
    }
    catch (error) {
        if (error instanceof RefusedError)
            showStatus(box, describeOutcome({ outcome: "refused", cause: error.reason }));
        else
            showStatus(box, { state: "unknown", headline: "Not confirmed", detail: "The network gave no verified answer in time." });
    }
}
function setUpDoubleSpend(devnet, faucet) {
    const button = getElement("double-spend");
    const boxes = [getElement("shop-a-status"), getElement("shop-b-status")];
    const clients = [devnet.createClient(), devnet.createClient([...devnet.gateways].reverse())];
    button.addEventListener("click", async () => {
        button.disabled = true;
        for (const box of boxes)
            showStatus(box, { state: "idle", headline: "No payment", detail: "" });
        try {
            const customer = await faucet.createCustomer(DOUBLE_SPEND_AMOUNT);
            const signRival = async () => devnet.signRequest(customer, 0n, devnet.createRequest((await importKey()).address, DOUBLE_SPEND_AMOUNT));
            const rivals = await Promise.all(boxes.map(signRival));
            await Promise.all(boxes.map((box, index) => showSubmission(box, clients[index], rivals[index])));
        }
        catch (error) {
            showStatus(boxes[0], { state: "error", headline: "Error", detail: describeError(error) });
        }
        button.disabled = false;
    });
    button.disabled = false;
}
try {
    const devnet = await Devnet.loadDevnet();
    const store = await Store.openStore(devnet.network.id);
    const shop = await importKey(await store.getSeed("shop"));
    const faucet = new Faucet(devnet, await importKey(await store.getSeed("faucet")));
    setText(getElement("network"), `Network ${devnet.network.id.slice(0, 8)} · ${devnet.network.validatorCount} validators`);
    const watcher = new Watcher(devnet.createClient(), devnet.network.id, store);
    await devnet.refreshCheckpoint(BALANCE_INTERVAL_MILLIS);
    await new Till(devnet, store, watcher, faucet, shop).startTill();
    setUpDoubleSpend(devnet, faucet);
    void watchNetwork(devnet, store, watcher, shop.address);
    void runActivity(devnet, faucet);
}
catch (error) {
    showStatus(getElement("sale-status"), { state: "error", headline: "The terminal cannot start", detail: describeError(error) });
}
