# G4: a backup of an earlier release has the new format

- **Found by** a model tester: after the package was installed, `planner backup` of a running 0.5.0 planner wrote format version 3, which 0.5.0 cannot restore.
- **Cause.** The command decoded the planner's bytes and encoded them again.
- **Fix.** It verifies the bytes and writes them unchanged.
- **Test.** None in the project, since it needs two releases; the tester's script passes.
- **Cost.** None.
