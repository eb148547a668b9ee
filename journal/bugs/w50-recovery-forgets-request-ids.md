# W50: after `metadata recover`, a repeated delete destroyed a newer object

**Found by** an independent tester (a model) of restores.

**Symptom.** A disk or snapshot was deleted with `--request-id`, and created again. After a recovery, the repeated deletion deleted the new one.

**Cause.** The recovery takes disks from the devices' records, but keys only from a backup that can be 10 minutes old.

**Fix.** `UnsavedRequests` lists what the repetition of each request without a backup would destroy: a name, an attachment or a copy count. A request that
creates such a thing first waits for a backup. A new leader does not know that list, so until its first backup every creation waits, except an attach without an ID. Any other key starts a
backup within the minimum interval.

**Rejected.** A backup before each success: serializing the state blocks the leader, and Cinder gives every command an ID. Keys in the disk records: a deleted disk has none.
Refusing unknown IDs after a recovery: a new ID looks the same.

**Cost.** One backup when a name or attachment is reused soon after its removal with an ID. With IDs in use, backups are renewed every 10 s, or 20 s per MB.
If every device is too full for a backup, such a name cannot be reused until space is freed.

**Not covered.** In that case an attach, and a new leader's other creations, proceed without the backup, because disks must keep serving. Until the next backup, a recovery still forgets keys whose repetition destroys no disk, snapshot, attachment or copy, such as that of `disk limit`. It also
forgets a detach's key if the leader then changes, and the disk is attached without an ID before that leader's first backup, which starts after 10 s.

**Test.** `RequestIdTest`.
