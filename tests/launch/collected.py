"""What a user sees in a collected folder."""

import os

BOOKS = f".polder-results-{os.geteuid()}"


def names_in(folder):
    """Sorted, and without the folder of the manifests."""
    return sorted(set(os.listdir(folder)) - {BOOKS})
