# A restore's trim was refused after another had succeeded

A restore writes its data first and trims last, because undoing an overwrite needs no space, and undoing a trim does. That assumed
that no trim is refused. Two kinds can be: one that hides a parent's data in a clone, and one of a shared partial last block. In a full
cluster, the restore could then go in neither direction, and the disk could not be attached.

Counting those trims in the initial check is not enough: it sees neither single devices nor other writers. Instead, the restore
writes zeros to those ranges along with its data, so that each trim frees at least what it takes. The cost is that temporary space.
