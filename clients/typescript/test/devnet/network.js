import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { Network } from "../../dist/index.js";
import { readManifest } from "./manifest.js";

/** Builds the commands and starts a devnet in a new directory, which stopDevnet removes. */
export async function startDevnet() {
  const directory = mkdtempSync(join(tmpdir(), "voltra-devnet-"));
  const executable = join(directory, "voltra");
  execFileSync("go", ["build", "-o", executable, "./cmd/voltra"], { cwd: fileURLToPath(new URL("../../../..", import.meta.url)) });
  const child = spawn(executable, ["devnet", "--json", "--dir", join(directory, "devnet")], { stdio: ["ignore", "pipe", "inherit"] });
  const manifest = await readManifest(child.stdout);
  return {
    directory, network: new Network(JSON.parse(readFileSync(manifest.genesis_path, "utf8"))), gateways: manifest.validators.slice(0, 3).map(({ api_url }) => api_url),
    commandOptions: { cwd: directory, env: { ...process.env, VOLTRA_DEVNET: join(directory, "devnet") } }, executable,
    async stopDevnet() {
      if (child.kill("SIGTERM")) await once(child, "exit");
      rmSync(directory, { recursive: true });
    },
  };
}
