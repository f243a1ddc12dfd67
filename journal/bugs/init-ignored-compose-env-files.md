# `init --compose` ignored `COMPOSE_ENV_FILES`

**How it showed.** A port's address came from a variable in such a file. Without it the port seemed public, and became the app's.

**Found by.** An independent test of Compose files at 6258d9af.

**Cause.** The library leaves that variable to its callers.

**Fix.** Its files are read in place of `.env`, from the Compose file's directory.

**Test.** `TestVariablesComeFromTheFilesThatTheEnvironmentNames`.
