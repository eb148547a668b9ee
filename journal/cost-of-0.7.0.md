# The cost of the fixes of 0.7.0

[Performance](../docs/performance.md#cost-of-the-fixes-of-070) has the method, and the figures of `7ef3ea80`. Two earlier builds had three alternating runs each, on other machines of that kind:

| measure | 0.6.0 | `73e9d5a2` | 0.6.0 | `996a4168` |
|---|---|---|---|---|
| requests a second | 85,700 (79,200-86,400) | 83,500 (81,000-88,200) | 82,200 (79,000-83,500) | 81,100 (77,900-82,300) |
| median write, µs | 546 (536-582) | 550 (479-593) | 514 (493-529) | 574 (553-599) |
| longest stall, ms | 19 (18-23) | 21 (21-25) | 17 (14-20) | 22 (17-24) |

The medians of 0.6.0 itself differ by 9% in throughput and 6% in latency between the three series, so no single series gives the size of the cost. But every median of 0.7.0 is the worse one, so there is a small cost.
