# The manual

**Problem.** Release 0.11.0 had 56,588 words in `docs/` and 2,464 in the README, most of them rules for exceptions. It had no glossary, although "relay" means a protection relay to its readers.
The targets are 25,000 and 900 words, by `wc -w`, with no reason, limit, format or method lost.

| Option | Result |
|---|---|
| Shorten each page whenever it is touched | Tried for one release: 60,000 words became 56,588, because new features added almost as much |
| Delete the exceptions | Rejected. They are promises or limits, and tests cite them |
| Write a short page for each task, and move the exact rules beside the code | Chosen |

The rules moved almost word for word into Markdown files in the crates, which each page of the manual links to. **So the project's documentation as a whole did not shrink;** only what a user must read did.
The testbed's seven pages moved too, behind one page on testing. `promises.md` stayed whole.

The files are included as modules under `cfg(doc)`. A plain `include_str!` would rebuild a crate and all that depend on it after each edit of a sentence.

## Generated references

The configuration tables come from the doc comments of the structures that parse the files, read with `syn` in a test. A schema derive would have added a dependency to the daemons for the sake of documents.
The metric tables come from the console's and the gateway's real expositions. Three tests fail when a table is outdated.

## The changelog

Each release keeps all of its upgrade steps. The lists of fixes of 0.4.0 to 0.9.0 are cut to the notable ones, since [`bugs/`](bugs) has the rest. The steps of 0.4.0, 0.8.0 and 0.9.0 alone exceed a page.
