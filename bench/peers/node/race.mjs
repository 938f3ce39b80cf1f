// Callers that read a key and write it if it is unchanged, as those of ../races.go do. It prints every call, for the check there.
import { randomFillSync } from "node:crypto";
import { readFileSync } from "node:fs";
import * as http from "node:http";
import * as https from "node:https";

/**
 * @typedef {{client: "tidewater" | "etcd3" | "etcd-json", urls: string[], credentials: string}} Target
 * @typedef {{target: Target, callers: number, ms: number, firstNumber: number, prefix: string, routes: number, valueBytes: number}} Work
 * @typedef {{value: Buffer | undefined, swap: (value: Buffer) => Promise<number>}} Reading swap gives the write's position, or 0 if it lost.
 * @typedef {{get: (key: string) => Promise<Reading>, close: () => void}} Store
 * @typedef {{Key: string, Seen: number, Current: boolean, Number: number, Position: number, Began: number, Ended: number}} Call
 */

/**
 * @param {typeof http.request} request
 * @param {http.Agent} agent
 * @param {string} url
 * @returns {<Answer>(path: string, body: object) => Promise<Answer>}
 */
function poster(request, agent, url) {
  const { hostname, port } = new URL(url);
  const headers = { "content-type": "application/json" };
  return (path, body) =>
    new Promise((resolve, reject) => {
      const call = request({ agent, hostname, port, path, method: "POST", headers }, (response) => {
        let text = "";
        response.setEncoding("utf8").on("error", reject);
        response.on("data", (/** @type {string} */ chunk) => (text += chunk));
        response.on("end", () => (response.statusCode === 200 ? resolve(JSON.parse(text)) : reject(new Error(`${path}: ${text}`))));
      });
      call.on("error", reject).end(JSON.stringify(body));
    });
}

/** @type {(base64: string | undefined) => Buffer | undefined} */
const decode = (base64) => (base64 === undefined ? undefined : Buffer.from(base64, "base64"));

/** @type {Record<Target["client"], (target: Target) => Promise<Store>>} */
const stores = {
  async tidewater({ urls, credentials }) {
    const pem = readFileSync(credentials);
    const agent = new https.Agent({ cert: pem, key: pem, ca: pem, servername: "node.tidewater.internal", keepAlive: true });
    const post = poster(https.request, agent, urls[0]);
    return {
      async get(key) {
        /** @type {{commands?: {data: string}[], position: object}} */
        const { commands, position } = await post("/tidewater.v1.LatestService/Get", { keys: [key] });
        return {
          value: decode(commands?.[0].data),
          async swap(value) {
            const group = { commands: [{ key, data: value.toString("base64") }], unchangedSince: position };
            /** @type {{index?: string}} */
            const { index } = await post("/tidewater.v1.SubmitService/SubmitGroup", group);
            return Number(index ?? 0);
          },
        };
      },
      close: () => agent.destroy(),
    };
  },

  async etcd3({ urls }) {
    const { Etcd3 } = await import("etcd3");
    const client = new Etcd3({ hosts: urls });
    return {
      async get(key) {
        const found = (await client.get(key).exec()).kvs.at(0);
        return {
          value: found?.value,
          async swap(value) {
            const reply = await client.if(key, "Mod", "==", found?.mod_revision ?? 0).then(client.put(key).value(value)).commit();
            return reply.succeeded ? Number(reply.header.revision) : 0;
          },
        };
      },
      close: () => client.close(),
    };
  },

  async "etcd-json"({ urls }) {
    const agent = new http.Agent({ keepAlive: true });
    const post = poster(http.request, agent, urls[0]);
    return {
      async get(name) {
        const key = Buffer.from(name).toString("base64");
        /** @type {{kvs?: {value: string, mod_revision: string}[]}} */
        const { kvs } = await post("/v3/kv/range", { key });
        return {
          value: decode(kvs?.[0].value),
          async swap(value) {
            const compare = [{ key, target: "MOD", result: "EQUAL", mod_revision: kvs?.[0].mod_revision ?? "0" }];
            /** @type {{succeeded?: boolean, header: {revision: string}}} */
            const reply = await post("/v3/kv/txn", { compare, success: [{ request_put: { key, value: value.toString("base64") } }] });
            return reply.succeeded ? Number(reply.header.revision) : 0;
          },
        };
      },
      close: () => agent.destroy(),
    };
  },
};

/** @type {Work} */
const work = JSON.parse(process.argv[2]);
const store = await stores[work.target.client](work.target);
await Promise.all(Array.from({ length: work.callers }, () => store.get(work.prefix))); // which opens the connections
const began = process.hrtime.bigint();
const now = () => Number(process.hrtime.bigint() - began);
/** @type {Call[]} */
const calls = [];
let nextNumber = work.firstNumber;

async function caller() {
  const value = Buffer.alloc(work.valueBytes);
  while (now() < work.ms * 1e6) {
    const [Key, Began, number] = [work.prefix + Math.floor(work.routes ** Math.random()), now(), nextNumber++];
    const reading = await store.get(Key);
    randomFillSync(value).writeBigUInt64LE(BigInt(number));
    const Position = await reading.swap(value);
    calls.push({ Key, Seen: Number(reading.value?.readBigUInt64LE() ?? 0), Current: true, Number: number, Position, Began, Ended: now() });
  }
}

await Promise.all(Array.from({ length: work.callers }, caller));
store.close();
console.log(JSON.stringify(calls));
