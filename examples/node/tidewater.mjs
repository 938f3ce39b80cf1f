// A Tidewater client for Node.js 18 or later, with no dependencies. It needs only its depot's receiver.
import { readFileSync } from "node:fs";
import { Agent, request } from "node:https";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { createSecureContext } from "node:tls";

/** @typedef {{fromIndex?: string, epoch?: string, proof?: string}} Position */
/** @typedef {Map<string, string>} Values */

export class Tidewater {
  /** Client ids that no call is using, with their next numbers. @type {{client: string, seq: number}[]} */
  #idle = [];

  /** @param {string} credentials a client's file @param {string} receiver host:port */
  constructor(credentials, receiver) {
    const pem = readFileSync(credentials);
    const secureContext = createSecureContext({ cert: pem, key: pem, ca: pem }); // or else each connection makes its own
    this.agent = new Agent({ secureContext, servername: "node.tidewater.internal", keepAlive: true });
    this.receiver = receiver;
  }

  /** A current read. Keys without a command are left out.
   * @param {string[]} keys @returns {Promise<{values: Values, position: Position}>} */
  async get(keys) {
    /** @type {{commands?: {key: string, data: string}[], position: Position}} */
    const { commands = [], position } = await this.call("LatestService/Get", { keys });
    return { values: new Map(commands.map(({ key, data }) => [key, Buffer.from(data, "base64").toString()])), position };
  }

  /** Reads some keys, and commits what decide makes of them, unless one has changed meanwhile. Then it begins again.
   * Resolves to the first index, or to null if decide wants no change. An empty value deletes its key.
   * @param {string[]} keys @param {(values: Values) => Values} decide @returns {Promise<bigint | null>} */
  async change(keys, decide) {
    for (;;) {
      const { values, position } = await this.get(keys);
      const commands = [...decide(values)].map(([key, value]) => ({ key, data: Buffer.from(value).toString("base64") }));
      if (commands.length === 0) return null;
      // Under an id and a number, a call that is repeated gets its first verdict.
      const id = this.#idle.pop() ?? { client: (await this.call("SubmitService/Register", {})).client, seq: 1 };
      const answer = await this.call("SubmitService/SubmitGroup", { ...id, commands, unchangedSince: position, check: keys });
      this.#idle.push({ client: id.client, seq: id.seq + commands.length });
      if (!answer.rejected) return BigInt(answer.index);
      await sleep(20 * Math.random()); // A key has changed, or the position is too old. A new read mends both.
    }
  }

  /** Makes any call of the JSON API, and repeats it through an outage.
   * @param {string} method @param {object} body @returns {Promise<any>} */
  async call(method, body) {
    for (; ; await sleep(100)) {
      const [status, answer] = await this.#post(method, JSON.stringify(body));
      if (status === 200) return JSON.parse(answer);
      // This refuses only one attempt, so an earlier one may yet be committed. An Open must begin again with Prepare.
      const refused = status === 409 && method.startsWith("SubmitService/") && method !== "SubmitService/Open" && JSON.parse(answer).code === "aborted";
      if (status !== 503 && !refused) throw new Error(`${method}: ${answer}`);
    }
  }

  /** @param {string} method @param {string} body @returns {Promise<[number | undefined, string]>} */
  #post(method, body) {
    const options = { method: "POST", agent: this.agent, headers: { "content-type": "application/json" } };
    return new Promise((resolve, reject) => {
      /** @param {NodeJS.ErrnoException} error */
      const fail = (error) => (["ECONNREFUSED", "ECONNRESET", "EPIPE"].includes(error.code ?? "") ? resolve([503, ""]) : reject(error));
      request(`https://${this.receiver}/tidewater.v1.${method}`, options, (response) => {
        text(response).then((answer) => resolve([response.statusCode, answer]), fail);
      }).on("error", fail).end(body);
    });
  }
}
