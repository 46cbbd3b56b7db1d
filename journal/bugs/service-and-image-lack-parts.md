# The service never reported its start, and the image lacked three files

**Found by** a model that tested the deployment.

**How it showed.** `systemctl restart` hung for good while one node could not start. In the image, accents and UTF-16 could not be read, and Kafka trusted no authority.

**Cause.** `up` waited for an answer from every node. The image had only what `ldd` lists, and two failures of the C library were not looked at.

**Fix.** A node that has ended is not waited for. The image has the locale, the converter and OpenSSL's link, and the program says if one is missing. The package depends on `ca-certificates`.

**Test.** `tests/operations/test_watching.py` and `test_containers.py`.
