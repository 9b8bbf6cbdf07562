// A program does not see the books that `--collect` keeps in its results folder
// (files/results/books.hpp). Listings leave them out, and a folder that holds nothing else is
// empty.
#pragma once

#include <cerrno>

namespace polder::preload {

bool is_books(const char* name);
bool is_hidden(const char* name);  // those, or a notebook (files/changes/notebook.hpp)

// A relative path starts at the descriptor `folder`.
bool holds_only_books(int folder, const char* path);  // leaves errno alone
void remove_books(int folder, const char* path);      // and tells the agent

// For a call that wants no entry in the folder at `path`. An agent may be writing new books.
int despite_books(int folder, const char* path, const auto& call) {
  constexpr int kMostTries = 100;
  for (int tries = 1;; ++tries) {
    const int result = call();
    if (result == 0 || errno != ENOTEMPTY || tries == kMostTries || !holds_only_books(folder, path))
      return result;
    remove_books(folder, path);
  }
}

}  // namespace polder::preload
