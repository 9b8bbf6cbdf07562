#include "polder/input.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <vector>

#include "model/bytes.hpp"
#include "model/errors.hpp"
#include "os/ipc/input_socket.hpp"
#include "polder/local_path.hpp"
#include "worker/fingerprint.hpp"

namespace polder {
namespace {

using input_socket::Act;

std::string tell_agent(Act act, const std::filesystem::path& path,
                       std::span<const input_socket::Part> parts = {},
                       input_socket::Details details = {}) {
  input_socket::Path answer{};
  if (input_socket::ask(act, AT_FDCWD, local_path(path).c_str(), {.details = details}, answer,
                        parts) != nullptr)
    return answer.data();
  throw UsageError(
      "cannot check input '" + path.string() +
      "': a wrapper around this program must leave it in its agent's network namespace");
}

}  // namespace

std::string worker::version_of_input(const std::filesystem::path& path) {
  std::string version = tell_agent(Act::kDeclare, path);
  if (::access(path.c_str(), R_OK) == 0) return version;
  throw UsageError("cannot read input '" + path.string() + "': " + std::strerror(errno));
}

void declare_input(const std::filesystem::path& path) { tell_agent(Act::kDeclare, path); }

InputInParts::InputInParts(std::filesystem::path path, Copy copy) : path_(std::move(path)) {
  tell_agent(Act::kDeclareInParts, path_, {}, {.is_uncopied = copy == Copy::kNever});
}

void InputInParts::check(std::span<const Part> parts) const {
  std::vector<input_socket::Part> digests;
  for (const Part& part : parts) {
    digests.push_back({part.number, digest_of(part.content).front()});
    if (digests.size() < input_socket::kMostParts && &part != &parts.back()) continue;
    tell_agent(Act::kReadParts, path_, digests);
    digests.clear();
  }
}

}  // namespace polder
