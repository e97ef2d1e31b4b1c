from evoring.host.database import Database


def test_a_database_that_sqlite_opened_for_reading_only_is_opened_again(tmp_path):
    """SQLite does that by itself if the file is not writable just then."""
    database = Database(tmp_path / "peer.db", lambda: None)
    database.write([lambda connection: connection.execute("CREATE TABLE t (n)")])
    database._connection.execute("PRAGMA query_only = 1")
    errors = [database.write([lambda each: each.execute("INSERT INTO t VALUES (1)")])[0].error for _ in range(2)]
    database.close()
    assert "readonly" in str(errors[0]) and errors[1] is None
