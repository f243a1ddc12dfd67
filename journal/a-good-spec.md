# A good spec from `init` and `check`

**The problem.** The drafted spec had no `reads`, so 100 views of pictures shipped 28.6 MiB to other sites. `check` called Django unsafe, because no sample could carry a CSRF token. And it exited 0 when it had tested nothing.

## Decisions

- **`init` calls every `GET` a read,** as HTTP does. It keeps `linearizable` and adds no readers, since it never runs the image. A `GET` that changes data then still runs at the primary, but may be repeated.
- **`check` offers `session` only with readers,** and only if the spec names no level. To have `init` write it would weaken a promise for no gain.
- **A static route needs the image's own bytes.** To offer whatever does not change during a trial would take in every page that the samples happen not to write to. Only exact paths are offered, since [whole directories proved unsafe](bugs/check-made-a-prefix-static.md).
  That rightly kept DokuWiki's `lib/images/` out, which has three `index.php`. The first version then spent all 40 routes on its file icons, so a directory with over 20 such files is left out.
- **Files that are compiled into a program** are found by searching the image's executables for the body.
- **The probe for `keep_alive` sends a body of about 30 KiB.** With one of 60 bytes gunicorn passed, though it is known to [give clients each other's responses](bugs/clients-got-each-others-answers.md). A body so short arrives with the head. The probe still says nothing of routes that no sample reads.

## Pages

`make bench-pages`: how many times as fast as one bare server, with an empty cache and a warm one. Each is the ratio of two medians of nine loads. The browsers and the nodes had three cores of a machine with 32, which other work shared.

| The machine's load, about | Django | PocketBase | DokuWiki |
|---|---|---|---|
| 30 to 50 | 6.9, 4.7 | 3.5, 1.3 | 1.5, 1.0 |
| 45 | 8.6, 5.8 | 3.5, 1.2 | |
| 120 | 3.6, **2.0** | | |
| 70 to 120 | **1.8, 1.9** | 2.7, 1.2 | 1.4, 1.0 |

Only the first row's run counted the requests that went to London, and Django had none. In the overloaded runs the bare pages were slower too, by 100 to 600 ms.
With the spec from `init` alone, Django's ratios were 1.1 and 1.0, in two loads each. Its warm page takes two trips from a bare server, since `/admin/jsi18n/` may not be cached.

DokuWiki's page waits for a hidden image that runs its indexer, and is a write.
It first seemed to lose its login behind the gateway. The benchmark had logged in before the login page's icon had come, and DokuWiki's response to that late request deletes the cookie.
