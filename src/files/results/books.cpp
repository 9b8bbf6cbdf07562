#include "files/results/books.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <random>

#include "os/descriptor.hpp"
#include "os/files/line_sink.hpp"
#include "os/ipc/write_notice.hpp"

namespace polder::results {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kEntriesKept = 32;
constexpr std::chrono::days kTimeKept{30};

}  // namespace

fs::path books_in(const fs::path& collected) {
  return collected / fmt::format("{}{}", write_notice::kBooksPrefix, ::geteuid());
}

std::string hex_name(std::uint64_t id) { return fmt::format("{:016x}", id); }

std::string key_of_folder(const fs::path& folder) {
  const std::string name = fs::absolute(folder / "").lexically_normal();
  return hex_name(digest_of(std::as_bytes(std::span(name)))[0]);
}

void post_bytes(const fs::path& path, std::string_view bytes) {
  const std::string what = "cannot write " + path.string();
  fs::create_directories(path.parent_path());
  const fs::path draft = path.parent_path() / fmt::format(".{:08x}", std::random_device()());
  const int flags = O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC;
  const std::error_code error =
      write_fully(Descriptor(checked(::open(draft.c_str(), flags, 0600), what)).get(), bytes);
  if (!error) return fs::rename(draft, path);
  fs::remove(draft);
  throw std::system_error(error, what);
}

std::vector<fs::path> posted_in(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code unreadable;
  for (fs::directory_iterator entry(folder, unreadable), end; entry != end;
       entry.increment(unreadable)) {
    if (!entry->path().filename().native().starts_with('.')) paths.push_back(*entry);
  }
  return paths;
}

void forget_old_entries(const fs::path& folder) {
  std::error_code ignored;
  std::multimap<fs::file_time_type, fs::path, std::greater<>> newest_first;
  for (const fs::path& path : posted_in(folder))
    newest_first.emplace(fs::last_write_time(path, ignored), path);
  std::size_t count = 0;
  for (const auto& [time, path] : newest_first) {
    if (++count > kEntriesKept && time + kTimeKept < fs::file_time_type::clock::now())
      fs::remove_all(path, ignored);
  }
}

}  // namespace polder::results
