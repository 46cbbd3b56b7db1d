import ssl
import urllib.error
import urllib.request

from support import wait_for
from support.bugs import known_bug, promised
from support.planned import PlannedCluster


@known_bug(73)
def test_a_cookie_is_refused_after_its_sign_out(tmp_path):
    with PlannedCluster(tmp_path) as cluster:
        context = ssl.create_default_context(cafile=tmp_path / "credentials" / "authority.pem")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )
        origin = f"https://{cluster.nodes('publisher')[0]['host']}:{cluster.port}"

        def ask(method, path, **headers):
            try:
                request = urllib.request.Request(origin + path, None, headers, method=method)
                return opener.open(request, timeout=30)
            except urllib.error.HTTPError as error:
                return error

        token = f"Bearer {cluster.credential('view.token')}"
        wait_for(lambda: ask("GET", "/v1/cluster", Authorization=token).status == 200)
        cookie = ask("POST", "/v1/session", Authorization=token).headers["Set-Cookie"].split(";")[0]
        assert ask("DELETE", "/v1/session", Cookie=cookie).status == 204
        with promised():
            assert ask("GET", "/v1/cluster", Cookie=cookie).status == 401
