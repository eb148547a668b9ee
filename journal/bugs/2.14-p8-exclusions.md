# 2.14: P8 excluded unused segments, restarted gateways and changes of owner

**Found by** the [black-box checker](../blackbox-checker.md), which then waited for requests before its first fault.

**Symptom.** All metadata servers failed directly after `disk attach`, and the disk never served.

**Cause.** Without `--force`, the command returned before the segments had been handed over. A first request was never needed; it only
proved the handover.

**Fix.** If the gateway is the owner and the disk is available, the command waits for the handover, and the gateway gets those views before it
reports the endpoint.

**Cost.** `disk attach` takes as long as the handover.

**Test.** `UnusedDiskTest.ServesIfTheMetadataServersFailDirectlyAfterTheAttach`.

**The other exclusions remain.**
- A restarted gateway is "something else" that fails. Its predecessor's writes in flight may be on one replica only, so it needs a new
  generation. It also cannot know whether the disk was taken from it.
- A change of owner needs a new generation too. Only a metadata majority can issue one that is unique: two gateways that chose it
  themselves could not tell that the majority was only cut from them, and had issued the same number.
