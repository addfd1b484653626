# 22.11: a changed UDP row cleared `device_silent` while its device was still gone

**Found by** a model tester, before the release. After a change of `burst_messages`, the console cleared the alarm, and nothing raised it again. Release 0.13.0 raised it again.

**Cause.** A row's `device_silent` ends unless its next version raises it again. Since [21.11](21.11-changed-rows-close-their-sockets.md), that version inherits the device's monitor, which had already raised it.

**Fix.** An inherited monitor of a silent device starts its detection again. The other adapters inherit no monitor.

**Test.** `test_changed_udp_row_reports_its_silent_device_again`.
