// A program of small accesses to open arrays, messages and sums, at every level. recorder.py works
// out what each record must be.
#include <bit>

#include "nest.hpp"

namespace promises {
namespace {

enum Cell : Index { kViewed, kPut, kAdded, kCells };
constexpr Index kPages = 64;
constexpr Index kPageWords = 1025;  // odd, so that a page's sum loses no bit of its value

Word fold(double value) {
  const auto bits = std::bit_cast<std::uint64_t>(value);
  return static_cast<Word>(bits ^ (bits >> 32));
}

class Recorder : public Nest {
 public:
  using Nest::Nest;

 private:
  std::vector<Word> read(const Step& step, const Place& place, Word turn) override {
    const int level = place.level;
    std::vector<Word> words{step.get(cells_, job_.rank() * kCells + kAdded), read_mail(step),
                            mix(fold(step.get(sums_[level])), step.get(maxima_[level])),
                            level == pod_level_ ? read_views(step, turn, place.nearest) : 0};
    for (int at = 0; at <= pod_level_; ++at) {
      words.push_back(at < place.nearest_get ? 0 : read_cells(step, peer(at, turn)));
    }
    return words;
  }

  void write(const Step& step, const Place& place, Word turn, Word value) override {
    const int level = place.level;
    step.sum(sums_[level], value / 7.0);
    step.max(maxima_[level], value);
    for (int at = 0; at <= pod_level_; ++at) write_to(step, peer(at, value), mix(value, at));
    if (level == pod_level_) write_views(step, turn, value);
  }

  Word read_cells(const Step& step, int owner) const {
    const auto cells = step.get_box(cells_, {owner * kCells, (owner + 1) * kCells});
    return std::accumulate(cells.begin(), cells.end(), fold(step.get(floats_, owner)), mix);
  }

  Word read_mail(const Step& step) const {
    Word digest = 0;
    for (const auto& [from, value] : step.receive(mail_)) digest = mix(mix(digest, from), value);
    return digest;
  }

  Word read_views(const Step& step, Word turn, int nearest) const {
    const auto ballast = step.read(ballast_);
    const Word* page = &ballast(page_start(turn * 7 + 3));
    Word digest = std::accumulate(page, page + kPageWords, Word{0});
    // A halo cell whose level is between arrive() and wait() has no documented value.
    const polder::Group open = job_.group(nearest);
    const auto ring = step.read(ring_);
    if (open.member() > 0) digest = mix(digest, ring(job_.rank() - 1));
    if (open.member() + 1 < open.size()) digest = mix(digest, ring(job_.rank() + 1));
    return digest;
  }

  void write_to(const Step& step, int owner, Word value) const {
    step.put(cells_, owner * kCells + kPut, value);
    step.add(cells_, owner * kCells + kAdded, value);
    step.add(floats_, owner, value / 3.0 - 7e8);  // rounds differently in any other order
    step.send(mail_, owner, value);
  }

  void write_views(const Step& step, Word turn, Word value) const {
    step.overwrite(ring_)(job_.rank()) = value;
    step.write(cells_)(job_.rank() * kCells + kViewed) = value;
    const Index start = page_start(turn);
    const auto page = step.write(ballast_, polder::Box<1>{start, start + kPageWords});
    std::fill_n(&page(start), kPageWords, value);
  }

  Index page_start(Word page) const { return (job_.rank() * kPages + page % kPages) * kPageWords; }

  polder::Array<Word> cells_ = job_.array<Word>("cells", {ranks_ * kCells});
  polder::Array<double> floats_ = job_.array<double>("floats", {ranks_});
  polder::Array<Word> ring_ =
      job_.array<Word>("ring", {ranks_}, {polder::halo(1), polder::Access::kClosed});
  polder::Array<Word> ballast_ = job_.array<Word>("ballast", {ranks_ * kPages * kPageWords});
  polder::Mailbox<Word> mail_ = job_.mailbox<Word>("mail");
  std::vector<polder::State<double>> sums_ = state_for_each_level<double>("sum");
  std::vector<polder::State<Word>> maxima_ = state_for_each_level<Word>("maximum");
};

}  // namespace
}  // namespace promises

int main(int count, char** words) { return promises::run<promises::Recorder>(count, words); }
