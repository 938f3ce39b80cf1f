// Usage: node dispatch.mjs CREDENTIALS RECEIVER claim ROUTE DRIVER | rotate ROUTE... | show ROUTE...
import { Tidewater } from "./tidewater.mjs";

const [credentials, receiver, verb, ...args] = process.argv.slice(2);
const tidewater = new Tidewater(credentials, receiver);

if (verb === "claim") { // Of all who race for a free route, one wins.
  const [route, driver] = args;
  const index = await tidewater.change([route], (now) => new Map(now.has(route) ? [] : [[route, driver]]));
  console.log(index ? "won" : "taken");
} else if (verb === "rotate") { // Each route gets the next one's driver, all at once.
  await tidewater.change(args, (now) => new Map(args.map((route, i) => [route, now.get(args[(i + 1) % args.length]) ?? ""])));
} else if (verb === "show") {
  for (const [route, driver] of (await tidewater.get(args)).values) console.log(route, driver);
} else {
  throw new Error("the verbs are claim, rotate and show");
}
