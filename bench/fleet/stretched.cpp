// Makes every kernel of the program that it is linked into last STRETCH times its CPU time, by
// sleeping. So a few cores can play many machines. With STRETCH_SPREAD, each worker is slower again
// by a factor between 1 and that, which follows from its rank.
#include <cstdlib>
#include <polder/stencil_core.hpp>
#include <random>
#include <thread>

#include "os/process/thread_time.hpp"

namespace polder::core {
namespace {

double setting(const char* name) {
  const char* const text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
  return text != nullptr ? std::stod(text) : 1;
}

// Short sleeps are put off, and one that took too long is made up for.
void stretch(double factor, const std::function<void()>& work) {
  using Seconds = std::chrono::duration<double>;
  constexpr Seconds kShortestSleep{0.002};
  thread_local Seconds owed{};
  const auto began = std::chrono::steady_clock::now();
  const Duration cpu = thread_cpu_time();
  work();
  owed += factor * (thread_cpu_time() - cpu);
  if (owed > kShortestSleep) std::this_thread::sleep_until(began + owed);
  owed -= std::chrono::steady_clock::now() - began;
}

class Stretched : public Stencil {
 public:
  Stretched(std::shared_ptr<Stencil> real, double factor)
      : real_(std::move(real)), factor_(factor) {}

  Index advance(Index steps, const RawRules& rules, Site site) override {
    RawRules slow = rules;
    slow.kernel = [&](const RawSlice& slice) { stretch(factor_, [&] { rules.kernel(slice); }); };
    return real_->advance(steps, slow, site);
  }

  std::size_t add_field(FieldSpec spec) override { return real_->add_field(std::move(spec)); }
  std::size_t add_network(NetworkSpec spec) override { return real_->add_network(std::move(spec)); }
  ArrayId declare_as_array(std::size_t field, Element element) override {
    return real_->declare_as_array(field, element);
  }
  void inherit(std::size_t field, std::string_view name) override { real_->inherit(field, name); }
  std::optional<Advanced> advance_of(const Predecessor& old) override {
    return real_->advance_of(old);
  }
  RawSlice own(StepId step) override { return real_->own(step); }
  void own_in_parts(StepId step, const std::function<void(const RawSlice&)>& visit) override {
    real_->own_in_parts(step, visit);
  }
  void keep(StepId step) override { real_->keep(step); }
  void revert(StepId step) override { real_->revert(step); }
  int threads() const override { return real_->threads(); }

 private:
  std::shared_ptr<Stencil> real_;
  double factor_;
};

}  // namespace

// The linker sends calls of Stencil::declare to the second, and those of the first to it.
decltype(Stencil::declare) declare_plainly asm("__real_" SYMBOL_OF_DECLARE);
decltype(Stencil::declare) declare_stretched asm("__wrap_" SYMBOL_OF_DECLARE);

std::shared_ptr<Stencil> declare_stretched(Worker& worker, std::string_view name,
                                           std::size_t dimensions, const Box<3>& grid, Index reach,
                                           const StencilOptions& options) {
  std::mt19937_64 random(worker.rank());
  const double slowness = std::uniform_real_distribution(1.0, setting("STRETCH_SPREAD"))(random);
  return std::make_shared<Stretched>(
      declare_plainly(worker, name, dimensions, grid, reach, options),
      setting("STRETCH") * slowness);
}

}  // namespace polder::core
