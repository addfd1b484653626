# 2.15 and 4.7: gateway services fail within their limits

Found by a model tester (`gateway/*`).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 80 GOOSE groups gave `ENOMEM` before Linux 6.8 | Two packet loads a group, each of which the kernel expands | One load of the last 4 bytes; the adapter compares the whole address anyway | `test_service_with_256_groups_…` |
| A receive-only UDP service had no last sender | The sender was recorded after the test for a flow | It is recorded first | `test_receive_only_service_…` |
| 20,000 lost frames counted as 2,522 | One alarm for each check of the kernel's counter | The alarm counts each packet | `test_overflow_of_the_receive_buffer_…` |

The fixes cost nothing.
