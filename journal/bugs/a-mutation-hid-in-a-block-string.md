# A mutation hid in a block string

**Found by** an independent test at 168e7f81. The gateway took `query A { count(tags: ["""x"]) } mutation B { add(tags: ["y"""]) }` for one query. A server without block strings found the mutation, and ran it twice under one key.

**Cause.** The gateway had a list of the ways in which lexers differ, and this one was not on it.

**Fix.** The list is gone. No server finds a mutation without its keyword, and all agree on a document of names and punctuation. So a document is a write if it has a string or a comment, and also the keyword or a `\u` escape.
JSON-RPC has no second grammar inside its JSON, which must already be strict, with no repeated or unknown member. It needed no change.

**Cost.** A query with such a word beside a literal string goes to the primary as a write. Variables are not looked at.

**Test.** `TestOnlyABodyWithOneMeaningIsARead`.
