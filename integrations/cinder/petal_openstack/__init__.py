"""The Cinder and Nova drivers for petal. See docs/openstack.md."""
