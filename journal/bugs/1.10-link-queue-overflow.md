# 1.10: an admitted burst overflowed a link's queue

**Found by** a model tester, on release 0.5.0.

**How it showed.** One admitted burst of 900 messages of 16 KiB lost 370 of them, and a few trips of another flow, with no fault.

**Cause.** The guaranteed queue held 32,768 records whatever the schedule, and admission counts bytes. The egress's queue for records had the same fixed size, and
when it was full, trips waited behind it in the pacer's ring.

**Fix.** Every waiting record is due within 4 s and has a booked slot, so the queue now holds as many of the smallest records as the schedule sends in 4 s. At the
ingress a burst waits in the event loop (see 3.2). The egress's queue holds 1,048,576 records. docs/delay-bound.md lists every queue.

**Test.** `link_queue_holds_every_record_that_the_schedule_can_send_in_time`.

**Cost.** Address space: about 400 MB for a schedule of 100 Mbit/s. Only a real backlog makes it resident. A transit relay between a fast and a slow link takes those page
faults on its pacer.

**Rejected.** Booking a record count would refuse flows that fit the link, and the schedule optimizer would need the same limit.

**Still fixed in size.** The egress's queue is not derived from a `speed_percent` above 140. A client queues 65,536 requests, although a burst may have 100,000 messages. The replay filter
can drop a record that 131,072 later ones of its key have overtaken, if it has more than 8,192 gaps. None of these was reproduced.
