# `--uid` had no effect if the socket's path was too long

**Found by** an independent test, as a lead.

**Symptom.** `disk attach --uid` succeeded, and that user could not open the socket.

**Cause.** Such sockets are in `/tmp/petal-UID`, which only the gateway's user can traverse.

**Fix.** The socket gets a hard link in `/tmp/petal-UID.links`, and its URI names that link. Moving it would break existing URIs,
and released versions refuse the private directory with another mode.

**Cost.** For such an attachment, a repeated `disk attach` prints a new URI after the upgrade. The old one still works.

**Test.** `test_user_reaches_a_socket_whose_path_is_shortened`.
