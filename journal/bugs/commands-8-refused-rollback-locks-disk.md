# commands-8: a refused rollback of 0.6.0 left the disk unattachable

**Found by** an independent tester (a model) of the commands. It is a gap in the fix of [clients-1](clients-1-older-command-times-out.md).

**Symptom.** At feature level 4, `snapshot rollback` or an incremental import of 0.6.0 is refused. The disk then has an unfinished restore, which only a newer command can undo.

**Cause.** That release begins the restore before it announces its gateway, and the leader refused only the announcement.

**Fix.** It refuses the beginning too.

**Cost.** None. The refusal of clients-1 also meets an older command's own names of the form `export-XXXXXXXX` or `import-XXXXXXXX`.

**Test.** `test_refused_rollback_of_0_6_0_leaves_the_disk_attachable`.
