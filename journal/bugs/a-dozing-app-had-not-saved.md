# A dozing app had not saved

Found by a review.

**Bug.** [Dozing](../dozing.md) became the default for every spec without `sleep`. An app that saves as it stops had been safe after five idle minutes. Now a crash within twelve hours lost all since its start.
That was worse than one server too, since a frozen app's timers stand still: Redis with its default settings saves a lone change after an hour. No promise covers such an app, but a spec had changed its meaning at its next deploy.

**Fix.** An app dozes only if its spec says `doze`. No way was found to tell from outside that an app holds nothing unsaved:

| Doze by default | Why not |
|---|---|
| After a graceful stop and a new start | Some apps delete their save as they load it. |
| If its last stop changed no file | SQLite checkpoints as it stops, and one empty stop says nothing of the next. |
| If every write changed a file | An access log changes with every request. |

**Later.** The first of those was built after all, with [a start that commits nothing](../dozing.md), and the key `doze` is gone.

**Test.** `TestASaveOutlivesWhateverEndsADoze`.
