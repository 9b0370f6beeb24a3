#!/usr/bin/python3
"""Four processes compute, and commit each result to one SQLite database in WAL mode. Prints a digest of the rows."""
import hashlib
import multiprocessing
import pathlib
import sqlite3

WRITERS, ROWS, STEPS = 4, 2000, 4000


def connect():
    database = sqlite3.connect("rows.db", timeout=600, isolation_level=None)
    database.execute("pragma journal_mode = wal")
    # The disk's speed would hide everything else.
    database.execute("pragma synchronous = off")
    return database


def write(writer):
    database, value = connect(), bytes([writer])
    for row in range(ROWS):
        for _ in range(STEPS):
            value = hashlib.sha256(value).digest()
        database.execute("insert into rows values (?, ?, ?)", (writer, row, value))
    database.close()


for old in pathlib.Path().glob("rows.db*"):
    old.unlink()
database = connect()
database.execute("create table rows (writer, row, value, primary key (writer, row))")
database.close()
with multiprocessing.Pool(WRITERS) as pool:
    pool.map(write, range(WRITERS))
rows = connect().execute("select * from rows order by writer, row").fetchall()
print(len(rows), hashlib.sha256(repr(rows).encode()).hexdigest())
