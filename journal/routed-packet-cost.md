# The processor time of a routed packet in 0.13.0

One pair of runs [hinted](changed-checks-0.13.0.md#tests-that-failed-in-ci) at much more time for each packet than in 0.12.0. The two release builds therefore carried 16,000 datagrams of 1,000 bytes at 4,000 a second,
twice each and alternately, on four cores of a loaded host. The times are those of all threads, less those of an idle period of equal length. Each run delivered 15,984.

| Microseconds for each packet | 0.12.0 | 0.13.0 |
|---|---|---|
| Sending gateway | 13.0, 11.8 | 13.3, 13.8 |
| Receiving gateway | 16.7, 17.4 | 19.4, 18.7 |
| Four relays | 22.5, 16.2 | 26.7, 29.4 |

The gateways take about a tenth more. The relays' figure is the difference of two much larger ones: their idle time alone is about 400 µs for each packet, and was 2% lower with 0.13.0. With that included, the two releases are equal.
Nothing was changed.
