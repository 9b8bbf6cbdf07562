#include "os/preload/hidden_books.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdio>
#include <cstring>

#include "os/ipc/input_socket.hpp"
#include "os/ipc/write_notice.hpp"
#include "os/preload/next.hpp"

namespace polder::preload {
namespace {

using Path = std::array<char, PATH_MAX>;

// Gives `visit` the folder's descriptor and each name in it, while that returns true. Follows no
// link.
void for_each_name(int folder, const char* path, const auto& visit) {
  const int file = POLDER_NEXT(openat)(folder, path, O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC);
  if (DIR* const listing = file < 0 ? nullptr : POLDER_NEXT(fdopendir)(file)) {
    while (const dirent* const entry = POLDER_NEXT(readdir)(listing)) {
      const char* const name = entry->d_name;
      if (std::strcmp(name, ".") != 0 && std::strcmp(name, "..") != 0 && !visit(file, name)) break;
    }
    ::closedir(listing);
  } else if (file >= 0) {
    ::close(file);
  }
}

bool remove_tree(int folder, const char* name) {
  if (POLDER_NEXT(unlinkat)(folder, name, 0) == 0) return true;
  for_each_name(folder, name, remove_tree);
  return POLDER_NEXT(unlinkat)(folder, name, AT_REMOVEDIR) == 0;
}

Path books_in(const char* path) {
  Path books;
  std::snprintf(books.data(), books.size(), "%s/%s%u", path, write_notice::kBooksPrefix,
                ::geteuid());
  return books;
}

}  // namespace

bool is_books(const char* name) { return std::strstr(name, write_notice::kBooksPrefix) == name; }

bool is_hidden(const char* name) {
  return is_books(name) || std::strstr(name, input_socket::kNotebookPrefix) == name;
}

bool holds_only_books(int folder, const char* path) {
  const int error = errno;
  bool has_no_more = false;
  if (POLDER_NEXT(faccessat)(folder, books_in(path).data(), F_OK, 0) == 0)
    for_each_name(folder, path,
                  [&](int, const char* name) { return has_no_more = is_books(name); });
  errno = error;
  return has_no_more;
}

void remove_books(int folder, const char* path) {
  write_notice::tell_of_name(folder, books_in(path).data());
  remove_tree(folder, books_in(path).data());
}

}  // namespace polder::preload

#pragma GCC visibility push(default)
extern "C" dirent* readdir(DIR* listing) {
  for (;;) {
    dirent* const entry = POLDER_NEXT(readdir)(listing);
    if (entry == nullptr || !polder::preload::is_hidden(entry->d_name)) return entry;
  }
}
#pragma GCC visibility pop

asm(".globl readdir64; .set readdir64, readdir");
