# 3.7: a stalled client of the metrics endpoint

**Found by** a review of the documents, which said that one slow client delays the metrics.

**Symptom.** That did not reproduce: the endpoint has been event-driven since it uses libevent. But a client that sent requests
and read no reply made the daemon buffer all its input, without any credential.

**Cause.** While evhttp sends a reply, it keeps reading in order to notice a close.

**Fix.** A connection's input has a high watermark of 32 KiB.

**Cost.** None.

**Test.** `test_stalled_clients_delay_no_scrape_and_take_bounded_memory`.
