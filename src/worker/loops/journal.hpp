// The values that a superstep has got from Polder, which are handed back on the way back in.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include <functional>
#include "model/ids.hpp"
#include "model/operations.hpp"

namespace polder::worker {

// Where a value in a journal came from. Saves hold these numbers.
enum class ValueKind : std::uint8_t {
  kArray,
  kState = 2,
  kOldMessages,
  kFieldTile = 6,
  kField,
  kMailbox,
  kVariables,
  kSight,
  kWait,  // no value: the superstep has taken a view, and now passes a boundary
  kExit,
  kPredecessor,
  kLayouts,
  kObserved
};

// `detail` is the value's size, wherever the caller has fixed that.
inline std::uint64_t source_of_value(ValueKind kind, std::size_t number, std::uint64_t detail = 0) {
  return detail << 20 | index(kind) << 16 | number;
}

using Reread = std::function<void(std::span<std::byte> out)>;

// It has every value. But once its superstep has taken a view, no inner loop can follow, and only a
// reprise needs it.
class Journal {
 public:
  // `source` says what a value came from, so that a different way in is noticed.
  void record(std::uint64_t source, Bytes value, Reread reread = {});
  void defer(std::uint64_t source, std::size_t size, Reread reread);  // in place of record()
  void settle();  // before a boundary, if the journal may be needed after it
  void settle_reads_of(core::ArrayId array);  // before it changes in place
  void note_view() { has_viewed_ = true; }
  void note_wait();
  void clear();  // but keep its memory, which large reads would fault in again

  std::size_t bytes_read() const;  // from arrays. It needs a settled journal

  bool set_paused(bool is_paused) { return std::exchange(is_paused_, is_paused); }

  bool has_viewed() const { return has_viewed_; }
  std::size_t size() const { return entries_.size(); }
  bool has_value_of(ValueKind kind) const;

  // How far the way back in has come.
  struct Place {
    std::size_t at = 0;
    bool has_viewed = false;

    // After a view, reads may be others than at first. So each source has a place of its own.
    struct Source {
      std::size_t at = 0;
      std::optional<Bytes> last;
      std::uint64_t repeats = 0;  // of the last, that are yet to come
    };
    std::map<std::uint64_t, Source> sources;
  };

  // The next value, if it is from that source. A read that 0.3.0 dropped is empty.
  std::optional<Bytes> replay(Place& place, std::uint64_t source) const;
  void replay_wait(Place& place) const;
  bool is_at_end(const Place& place) const { return place.at == entries_.size(); }

  POLDER_FIELDS(entries_)

 private:
  // After a view, a program may ask for one state at every cell.
  struct Run {
    std::string value;
    std::uint64_t count = 0;
  };

  std::string& end() { return deferred_.empty() ? entries_ : after_deferred_; }
  void end_run(std::uint64_t source, Run& run);
  std::optional<Bytes> search(std::size_t& at, std::uint64_t source) const;  // up to a wait()

  std::string entries_;

  // The end of the journal. Most are never needed. So until an inner loop opens, or the values can
  // change, a large read is kept as the way to read it again.
  struct Deferred {
    std::string before;
    std::uint64_t source = 0;
    std::size_t size = 0;
    Reread reread;
  };
  std::vector<Deferred> deferred_;
  std::string after_deferred_;

  std::map<std::uint64_t, Run> runs_;  // by source
  bool has_viewed_ = false;
  bool is_paused_ = false;
};

}  // namespace polder::worker
