// Uses one default array in a way that tempts the runtime to hold many copies of it.
#include <CLI/CLI.hpp>
#include <polder/polder.hpp>

namespace {

using polder::Index;
using polder::Step;
using Word = std::uint64_t;

constexpr Index kBoxWords = 512;

class Hoarder {
 public:
  Hoarder(polder::Job& job, Index words)
      : job_(job), words_(words), cells_(job.array<Word>("cells", {words * job.ranks()})) {}

  // Links cannot squeeze these values.
  void rewrite(const Step& step) {
    std::generate_n(step.overwrite(cells_).row(), words_, [&] { return draw(); });
  }
  void update(const Step& step) {
    for (Word& word : std::span(step.update(cells_).row(), words_)) word += draw();
  }
  void mix(const Step& step) {
    step.add(cells_, anywhere(1), step.get(cells_, anywhere(1)));
    rewrite(step);
  }
  // Each of these two changes about a twentieth of the pages.
  void add_boxes(const Step& step) {
    std::vector<Word> values(kBoxWords);
    for (Index box = 0; box < words_ / kBoxWords / 20; ++box) {
      std::ranges::generate(values, [&] { return draw(); });
      const Index first = anywhere(kBoxWords);
      step.add(cells_, polder::Box<1>{first, first + kBoxWords}, values);
    }
  }
  void add_points(const Step& step) {
    std::vector<polder::Point<1>> points(words_ / kBoxWords / 20);
    std::ranges::generate(points, [&] { return anywhere(1); });
    step.add(cells_, points, step.gather(cells_, points));
  }
  void stream(const Step& step) {
    std::vector<Word> band(words_ / 16);
    for (Index first = 0; first < words_ * job_.ranks(); first += std::ssize(band)) {
      step.get(cells_, {first, first + std::ssize(band)}, band);
    }
  }

  void seed(Index superstep) { state_ = superstep * job_.ranks() + job_.rank(); }

 private:
  Word draw() {
    state_ = state_ * 6364136223846793005 + 1442695040888963407;
    return state_ ^ state_ >> 29;
  }
  Index anywhere(Index length) {
    return static_cast<Index>(draw() % (words_ * job_.ranks() - length));
  }

  polder::Job& job_;
  Index words_;
  polder::Array<Word> cells_;
  Word state_ = 0;
};

}  // namespace

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): Polder reports it
  const std::map<std::string, void (Hoarder::*)(const Step&)> patterns{
      {"rewrite", &Hoarder::rewrite},   {"update", &Hoarder::update},
      {"mix", &Hoarder::mix},           {"boxes", &Hoarder::add_boxes},
      {"points", &Hoarder::add_points}, {"stream", &Hoarder::stream}};
  std::string pattern;
  Index mebibytes = 0;
  Index supersteps = 0;
  Index pod_steps = 1;
  CLI::App app;
  app.add_option("pattern", pattern)->required()->check(CLI::IsMember(patterns));
  app.add_option("mebibytes", mebibytes, "For each worker")->required();
  app.add_option("supersteps", supersteps)->required();
  app.add_option("--pod-steps", pod_steps, "In each of those");
  CLI11_PARSE(app, argc, argv);

  polder::Job job;
  Hoarder hoarder(job, (mebibytes << 20) / Index{sizeof(Word)});
  for (auto& step : job.once()) {
    hoarder.seed(-1);
    hoarder.update(step);
  }
  for (auto& outer : job.supersteps(supersteps)) {
    for (auto& step : outer.pod().supersteps(pod_steps)) {
      hoarder.seed(outer.number() * pod_steps + step.number());
      std::invoke(patterns.at(pattern), hoarder, step);
    }
  }
}
