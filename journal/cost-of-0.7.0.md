# The cost of the fixes of 0.7.0

[Performance](../docs/performance.md#cost-of-the-fixes-of-070) has the method, and the figures of `996a4168`. The same three alternating runs of `73e9d5a2`, on another machine of that kind, gave:

| measure | 0.6.0 | `73e9d5a2` |
|---|---|---|
| requests a second | 85,700 (79,200-86,400) | 83,500 (81,000-88,200) |
| median write, µs | 546 (536-582) | 550 (479-593) |
| longest stall, ms | 19 (18-23) | 21 (21-25) |

The writes of 0.6.0 differ by 6% between the two series, so three runs do not show whether the later 12% is a cost or noise. The stall was 2 and 5 ms longer.
