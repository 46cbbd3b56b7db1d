"""What was made in an open cluster has no rights once that is secured, and can be cleared away."""

import tomllib

from support import LocalCluster, comove, wait_for
from support.api import ask
from support.planned import PlannedCluster
from support.restoring import move_away, restore_words
from support.small_market import start_feed
from support.users import user


def test_a_rule_of_anyone_is_stopped_and_an_administrator_reaches_it(tmp_path):
    with LocalCluster(tmp_path / "open", "--searchers", 1) as old:
        wait_for(lambda: old.get("/v1/cluster")[0] == 200)
        assert ask(old, "PUT", "/v1/books/alpha", {"positions": {"XOM": 1}})[0] == 201
        assert ask(old, "PUT", "/v1/rules/all", {"when": "share", "above": 0.5})[0] == 201

    new = PlannedCluster(tmp_path / "secured")
    new.folder.mkdir()
    hosts = new.folder / "hosts"
    hosts.write_text("".join(f"{host} 2\n" for host in new.HOSTS))
    comove("plan", "--hosts", hosts, "--out", new.file, "--secure", "--port", new.port)
    new_id, old_id = (tomllib.loads(it.file.read_text())["id"] for it in (new, old))
    new.file.write_text(new.file.read_text().replace(new_id, old_id))
    new.run(*restore_words(new, move_away(old)))
    new.founds = True
    with new:
        start_feed(new)
        admin = user(new, "admin", "read,create,read_all_books,manage_all_views")
        wait_for(lambda: admin("GET", "/v1/rules/all@anyone")[1].get("fault") == "no owner")
        assert [it["id"] for it in admin("GET", "/v1/rules")[1]["rules"]] == ["all@anyone"]
        for kind, name in ("rules", "all"), ("books", "alpha"):
            user(new, f"{kind}-bob")("DELETE", f"/v1/{kind}/{name}@anyone")
            assert admin("GET", f"/v1/{kind}")[1][kind] != []
            assert admin("DELETE", f"/v1/{kind}/{name}@anyone")[0] == 204
            assert admin("GET", f"/v1/{kind}")[1][kind] == []
