# What `driftwell check` sends. {n} is a new number each time.
- request: POST /
  body: RPUSH/orders/order-{n}
- request: GET /LRANGE/orders/0/-1
