#pragma once

#include "program/script.hpp"

namespace polder::sim {

// A random program that keeps to the rules, with about `job_supersteps` supersteps of the job.
Script random_script(std::uint64_t seed, const Shape& shape, std::uint64_t job_supersteps,
                     Features features);

}  // namespace polder::sim
