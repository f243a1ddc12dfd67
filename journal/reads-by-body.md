# Reads by POST

**The problem.** GraphQL and JSON-RPC send reads and writes to one path, so all were writes. From Tokyo, Directus gave the same data in 28 ms by `GET` at a reader, and in 217 ms by GraphQL.

**What was chosen.** The router calls such a route a write, and attaches the rule by which a body may make it a read. So all code that has no body at hand errs on the safe side.
The gateway buffers the body first, as it did anyway, and parses it.

**The risk is a second parser,** the app's, which may find a write where ours finds a read. Each way that we thought of makes the request a write:

| The app might | So |
|---|---|
| take the last of two members, or ignore their case | JSON is parsed strictly, and an unknown member is refused. The standard library does neither. |
| prefer `?query=`, a stored document's ID or its hash | any query string is refused, and all extensions but the client's name |
| decode another character set | only UTF-8 is taken |
| choose another operation than `operationName` | every operation must be a query |
| end a block string at another of four quotes | four in a row are refused |
| end a comment elsewhere | the characters on which line ends differ are refused |

**Not chosen.** A search for the word `mutation` needs no parser, but takes a field or a string of that name for a write, and passes what is not GraphQL at all.

**What it costs.** A client that sends documents with several operations, or persisted queries, gains nothing. Parsing took 26 µs for 230 bytes and 3 ms for 22 KB, on a busy machine (`go test ./internal/rpc -bench Cover`).
