# TO4: the way back started no node after a rotation of the authority key

- **Found by** a model tester, with 0.5.0 and 0.7.0.
- **Cause.** Its second step deletes the stored version, which was the only record of the new key. Each node then trusts only the keys in its own file.
- **Fix.** The step now says to list the signer there. The earlier release reads those files, so no code of this one can help.
- **Test.** None in the repository. The tester's script passes with that step added.
