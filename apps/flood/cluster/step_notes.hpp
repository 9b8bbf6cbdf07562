#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <vector>

#include "core/window.hpp"

namespace flood {

// What the kernel's threads have counted in each step, until it is settled. They note something
// every few microseconds, so each has a lock of its own.
template <class Note>
class StepNotes {
 public:
  // Calls `change(note)` on this thread's note of that step.
  void note(Index step, auto change) {
    Book& book = books_[number_of_thread() % books_.size()];
    const std::scoped_lock lock(book.mutex);
    change(book.by_step[step]);
  }

  // Calls `take(note)` on all notes of the earlier steps, and drops them. No kernel may be running.
  void take_before(Index end, auto take) {
    for (Book& book : books_) {
      auto& notes = book.by_step;
      for (; !notes.empty() && notes.begin()->first < end; notes.erase(notes.begin())) {
        take(notes.begin()->second);
      }
    }
  }

  // Drops the notes of this step and the later ones. No kernel may be running.
  void drop_from(Index first) {
    for (Book& book : books_)
      book.by_step.erase(book.by_step.lower_bound(first), book.by_step.end());
  }

 private:
  struct alignas(64) Book {
    std::mutex mutex;
    std::map<Index, Note> by_step;
  };

  static std::size_t number_of_thread() {
    static std::atomic<std::size_t> threads = 0;
    thread_local const std::size_t number = threads++;
    return number;
  }

  std::vector<Book> books_{64};
};

}  // namespace flood
