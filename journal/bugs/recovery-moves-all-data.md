# A recovery without a backup moved all data

Found by an independent test of the operator's commands.

## How it showed

At 84% of the usable capacity, the cluster then filled its devices and copied 55 GiB for 205 MiB of data without
settling.

## Cause

A disk that the state lacked got a new ring, wherever its replicas were. Why the copying repeated was not examined.

## Fix

`RebuildRing` chooses the valid ring that agrees best with the surveyed replicas. Disks with equal rings share a
template.

## Cost

None.

## Tests

`RecoveredStateTest.DisksWithoutABackupStayOnTheirDevices`.
