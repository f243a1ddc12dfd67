# Known defects and missed targets

Each entry gives the evidence, and what to try next. An entry leaves this page when a test or a benchmark shows that it is gone.

## Promises and availability

## Security

## Overload

## Failovers and moves

## Cost of a request

## Placement and the main job

## Apps that are not supported yet

## Code and tests
