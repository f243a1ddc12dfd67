const fs = require("fs"), http = require("http"), {text} = require("stream/consumers"), {setTimeout: sleep} = require("timers/promises");
const orders = "/data/orders";

async function serve(request, answer) {
  const url = new URL(request.url, "http://app"), name = url.searchParams.get("name");
  switch (url.pathname) {
    case "/item":
      return answer.writeHead(204).end(`deleted ${name}`);
    case "/events":
      answer.writeHead(200, {"Content-Type": "text/event-stream"}).flushHeaders();
      for (let i = 0; i < url.searchParams.get("count"); i++) {
        answer.write(`${name} ${i}\n`);
        await sleep(50);
      }
      return answer.end("end\n");
    case "/order": {
      const body = await text(request);
      answer.write("working\n");
      await sleep(Number(url.searchParams.get("wait")));
      fs.appendFileSync(orders, name + "\n");
      return answer.end("saved " + body);
    }
    case "/orders":
      return answer.end(fs.readFileSync(orders, {flag: "a+"}));
    default:
      return answer.end(`${name} of ${request.headers.authorization}`);
  }
}

http.createServer((request, answer) => serve(request, answer).catch(() => answer.destroy())).listen(8080);
