"""`evoring update --rescore`, against real sshds."""

from tests.ring.harness import ask, events, evoring, refusal, until, write_search


def test_a_new_fitness_replaces_every_score_also_of_a_host_that_was_away(hosts):
    search = write_search(project := hosts.hidden / "project", problem='inputs = ["peak"]')
    search.write_text(search.read_text() + '[problem.options]\npeak_file = "peak"\n')
    (project / "peak").write_text("0.25")
    ring, client = hosts.hidden / "ring", hosts.hidden / "client.toml"
    hosts.boot(1, 2, 3)
    hosts.list(1, 2, 3)
    evoring("up", search, *hosts.options, "--dir", ring)
    evoring("client-file", ring / "run.toml", "--out", client)
    old_client = client, "--at", f"{hosts.address(1)}:8000", "--wait", 60
    kept = ask("submit", *old_client, '{"x": 50}')["id"]
    evoring("configure", *old_client, "archive.size=25")
    evoring("stop-rules", *old_client, "--duration-s", 86400)
    hosts.cut_off(3)  # it searches on, with the old fitness

    (project / "peak").write_text("50")
    (project / "hill.py").write_text((project / "hill.py").read_text().replace("Result(-self", "Result(-100 - self"))
    done = evoring("update", "--rescore", "--dir", ring, code=1)
    assert done.stdout.index("Every result is scored again: about") < done.stdout.index("Restarting 2")
    assert "1 of the hosts failed:\n  h3" in done.stderr
    assert "still importing" in refusal("update", "--rescore", "--dir", ring)

    hosts.reconnect(3)
    assert "Restarting 1" in evoring("up", search, "--dir", ring).stdout
    until(lambda: not any("import" in each["kind"] for each in ask("status", *old_client)["obstacles"]), "the import")
    status = ask("status", *old_client)
    assert (status["settings"], status["stop"]) == ({"archive.size": 25}, {"duration_s": 86400})
    evoring("stop", *old_client)
    evoring("status", "--dir", ring, "--watch")
    leaders = ask("top", *old_client, "-k", 25)["candidates"]
    assert (leaders[0]["id"], leaders[0]["fitness"]) == (kept, -100)
    assert "has been rescored" in refusal("backup", *old_client, "--out", hosts.hidden / "mixed")
    assert len(leaders) == 25 and all(each["fitness"] <= -100 for each in leaders)


def test_a_backup_goes_on_in_a_fleet_of_which_only_the_best_are_then_rescored(hosts):
    search = write_search(project := hosts.hidden / "project", stop="evaluations = 40")
    evoring("run", search, "--peers", 1, "--dir", local := hosts.hidden / "local")
    before = ask("top", "--dir", local, "-k", 8)["candidates"]
    evoring("backup", "--dir", local, "--out", hosts.hidden / "safe")
    evoring("restore", hosts.hidden / "safe", "--dir", ring := hosts.hidden / "ring")
    hosts.boot(1)
    hosts.list(1)
    evoring("up", *hosts.options, "--dir", ring)
    evoring("status", "--dir", ring, "--watch")
    assert ask("top", "--dir", ring, "-k", 8)["candidates"] == before

    (project / "hill.py").write_text((project / "hill.py").read_text().replace("Result(-self", "Result(-100 - self"))
    assert "The best 3 results" in evoring("update", "--rescore", "--top", 3, "--dir", ring).stdout
    evoring("status", "--dir", ring, "--watch")
    (read,) = events(hosts.place(1) / "ring/peer-m0/events.jsonl", "import_read")
    assert read["rescored"] == 3 and read["dropped"] >= 5 and not read["kept"]
    assert "--keep-serving` starts them" in evoring("update", "--rescore", "--dir", local, code=1).stderr
