# A slow device was bypassed up to a second late

Found by two scenario tests, after an unrelated change had shifted their schedules.

## How it showed

With seeds 1 to 24, `DeviceThatIsSlowFromItsStart` failed 6 times.
`LoadedDeviceThatBecomesSlowIsBypassedBeforeItsQueueGrowsLong` failed 5 times, with stalls of up to 1,010 ms against a
limit of 600.

## Cause

A report in the pause after an inconclusive test was dropped, and the gateway repeated it only after 1 s. The queue of a
slow device also grew during its first test, which gave the second a limit of over 500 ms.

## Fix

Such a report starts the next test. A confirming test gets at most twice the time of the previous one, or
`probe_timeout`. The first test then passed with all 24 seeds. The second still failed with one, at 619 ms.

A first attempt omitted the confirming test after a long first one, and retested after every report. It bypassed
overloaded devices.

## Cost

None measured: `OverloadAndABadLinkFromTheLeaderCauseNoBypass` failed with 5 of those seeds both before and after.

## Tests

The two tests above, unchanged.
