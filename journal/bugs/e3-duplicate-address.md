# E3: a server with a copied address evicted a running one

Found by an independent test of the leader.

## How it showed

A new server announced the `address` of a running one, which was then declared down again and again.

## Cause

Sessions are keyed by address, and a registration closed whichever session had its address.

## Fix

A server that claims none of the stores at an address is refused while their session answers. Without a session, it must
itself answer at that address.

## Cost

A server that inherits the address of a dead one must be directly reachable from the leader at its first registration.

## Tests

`test_duplicate_address.py`.
