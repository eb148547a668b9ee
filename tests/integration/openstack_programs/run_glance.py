"""Creates Glance's database, and runs its API."""

from glance.cmd import api
from glance.common import config
from glance.db.sqlalchemy import api as database
from glance.db.sqlalchemy import models

config.parse_args()
models.register_models(database.get_engine())
api.main()
