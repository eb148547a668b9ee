# A drain to an equal device was refused within the usable capacity

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A device was added to replace one of the same size, whose drain was then refused for lack of room.

**Cause.** A drain could fill devices only to 85%. With two servers, or more than 18, the usable capacity is above that.

**Fix.** The check and a last pass of the planner use the 90% that the usable capacity assumes.

**Cost.** A slot of a draining or slow device that fits nowhere else can fill a device to 90%.

**Tests.** `FullDeviceDrainTest`. `PlanEvacuationTest.StopsAtTheFillLimit` expects the new limit.
