"""Solutions of the shallow-water equations in one dimension."""

from collections.abc import Callable
from typing import Any

import numpy as np

G = 9.81

Numbers = Any  # a float, or an array of them


def root(rising: Callable[[float], float], low: float, high: float) -> float:
    for _ in range(50):
        middle = (low + high) / 2
        low, high = (low, middle) if rising(middle) > 0 else (middle, high)
    return middle


def critical_depth(q: Numbers) -> Numbers:
    return (q * q / G) ** (1 / 3)


def normal_depth(q: Numbers, manning: float, slope: float) -> Numbers:
    return (q * manning / slope**0.5) ** 0.6


def weir_flow(head: float) -> float:
    """Critical flow for each metre of crest. No opening can pass more."""
    return G**0.5 * (2 / 3 * head) ** 1.5


def ritter(pace: np.ndarray, deep: float) -> np.ndarray:
    """Depth after a dam break onto a dry bed, where `pace` is distance over time."""
    wave = (G * deep) ** 0.5
    return np.clip((2 * wave - pace) / 3, 0, wave) ** 2 / G


def stoker(deep: float, shallow: float) -> tuple[float, float]:
    """Depth and speed of the bore after a dam break onto a wet bed."""

    def current(h: float) -> float:
        return 2 * ((G * deep) ** 0.5 - (G * h) ** 0.5)

    def mismatch(h: float) -> float:
        return (h - shallow) * (G / 2 * (1 / h + 1 / shallow)) ** 0.5 - current(h)

    depth = root(mismatch, shallow, deep)
    return depth, depth * current(depth) / (depth - shallow)


def steady_depths(
    s: np.ndarray, bed: np.ndarray, q: np.ndarray, manning: float, tail_depth: float
) -> np.ndarray:
    """The standard step method: energy is kept but for friction, and momentum across a jump."""
    critical = critical_depth(q)

    def head(i: int, h: float, toward: int) -> float:
        friction = (manning * q[i]) ** 2 / h ** (10 / 3)
        return bed[i] + h + (q[i] / h) ** 2 / (2 * G) - friction * (s[toward] - s[i]) / 2

    def force(i: int, h: float) -> float:
        return q[i] ** 2 / h + G * h * h / 2

    depth = np.maximum(critical, tail_depth)
    for i in range(len(s) - 2, -1, -1):
        known = head(i + 1, depth[i + 1], i)
        depth[i] = root(lambda h: head(i, h, i + 1) - known, critical[i], 100)
    for i in range(1, len(s)):
        if depth[i - 1] < critical[i - 1] * (1 + 1e-9):
            known = head(i - 1, depth[i - 1], i)
            fast = root(lambda h: known - head(i, h, i - 1), 1e-4, critical[i])
            if force(i, fast) >= force(i, depth[i]):
                depth[i] = fast
    return depth


def release(
    s: np.ndarray, depth: np.ndarray, slope: float, manning: float, duration: float
) -> tuple[np.ndarray, float]:
    """Final depths and the greatest speed of still water let go on an even slope.

    There is no closed form. This is Rusanov's scheme, so `s` must be very fine.
    """
    step, h, q, fastest = s[1] - s[0], depth.copy(), 0 * depth, 0.0
    while duration > 0:
        u = q / np.maximum(h, 1e-6)
        fastest = max(fastest, u[h > 0.01].max())
        wave = abs(u) + np.sqrt(G * abs(h))
        dt = min(0.8 * step / wave.max(), duration)
        wave = np.maximum(wave[1:], wave[:-1])
        for held, flux in (h, q.copy()), (q, q * u + G * h * h / 2):
            held[1:-1] -= dt / step * np.diff(flux[1:] + flux[:-1] - wave * np.diff(held)) / 2
        q += dt * G * h * slope
        drag = dt * G * manning**2 * abs(q) / np.maximum(h, 1e-6) ** (7 / 3)
        q *= 2 / (1 + np.sqrt(1 + 4 * drag))
        duration -= dt
    return h, fastest
