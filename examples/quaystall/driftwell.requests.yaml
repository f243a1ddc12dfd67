# What `driftwell check` sends. {n} is a new number each time.
- request: POST /stalls/7/bookings
  headers: {Content-Type: application/json}
  body: '{"customer": "Ada", "reference": "order-{n}"}'
- request: GET /stalls/7
- request: GET /stalls?ids=6,7,8
- request: GET /bookings
- request: GET /search?customer=Ada
