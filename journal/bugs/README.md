# Bugs

One file for each bug that has been found since 5eba9b2: how it showed, what caused it, how it was fixed, what that cost, and which test shows it.
[bugs.md](../bugs.md) has the earlier ones, and [open.md](../open.md) those that remain.

- [Clients got each other's answers and passwords](clients-got-each-others-answers.md)
