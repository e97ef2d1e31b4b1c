"""Reads the results on stopped peers' disks."""

from evoring.results.collect import from_seal
from evoring.results.seal.folders import Folders


def from_disks(run, folders, top):
    with Folders(run, folders) as source:
        return from_seal(run, source, top)
