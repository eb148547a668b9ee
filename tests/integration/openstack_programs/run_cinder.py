"""Runs Cinder's API, scheduler and volume service in one process, which needs no message broker."""

import sys

import eventlet

eventlet.monkey_patch()
from cinder import objects  # noqa: E402

objects.register_all()
from cinder import coordination, rpc, service  # noqa: E402
from cinder.common import config  # noqa: E402
from cinder.db import migration  # noqa: E402
from oslo_log import log  # noqa: E402

config.CONF(sys.argv[1:], project="cinder")
log.setup(config.CONF, "cinder")
migration.db_sync()
rpc.init(config.CONF)
coordination.COORDINATOR.start()
service.Service.create(binary="cinder-scheduler").start()
service.Service.create(binary="cinder-volume", host="controller@petal",
                       service_name="petal").start()
service.WSGIService("osapi_volume").start()
eventlet.Event().wait()
