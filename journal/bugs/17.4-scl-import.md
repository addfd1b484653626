# 17.4: `import scl` exited 0 over lost rows and subscribers

**Found by** two model testers and a model reviewer, on release 0.12.0.

| How it showed | Cause | Fix | Test in `tests/services/scl.rs` |
|---|---|---|---|
| A trip's row was removed after an IED was merged in with its own prefix | Prefixes were compared | Namespaces are resolved. An undeclared prefix is still compared with the root's | `equal_content_in_another_spelling_gives_the_same_rows` |
| `4.0` and `4`, a lower-case address or absent times were "different", and `serviceType="goose"` was skipped | Texts were compared | Values are compared, and an absent time takes the other file's | The same |
| The last file decided a `control_block` | A later definition replaced an earlier one | Two names are unresolved | `block_with_two_names_is_unresolved_in_either_order` |
| A row without `imported` hid a new subscriber, and could not settle an R-GOOSE block | Any row of that name dropped the service, and an unreadable address dropped it earlier | Such a row is compared with the files, and settles the block only if it serves each subscriber | `row_of_the_operator_settles_a_block_only_if_it_serves_each_subscriber` |
| `1.000` became 1, and columns and titles vanished | The table was rebuilt with commas from the known columns | `TableEditor` changes only the imported fields | `import_keeps_titles_headings_the_delimiter_and_a_tuned_burst` |
| A tuned burst or rate was overwritten (17.6) | Every value was written | An import only raises them | The same |
| An omitted file cost a row its destination | An absent IED looked like one without a subscription | A destination stays, with exit status 1, unless the files describe each IED of its gateway. A removal is printed | `destination_is_removed_only_if_the_files_describe_each_of_its_ieds` |

**Cost.** A longer MinTime no longer lowers a row's contract; empty the two fields for that. The table is still written as UTF-8 with LF.
