CREATE TABLE stalls (
    id             INTEGER PRIMARY KEY,
    name           TEXT    NOT NULL,
    bookings       INTEGER NOT NULL DEFAULT 0,
    last_booked_at TEXT
);

-- Tickets number the whole market's bookings; sequences number one stall's.
CREATE TABLE bookings (
    ticket     INTEGER PRIMARY KEY,
    id         TEXT    NOT NULL,
    stall      INTEGER NOT NULL REFERENCES stalls,
    sequence   INTEGER NOT NULL,
    reference  TEXT    NOT NULL,
    customer   TEXT    NOT NULL,
    day        TEXT    NOT NULL,
    note       TEXT    NOT NULL,
    created_at TEXT    NOT NULL
);
CREATE UNIQUE INDEX bookings_by_id ON bookings (id);
CREATE UNIQUE INDEX bookings_by_stall ON bookings (stall, sequence);
CREATE INDEX bookings_by_reference ON bookings (reference);
CREATE INDEX bookings_by_customer ON bookings (customer);

-- Scans of the paper permits that went with bookings in past seasons.
CREATE TABLE permits (
    ticket INTEGER PRIMARY KEY REFERENCES bookings,
    scan   BLOB NOT NULL
);

PRAGMA user_version = 1;
