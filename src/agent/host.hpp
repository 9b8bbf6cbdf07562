// What this host has to offer, within the limits of this process's control group.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <string>

#include "os/process/cores.hpp"

namespace polder {

// What can still be taken before the kernel starts to kill. Reads a few files.
std::uint64_t available_memory_bytes(const std::filesystem::path& root = "/");

// What is resident, and is neither shared nor a file's. 0 if the process has ended.
std::uint64_t private_memory_bytes(pid_t process);

// With less than this available, a job ends itself with a message, while it still can.
inline constexpr std::uint64_t kMemoryReserveBytes = std::uint64_t{48} << 20;

// How many processes the kernel has killed for lack of memory since it booted.
std::uint64_t out_of_memory_kills();

// Makes this process the kernel's first choice for that, before agents and other programs.
void offer_to_out_of_memory_killer(pid_t process);

// One that is dying runs no more of its code, but keeps its locks until its memory is freed.
enum class ProcessState : std::uint8_t { kUnseen, kAwake, kStopped, kDying };
ProcessState state_of_process(pid_t process);

// As in "1.5 GiB".
std::string format_bytes(std::uint64_t bytes);

}  // namespace polder
