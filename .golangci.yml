version: "2"
run:
  build-tags: [seccomp, examples, upgrade]
linters:
  default: standard
  enable: [errorlint, forbidigo, gocritic, misspell, unconvert]
  settings:
    forbidigo:
      forbid:
        - {pattern: ^synctest\.Test$, msg: use testkit.Bubble}
    gocritic:
      disable-all: true
      enabled-checks: [initClause, ruleguard]
      settings:
        ruleguard: {rules: "${base-path}/test/lint/rules.go", failOn: all}
  exclusions:
    presets: [std-error-handling]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
formatters:
  enable: [gofmt]
