"""Opens the registry, which holds the membership, leases, the generation and the commit."""

from splitlap.errors import UserError
from splitlap.storage.interface import Entry as Entry
from splitlap.storage.interface import Registry as Registry
from splitlap.storage.interface import RegistrySettings as RegistrySettings
from splitlap.storage.interface import RegistryUnavailable as RegistryUnavailable


def open_registry(settings: RegistrySettings, needs_tls: bool = True) -> Registry:
    if bool(settings.path) == bool(settings.endpoints):
        raise UserError("a registry is an SQLite file or a list of etcd endpoints. Give one.")
    # Imported here so that an office loads neither back end.
    if settings.path:
        from splitlap.storage.sqlite import SqliteRegistry

        return SqliteRegistry(settings.path)
    from splitlap.storage.etcd import EtcdRegistry

    return EtcdRegistry(settings, needs_tls)
