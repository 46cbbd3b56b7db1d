from importlib.resources import files

import pytest

import comove


def test_the_package_is_marked_as_typed():
    assert files("comove").joinpath("py.typed").is_file()


def test_a_bad_cluster_file_is_named(tmp_path):
    (tmp_path / "cluster.toml").write_text("format = 3")
    with pytest.raises(comove.Error, match="cluster.toml: .*format = 1"):
        comove.Cluster.load(tmp_path / "cluster.toml")
