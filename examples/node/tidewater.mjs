// A Tidewater client for Node.js 18 or later, over the JSON API, with no dependencies.
import { readFileSync } from "node:fs";
import { Agent, request } from "node:https";
import { json } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

// After these codes, or none, the same call to the next node may succeed.
const passing = new Set([undefined, "aborted", "unavailable", "deadline_exceeded", "resource_exhausted"]);
// The name that a server's certificate must hold, whatever its address. Only cores
// hold the first, so no receiver can acknowledge a command in their place.
const serverName = (method) => (method.startsWith("SubmitService/") ? "core.tidewater.internal" : "node.tidewater.internal");
const headers = { "content-type": "application/json" };
const maxCommandBytes = 1 << 20;
// While a call waits, its node is asked this often whether it lives. The first has a second to answer.
const checkEveryMs = 400;

// Puts a node last. Other calls may have failed there too, and must not move on from the next one.
const leave = (nodes, node) => nodes.push(...nodes.splice(nodes.indexOf(node), 1));

export class Tidewater {
  #agent;
  #client;
  #turn;
  #seq = 0;
  #last = Promise.resolve();

  // credentials is the path of a client's file; cores and receivers are lists of "host:port".
  constructor({ credentials, cores, receivers = cores }) {
    const pem = readFileSync(credentials);
    this.#agent = new Agent({ cert: pem, key: pem, ca: pem, keepAlive: true });
    this.cores = [...cores];
    this.receivers = [...receivers];
  }

  // Opens a session, and shuts out its earlier processes. Resolves to its id, to store and give next time, and to how
  // many of its commands are committed: submit those after them. Call it first, and again after a rejected submit.
  async open(session, id = "0") {
    await this.#last.catch(() => {});
    const { client, turn, lastSeq } = await this.#retry(this.cores, async (core, signal) => {
      const prepared = await this.#post(core, "SubmitService/Prepare", { session, client: id }, signal);
      return this.#post(core, "SubmitService/Open", prepared, signal);
    });
    [this.#client, this.#turn, this.#seq, this.#last] = [client, turn, Number(lastSeq), Promise.resolve()];
    return { id: client, lastSeq: this.#seq };
  }

  // Commits data exactly once, and resolves to its index. Calls are committed
  // one at a time, in order. If one is rejected, its outcome is unknown, and all
  // later ones are rejected too, because they could only be committed after it.
  submit(data) {
    const bytes = Buffer.from(data);
    return (this.#last = this.#last.then(async () => {
      if (bytes.length > maxCommandBytes) throw new RangeError("a command is at most 1 MiB");
      this.#client ??= (await this.#call(this.cores, "SubmitService/Register", {})).client;
      const command = { client: this.#client, turn: this.#turn, seq: ++this.#seq, data: bytes.toString("base64") };
      return BigInt((await this.#call(this.cores, "SubmitService/Submit", command)).index);
    }));
  }

  // Yields {index, epoch, proof, data} for each command from an index on, without end. To resume,
  // store the first three with the command's effects, and give index + 1n, epoch and proof.
  async *subscribe(fromIndex = 1n, epoch = "0", proof = "") {
    for (let next = BigInt(fromIndex), stalls = 0; ; ) {
      const read = async (node, signal) => [node, await this.#post(node, "SubscribeService/Read", { fromIndex: `${next}`, epoch, proof }, signal)];
      const [receiver, page] = await this.#retry(this.receivers, read);
      // The receiver is cut off or stalled, so the stream may not be idle. If all are, this waits for the first to recover.
      // Once all have stalled, the cause may be thin lines, on which to leave only starts a large command over.
      // So each stay is then twice as long as the last.
      if (page.stalled ? ++stalls <= this.receivers.length || Number.isInteger(Math.log2(stalls)) : page.stale) leave(this.receivers, receiver);
      for (const command of page.commands ?? []) {
        epoch = page.epoch;
        proof = command.proof ?? page.proof;
        const index = BigInt(command.index);
        next = index + 1n;
        stalls = 0;
        yield { index, epoch, proof, data: Buffer.from(command.data ?? "", "base64") };
      }
    }
  }

  close() {
    this.#agent.destroy();
  }

  #call(nodes, method, body) {
    const began = performance.now();
    return this.#retry(nodes, (node, signal) => this.#post(node, method, body, signal, performance.now() - began));
  }

  // Tries the nodes in turn for up to a minute, and keeps the one that works in front.
  async #retry(nodes, attempt) {
    const giveUp = Date.now() + 60_000;
    for (let failures = 0; ; failures++) {
      const [node, call] = [nodes[0], new AbortController()];
      // Once all have failed, the fault may be this end's own line, so each round has twice the patience.
      const patienceMs = 1000 * 2 ** Math.min(Math.floor(failures / nodes.length), 4);
      if (nodes.length > 1) this.#watch(node, patienceMs, call.signal).catch(() => call.abort(new Error(`${node} hangs`)));
      try {
        return await attempt(node, call.signal);
      } catch (error) {
        if (!passing.has(error.status) || Date.now() > giveUp) throw error;
        leave(nodes, node);
      } finally {
        call.abort();
      }
      await sleep(100);
    }
  }

  // Rejects once a node hangs, or the signal comes. It asks on another connection, so a slow call is not taken for that.
  async #watch(node, patienceMs, signal) {
    const options = { method: "POST", agent: this.#agent, servername: "node.tidewater.internal", headers, signal };
    for (;;) {
      await sleep(checkEveryMs, null, { signal });
      await new Promise((resolve, reject) => {
        const check = request(`https://${node}/grpc.health.v1.Health/Check`, options, (response) => resolve(response.resume()));
        const limit = setTimeout(() => check.destroy(new Error("no answer")), patienceMs);
        check.on("error", reject).on("close", () => clearTimeout(limit)).end("{}");
      });
    }
  }

  async #post(node, method, body, signal, triedMs = 0) {
    const text = JSON.stringify(body);
    // The first attempt allows for a line of 1 Mbit/s, and later ones for ever thinner lines.
    const uploadMs = Math.ceil(Math.min(text.length / 125 + 3 * triedMs, text.length / 5));
    const [url, servername] = [`https://${node}/tidewater.v1.${method}`, serverName(method)];
    const options = { method: "POST", agent: this.#agent, servername, headers, signal, timeout: 5000 + uploadMs };
    const response = await new Promise((resolve, reject) => {
      const call = request(url, options, resolve).on("error", reject);
      // Only silence counts, since a page may take long to cross a thin line.
      call.on("timeout", () => call.destroy(new Error(`${node} has gone silent`))).end(text);
    });
    const answer = await json(response);
    if (response.statusCode !== 200) throw Object.assign(new Error(answer.message), { status: answer.code });
    return answer;
  }
}
