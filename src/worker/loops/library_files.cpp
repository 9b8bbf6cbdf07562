#include "worker/loops/library_files.hpp"

#include <dlfcn.h>
#include <fmt/core.h>
#include <sys/auxv.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <memory>
#include <sstream>

#include "model/environment.hpp"
#include "model/unprotected.hpp"
#include "os/ipc/write_guard.hpp"
#include "polder/binding.hpp"
#include "polder/error.hpp"
#include "worker/loops/open_files.hpp"

namespace polder::worker {
namespace {

namespace fs = std::filesystem;

// The binding searches all objects, and a program may leave a new file open in each superstep.
// After so many searches, only saves make more.
constexpr int kMostSearches = 32;

// A save flushes the buffers of the first three, SQLite has none between transactions, and the
// others make the program's own calls.
constexpr std::array kKnownOpeners{"libpython", "libstdc++", "libgfortran", "libsqlite3",
                                   "_sqlite3",  "libffi",    "_ctypes",     "_cffi_backend"};

core::FindLibrary library_of_binding = nullptr;

std::uint64_t openings_to_write() {
  static void* const ask = ::dlsym(RTLD_DEFAULT, "polder_openings_to_write");
  return ask != nullptr ? reinterpret_cast<std::uint64_t (*)()>(ask)() : 0;
}

const void* file_with(const void* code) {
  Dl_info found{};
  return ::dladdr(code, &found) != 0 ? found.dli_fbase : nullptr;
}

// The program is its executable, and each library that calls Polder. One that stands in for the C
// library, as a sanitizer does, hides the real caller.
std::optional<std::string> library_with(const void* code) {
  Dl_info found{};
  const auto* const entry = reinterpret_cast<void*>(::getauxval(AT_ENTRY));  // NOLINT(*-to-ptr)
  if (::dladdr(code, &found) == 0 || found.dli_fbase == file_with(entry) ||
      found.dli_fbase == file_with(&library_of_binding))
    return std::nullopt;
  const std::string name = fs::path(found.dli_fname).filename();
  const std::unique_ptr<void, int (*)(void*)> library(
      ::dlopen(found.dli_fname, RTLD_LAZY | RTLD_NOLOAD), ::dlclose);
  const auto defines = [&](const char* call) {
    return file_with(::dlsym(library.get(), call)) == found.dli_fbase;
  };
  if (std::ranges::any_of(kKnownOpeners, [&](const char* one) { return name.starts_with(one); }) ||
      (library && (::dlsym(library.get(), "polder_start") != nullptr || defines("fopen"))))
    return std::nullopt;
  return name;
}

// For a library that is linked statically, or was handed the descriptor. Opening the file anew to
// read its head would end the program's locks on it, and zlib writes only once its buffer is full.
std::optional<std::string> library_of_format(int descriptor, const std::string& name) {
  std::array<char, 4> bytes{};
  const ssize_t count = ::pread(descriptor, bytes.data(), bytes.size(), 0);
  const std::string_view head(bytes.data(), std::max<ssize_t>(count, 0));
  const auto is_head = [&](const char* mark) { return head == mark; };
  const auto is_ending = [&](const char* ending) { return name.ends_with(ending); };
  if (std::ranges::any_of(std::array{"\211HDF", "CDF\1", "CDF\2", "CDF\5"}, is_head))
    return "netCDF or HDF5";
  if (is_head("PK\3\4") ||
      std::ranges::any_of(std::array{".gz", ".tgz", ".bz2", ".xz", ".zst", ".zip"}, is_ending))
    return "a compressor";
  return std::nullopt;
}

[[noreturn]] void refuse(const std::string& name, const std::string& library) {
  throw UsageError(fmt::format(
      "{} holds '{}' open for writing from one superstep to the next. No save holds what it has in "
      "memory, so a restart would lose that. Open the file in each superstep that writes to it, "
      "and close it there. {}",
      library, name, offer_to_unprotect(name)));
}

// Returns the others, by their descriptors.
std::map<int, std::string> refuse_files_of_compiled_libraries() {
  std::map<int, std::string> others;
  // An image of the whole process holds its libraries' memory too.
  if (!is_set(input_socket::kWorkerVariable)) return others;
  for (const int descriptor : descriptors_of_results()) {
    const std::string name = name_of(descriptor);
    if (name.find("/.draft-") != name.npos) continue;  // a replay writes it anew
    if (const auto library = library_with(opener_of(descriptor))) refuse(name, *library);
    others[descriptor] = name;
  }
  return others;
}

void refuse_files_of_binding(const std::map<int, std::string>& files) {
  for (const auto& [descriptor, library] :
       files.empty() || library_of_binding == nullptr ? core::Libraries() : library_of_binding()) {
    if (files.contains(descriptor)) refuse(files.at(descriptor), library);
  }
}

void refuse_files_of_known_formats(const std::map<int, std::string>& files) {
  for (const auto& [descriptor, name] : files) {
    if (const auto library = library_of_format(descriptor, name)) refuse(name, *library);
  }
}

}  // namespace

bool is_unprotected(const std::string& name) {
  const char* const given = std::getenv(kUnprotectedVariable);
  if (given == nullptr) return false;
  std::vector<std::string> patterns;
  std::istringstream lines(given);
  for (std::string line; std::getline(lines, line);) patterns.push_back(line);
  return polder::is_unprotected(name, patterns);
}

void refuse_new_library_files() {
  static std::uint64_t openings = 0;
  static int searches = 0;
  static auto& searched = *new std::map<int, std::string>;  // a loop may run during exit
  if (const std::uint64_t now = openings_to_write(); std::exchange(openings, now) == now) return;
  const std::map<int, std::string> files = refuse_files_of_compiled_libraries();
  if (!std::ranges::includes(std::exchange(searched, files), files) && searches++ < kMostSearches)
    refuse_files_of_binding(files);
  refuse_files_of_known_formats(files);
}

void refuse_library_files() {
  if (openings_to_write() == 0) return;
  const std::map<int, std::string> files = refuse_files_of_compiled_libraries();
  refuse_files_of_binding(files);
  refuse_files_of_known_formats(files);
}

}  // namespace polder::worker

void polder::core::look_for_libraries_by(FindLibrary find) { worker::library_of_binding = find; }
