"""Credentials fail closed."""

import pytest

import comove
from support import comove as run


@pytest.fixture
def file(tmp_path):
    (tmp_path / "hosts").write_text("127.0.0.1 2 8\n")
    file = tmp_path / "plan" / "cluster.toml"
    run("plan", "--hosts", tmp_path / "hosts", "--out", file, "--secure", "--searchers", 0)
    assert comove.Cluster.load(file).tls()
    return file


@pytest.mark.parametrize("text", ["", "\n", "-----BEGIN CERTIFICATE-----\nMIIB"])
def test_an_authority_that_is_not_whole_is_refused(file, text):
    (file.parent / "credentials" / "authority.pem").write_text(text)
    with pytest.raises(comove.Error, match="is not PEM"):
        comove.Cluster.load(file)


@pytest.mark.parametrize("token", ["feed.token", "view.token"])
def test_a_token_that_every_user_can_read_is_refused(file, token):
    (file.parent / "credentials" / token).chmod(0o644)
    with pytest.raises(comove.Error, match="open to every user"):
        comove.Cluster.load(file)
