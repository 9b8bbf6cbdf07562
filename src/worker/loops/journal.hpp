// The values that a superstep has got from Polder, which are handed back on the way back in.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "model/ids.hpp"
#include "model/operations.hpp"

namespace polder::worker {

// Where a value in a journal came from. Saves hold these numbers.
enum class ValueKind : std::uint8_t {
  kArray,
  kState = 2,
  kMailbox,
  kTile = 10,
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

// Until its superstep takes a view, it has every value. After that no inner loop can follow, so
// only a reprise needs it, and it keeps a bounded share of the reads.
class Journal {
 public:
  // `source` says what a value came from, so that a different way in is noticed.
  void record(std::uint64_t source, Bytes value, Reread reread = {});
  void settle();  // before a boundary, if the journal may be needed after it
  void note_view();
  void note_wait();
  void note_gap() { has_gap_ = true; }  // a reprise would not get all that this superstep got
  void clear();  // but keep its memory, which large reads would fault in again

  bool has_viewed() const { return has_viewed_; }
  bool has_gap() const { return has_gap_; }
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
    };
    std::map<std::uint64_t, Source> sources;
  };

  // The next value, if it is from that source. A deferred read that was not kept is empty.
  std::optional<Bytes> replay(Place& place, std::uint64_t source) const;
  void replay_wait(Place& place) const;
  bool is_at_end(const Place& place) const { return place.at == entries_.size(); }

  POLDER_FIELDS(entries_)

 private:
  bool keeps_after_view(std::uint64_t source, std::size_t size);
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

  bool has_viewed_ = false;
  bool has_gap_ = false;
  std::size_t room_ = 0;                      // since the view, or the wait() after it
  std::map<std::uint64_t, int> beyond_room_;  // values, by source
};

}  // namespace polder::worker
