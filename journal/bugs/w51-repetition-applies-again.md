# W51: a repetition with the same request ID applied again

**Found by** an independent tester (a model) of clones.

**Symptom.** A repeated `disk set` whose first run had changed nothing undid a later conversion. `snapshot create` made a second snapshot after a
rename or a deletion. `disk flatten` flattened a newer clone. `disk recover` and `credential revoke` also ignored the ID. `server trust` of a metadata server covered a later start.

**Cause.** The state machine remembers a key only with a change, and a snapshot's key only in its record, which it looks up by name. Some commands chose random keys.

**Fix.** A request says whether its key comes from `--request-id`. `AdminService::DispatchOnce` remembers every such key before it reports success. It
commits a `trust_servers` that names no server, which every member of feature level 3 applies alike. For a first run that did not get that far, a snapshot's
key is looked up on all disks, and from level 4 its deletion remembers it. Every command derives its key in `AssignIdempotencyKey`.

Trust in a metadata server acts outside the global state. It therefore commits a start key first, and its own key afterwards. A repetition trusts nothing. If it finds
only the start key, and the state is still unproven, it is refused, because it cannot tell which start the first run meant.

**Rejected.** Remembering every successful request in the state machine: it needs level 4, and a flatten's polling would evict other keys.

**Cost.** One more commit for a snapshot, or a command that changes nothing, with an ID, and two for the trust in a metadata server.

**Tests.** `test_request_ids.py`, which also fails for a new command without a case, and `RequestIdTest`.
