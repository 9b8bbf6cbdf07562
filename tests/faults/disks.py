"""Disks that lose all that was not synced when their power is cut."""

import fcntl
import os
import struct
import subprocess
from pathlib import Path

# Stops ext4 at once, with neither its data nor its journal flushed.
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
DISK_BYTES = 1 << 30  # sparse


class VolatileDisk:
    def __init__(self, image: Path, folder: Path):
        self._image, self._folder = image, folder
        folder.mkdir(parents=True, exist_ok=True)
        with image.open("wb") as file:
            file.truncate(DISK_BYTES)
        subprocess.run(["mkfs.ext4", "-q", image], check=True)
        self._mount()

    def _mount(self) -> None:
        # Left to itself, ext4 would soon commit its journal, and flush a file that is renamed.
        options = "loop,commit=600,noauto_da_alloc"
        subprocess.run(["mount", "-o", options, self._image, self._folder], check=True)

    def cut_power(self) -> None:
        """The disk is back when this returns. Nothing may have it open."""
        descriptor = os.open(self._folder, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)
        self.close()
        # Another test's mount namespace may still hold the stopped file system, and mounting the
        # same image would then give that one back.
        copy = self._image.with_suffix(".copy")
        subprocess.run(["cp", "--sparse=always", self._image, copy], check=True)
        copy.replace(self._image)
        self._mount()

    def close(self) -> None:
        subprocess.run(["umount", "--lazy", self._folder], check=True)
