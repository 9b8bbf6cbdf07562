"""The place in a file that is read, and how to open that file again."""

from __future__ import annotations

import codecs
import ctypes
import functools
import gc
import importlib
import io
import os
import pickle
from typing import Any, Optional

_CHUNK = 1 << 20
# The module that opens each, and the attribute that has the file beneath.
_PACKED = {"gzip": "myfileobj", "bz2": "_fp", "lzma": "_fp"}
_WRAPPED = {
    ("_io", "TextIOWrapper"): "buffer",
    ("_io", "BufferedReader"): "raw",
    ("_io", "BufferedRandom"): "raw",
    ("gzip", "GzipFile"): "fileobj",
    ("bz2", "BZ2File"): "_fp",
    ("lzma", "LZMAFile"): "_fp",
    ("compression.zstd._zstdfile", "ZstdFile"): "_fp",
}
_BYTES_TO_DECODE = 96  # the first bit of that field


def parts_of(file: Any) -> tuple[Any, ...]:
    """Its place, and the arguments of `opened` if there are any. A file that is only written has
    the rules of files, and no parts. None stands for a place that cannot be told."""
    try:
        if file.closed or not file.readable() or file.writable() and not file.seekable():
            return ()
        return _place_in(file), _way_to_open(file)
    except (OSError, ValueError):
        return (None,)


def put_places(saved: list[tuple[Any, list[Any]]], known: list[Any]) -> None:
    """A wrapper has read ahead, so a seek in the file beneath would spoil its place."""
    wrapped = {id(inner) for file, parts in saved if parts for inner in _beneath(file)}
    # One of these would have moved too, had the program itself moved the file beneath.
    wrapped |= {
        id(inner)
        for file in known
        if type(file).__module__ == "_io" and any(parts_of(file))
        for inner in _beneath(file)
    }
    for file, parts in saved:
        if not parts or id(file) not in wrapped:
            put_place(file, parts)
    ends = {id(file): parts[0] for file, parts in saved if parts}
    for file, parts in saved:
        if parts and isinstance(file, io.TextIOWrapper) and id(file.buffer) in ends:
            _read_ahead(file, int(ends[id(file.buffer)]))


def _beneath(file: Any) -> list[Any]:
    """The files that it reads through, and whose places it takes for its own."""
    names = (_WRAPPED.get((cls.__module__, cls.__name__)) for cls in type(file).__mro__)
    inner = getattr(file, name, None) if (name := next(filter(None, names), None)) else None
    return [] if inner is None else [inner, *_beneath(inner)]


def _read_ahead(text: Any, end: int) -> None:
    """Until its buffer stands there. Within a character's bytes, a field of its place says how many
    a seek decodes. Anywhere else a seek decodes none, and a line of no length takes a chunk."""
    if type(text.buffer) not in (io.BufferedReader, io.FileIO):
        return
    place = text.tell()
    ahead = end - place % 2**64
    if (more := ahead - (place >> _BYTES_TO_DECODE) % 2**32) <= 0:
        return
    text.seek(0, os.SEEK_END)  # which empties the buffer, so that it gives a whole chunk
    text.seek(place + (more << _BYTES_TO_DECODE))
    if text.buffer.tell() < end:
        usual, text._CHUNK_SIZE = text._CHUNK_SIZE, ahead
        text.readline(0)
        text._CHUNK_SIZE = usual


def put_place(file: Any, parts: list[Any]) -> None:
    if not parts:
        if not (file.closed or file.writable()):
            file.close()
        return
    place, *ahead = map(int, parts[0].split())
    if ahead:
        _seek_text(file, place, *ahead)
    elif file.writable():  # what the loop has written may be gone, and must leave no hole
        present = file.tell()
        file.seek(place if place % 2**64 <= file.seek(0, os.SEEK_END) else present)
    else:
        file.seek(place)


def opened(place: bytes, way: bytes) -> Any:
    module, name, options, text = pickle.loads(way)
    file = importlib.import_module(module).open(name, "rb", **options)
    if text:
        file = io.TextIOWrapper(file, *text)
        file.mode = "r"
    put_place(file, [place])
    return file


def _way_to_open(file: Any) -> bytes:
    text, module = None, "io"
    if type(file) is io.TextIOWrapper:
        text, file = (file.encoding, file.errors, _newline_of(file)), file.buffer
    options = {"buffering": 0} if type(file) is io.FileIO else {}
    if type(file).__module__ in _PACKED:
        module = type(file).__module__
        file = getattr(file, _PACKED[module], None)
    raw: Any = file.raw if type(file) is io.BufferedReader else file
    if type(raw) is not io.FileIO or raw.writable() or isinstance(name := raw.name, int):
        return b""
    is_there = os.path.exists(name) and os.path.samestat(os.stat(name), os.fstat(raw.fileno()))
    return pickle.dumps((module, os.fspath(name), options, text)) if is_there else b""


def _place_in(file: Any) -> bytes:
    """A text file will not tell after `next`. It then has the place of its buffer, less the
    characters that it has read ahead."""
    try:
        return b"%d" % file.tell()
    except OSError:
        if not isinstance(file, io.TextIOWrapper):
            raise
    decoded, used = _decoded_by(file)
    return b"%d %d" % (file.buffer.tell(), len(decoded or "") - used)


def _seek_text(file: Any, end: int, ahead: int) -> None:
    decoders = io.IncrementalNewlineDecoder, codecs.IncrementalDecoder
    decoder = next(each for each in gc.get_referents(file) if isinstance(each, decoders))
    file.seek(0)
    count = -ahead
    for at in range(0, end, _CHUNK):
        count += len(decoder.decode(file.buffer.read(min(_CHUNK, end - at))))
    file.seek(0)
    for at in range(0, count, _CHUNK):
        file.read(min(_CHUNK, count - at))


def _newline_of(file: Any) -> Optional[str]:
    texts = [each for each in gc.get_referents(file) if type(each) is str]
    if (decoded := _decoded_by(file)[0]) is not None:
        texts.remove(decoded)
    return next((each for each in texts if each in ("", "\n", "\r", "\r\n")), None)


def _decoded_by(file: Any) -> tuple[Optional[str], int]:
    """The last piece that it has decoded, and how much of that the program has had."""
    address, used = _words_of(file)[_word_of_decoded() :][:2]
    return next((each for each in gc.get_referents(file) if id(each) == address), None), used


@functools.cache
def _word_of_decoded() -> int:
    """No call gives those two fields, so a file whose values are known shows where they lie."""
    probe = io.TextIOWrapper(io.BytesIO(b"first line\nsecond"), "ascii")
    used = len(next(probe))
    decoded = next(each for each in gc.get_referents(probe) if each == "first line\nsecond")
    words = _words_of(probe)
    return list(zip(words, words[1:])).index((id(decoded), used))


def _words_of(file: Any) -> list[int]:
    return memoryview(ctypes.string_at(id(file), io.TextIOWrapper.__basicsize__)).cast("N").tolist()
